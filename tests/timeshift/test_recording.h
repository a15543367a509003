#pragma once

#include <functional>

#include "codec/test_frames.h"
#include "timeshift/segment_packer.h"

namespace voxcast {

inline constexpr int test_frames_per_segment = 10;
inline constexpr Duration test_recording_interval = Duration(1s) / test_frames_per_segment;
inline constexpr int test_sheet_edge = 96;

// Encodes a moving sheet in several slices, with the forms that an archive keeps.
class TestRecorder {
 public:
  // get_layer_limit takes a frame's index in the segment.
  std::vector<RecordedFrame> encode_segment(SegmentIndex index,
                                            const std::function<int(int)>& get_layer_limit = {}) {
    std::vector<RecordedFrame> frames;
    for (int frame_index = 0; frame_index < test_frames_per_segment; ++frame_index) {
      frames.push_back({*encoder_.encode(
          make_sheet(test_sheet_edge, {frame_index / 3, 0, 0}), VoxelGrid{.voxel_size = 0.004},
          {.capture_time = get_segment_start(index) + frame_index * test_recording_interval,
           .layer_limit = get_layer_limit ? get_layer_limit(frame_index) : max_layer_count})});
    }
    return frames;
  }

  static std::vector<AudioPacket> make_audio(SegmentIndex index) {
    std::vector<AudioPacket> packets;
    for (Duration offset{}; offset < 1s; offset += audio_packet_duration)
      packets.push_back({7, get_segment_start(index) + offset, {1, 2, 3}});
    return packets;
  }

 private:
  FrameEncoder encoder_{{.stream_id = 5, .voxels_per_slice = 2500}};
};

}  // namespace voxcast
