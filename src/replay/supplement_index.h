#pragma once

#include "replay/archive_reader.h"

namespace voxcast {

// What a reader takes from the supplements of a reported segment.
enum class SupplementUse : std::uint8_t {
  MissingMedia,  // The frames and audio packets that it lacks. Its own stay bit-identical.
  AllLayers,     // Also the fuller copies of its frames.
};

// The supplements of one range. Only its creation needs etcd.
class SupplementIndex {
 public:
  static Result<SupplementIndex> fetch(ArchiveReader& reader, const ReplayRange& range);

  const std::map<IntervalIndex, std::vector<SegmentId>>& get_ids() const { return ids_; }
  // Skips a supplement without a reachable copy. Returns true if SupplementUse::AllLayers would
  // have added more.
  Result<bool> complete_segment(ArchiveReader& reader, Segment& segment,
                                SupplementUse use = SupplementUse::MissingMedia) const;
  // Returns the frames that SupplementUse::MissingMedia adds to the reported segment of key.
  Result<std::vector<FrameRecord>> list_added_frames(ArchiveReader& reader,
                                                     const SegmentKey& key) const;

 private:
  std::map<IntervalIndex, std::vector<SegmentId>> ids_;
};

}  // namespace voxcast
