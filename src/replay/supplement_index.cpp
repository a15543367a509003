#include "replay/supplement_index.h"

#include "archive/segment_merger.h"
#include "archive/tiled_frame.h"

namespace voxcast {
namespace {

std::size_t count_layers(const Segment& segment) {
  std::size_t count = 0;
  for (const TiledFrame& frame : join_tiles(segment)) count += frame.count_layers();
  return count;
}

}  // namespace

Result<SupplementIndex> SupplementIndex::fetch(ArchiveReader& reader, const ReplayRange& range) {
  auto ids = reader.list_supplements(range);
  VOXCAST_RETURN_IF_ERROR(ids);
  SupplementIndex index;
  index.ids_ = std::move(*ids);
  return index;
}

Result<bool> SupplementIndex::complete_segment(ArchiveReader& reader, Segment& segment,
                                               SupplementUse use) const {
  const auto ids = ids_.find(segment.key.interval_index);
  if (ids == ids_.end()) return false;
  Segment merged = segment;
  for (const SegmentId& id : ids->second) {
    auto supplement = reader.find_segment(id);
    VOXCAST_RETURN_IF_ERROR(supplement);
    if (!*supplement) continue;
    merged = merge_supplement(merged, **supplement);
    // Supplements are added in order, so that a later one changes no frame that an earlier one
    // added.
    segment = add_missing_media(std::move(segment), **supplement);
  }
  if (use == SupplementUse::AllLayers) {
    segment = std::move(merged);
    return false;
  }
  return count_layers(merged) > count_layers(segment);
}

Result<std::vector<FrameRecord>> SupplementIndex::list_added_frames(ArchiveReader& reader,
                                                                    const SegmentKey& key) const {
  std::vector<FrameRecord> records;
  if (!ids_.contains(key.interval_index)) return records;
  const ReplayRange interval{key.stage, get_interval_start(key.interval_index),
                             get_interval_start(key.interval_index + 1)};
  VOXCAST_RETURN_IF_ERROR(reader.visit_segments(interval, [&](const SegmentId& id) -> Status {
    const auto reported = reader.find_segment(id);
    VOXCAST_RETURN_IF_ERROR(reported);
    if (!*reported) return {};
    Segment segment = **reported;
    VOXCAST_RETURN_IF_ERROR(complete_segment(reader, segment));
    for (const FrameRecord& frame : make_frame_records(segment)) {
      if (!std::ranges::binary_search((*reported)->frames, frame.capture_time, {},
                                      get_capture_time))
        records.push_back(frame);
    }
    return {};
  }));
  return records;
}

}  // namespace voxcast
