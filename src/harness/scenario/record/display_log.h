#pragma once

#include <optional>
#include <vector>

#include "client/decoded_tile.h"
#include "harness/scenario/run_time.h"

namespace voxcast {

// A frame at the display tick that first showed it.
struct DisplayRecord {
  RunTime display_time{};
  FrameId frame_id;
  DecodedSlices slices{};
  int stage_index = 0;
  int relay_node_index = 0;               // The relay that was serving the viewer.
  bool has_complete_references = true;    // According to the harness's own checker.
  std::optional<std::uint64_t> checksum;  // Of the decoded points; decoding viewers only.
  std::optional<Duration> audio_offset;   // Capture time of the audio playing minus the frame's.
  int upsampled_percent = 100;  // Of the points that upsampling without a budget would add.
  std::uint32_t point_budget = max_frame_point_count;  // Recorded only with a checksum.
  std::optional<UpsamplingDepths> requested_depths;    // Likewise; see FrameUnits.
  UpsamplingDepths
      upsampling_depths{};  // Needed only for a viewer with a view, or for a bare base layer.
  std::vector<DecodedTile> tiles = {};
  bool operator==(const DisplayRecord&) const = default;
};

// One viewer's displayed frames. Each is stored as its difference from the previous one, in about
// 11 bytes, so 20,000 viewers take 400 MB a minute. A tile adds 3 or more.
class DisplayLog {
 public:
  // Returns nothing unless bytes came from get_bytes().
  static std::optional<DisplayLog> parse_bytes(ByteSpan bytes);

  void append_record(const DisplayRecord& record);
  std::vector<DisplayRecord> decode_records() const;
  ByteSpan get_bytes() const { return bytes_; }
  std::size_t get_memory_size() const { return bytes_.capacity(); }
  bool operator==(const DisplayLog&) const = default;

 private:
  Bytes bytes_;
  DisplayRecord last_record_;
};

}  // namespace voxcast
