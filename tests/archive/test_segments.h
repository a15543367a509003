#pragma once

#include "archive/segment_cutter.h"

namespace voxcast {

inline constexpr Duration test_frame_interval = 100ms;

// A layer of two slices whose delta forms refer to the frame before, except in the base layer.
inline SharedLayer make_archive_test_layer(ClusterTime capture_time, int layer_index,
                                           StreamId stream_id = 1) {
  EncodedSlice slice{.key_payload = Bytes(20, static_cast<std::uint8_t>(layer_index)),
                     .point_count = 5};
  if (layer_index > 0) {
    slice.delta_payload = Bytes(8, 0xdd);
    slice.reference_slices = 0b11;
  }
  return std::make_shared<EncodedLayer>(
      EncodedLayer{.frame_id = {stream_id, capture_time},
                   .reference_time = capture_time - test_frame_interval,
                   .layer_index = static_cast<std::uint8_t>(layer_index),
                   .layer_count = 3,
                   .full_layer_count = 3,
                   .slices = std::vector(layer_index == 0 ? 1 : 2, slice)});
}

// The audio packets of the frame interval that starts at capture_time.
inline std::vector<AudioPacket> make_test_audio(ClusterTime capture_time) {
  std::vector<AudioPacket> packets;
  for (Duration offset{}; offset < test_frame_interval; offset += audio_packet_duration)
    packets.push_back(
        {.source_id = 7, .capture_time = capture_time + offset, .payload = {1, 2, 3}});
  return packets;
}

// The recording of a node that was subscribed from start_time on.
inline std::vector<Segment> cut_test_segments(const SegmentKey& key, ClusterTime start_time = {}) {
  SegmentCutter cutter(key.stage);
  for (ClusterTime time = get_interval_start(key.interval_index);
       get_interval_index(time) == key.interval_index; time += test_frame_interval) {
    if (time < start_time) continue;
    for (int layer_index = 0; layer_index < 3; ++layer_index)
      cutter.add_layer(make_archive_test_layer(time, layer_index));
    for (const AudioPacket& packet : make_test_audio(time)) cutter.add_audio(packet);
  }
  return cutter.cut_segments(key.interval_index);
}

}  // namespace voxcast
