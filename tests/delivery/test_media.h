#pragma once

#include <cmath>
#include <functional>
#include <vector>

#include "codec/encoded_frame.h"
#include "core/audio_packet.h"
#include "core/random.h"
#include "delivery/frame_store.h"
#include "transport/transport.h"

namespace voxcast {

inline constexpr int test_layer_count = 8;
inline constexpr Duration test_frame_interval = 33333us;
inline constexpr ClusterTime test_start_time{1000s};

inline ClusterTime get_test_capture_time(int frame_index) {
  return test_start_time + frame_index * test_frame_interval;
}

// Returns bytes that identify a unit, so that a test can check each payload that arrives.
inline ByteSpan get_test_payload(const FrameId& frame_id, int layer_index, int slice_index,
                                 Form form) {
  static const Bytes noise = [] {
    Bytes bytes(1 << 16);
    Random random(1);
    for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.draw_bits());
    return bytes;
  }();
  const double layer_size = layer_index == 0 ? 3000 : 1200 * std::pow(1.6, layer_index);
  const double size = layer_size / (layer_index < 4 ? 1 : 8) * (form == Form::Key ? 1 : 0.7);
  const std::uint64_t unit_id = frame_id.stream_id +
                                1024 * frame_id.capture_time.time_since_epoch().count() +
                                64 * layer_index + 4 * slice_index + static_cast<int>(form);
  return ByteSpan(noise).subspan(mix_bits(unit_id) % 50'000, static_cast<std::size_t>(size));
}

// Each layer halves the squared errors of the one below it.
inline const Bytes& get_test_slice_table() {
  static const Bytes table = [] {
    SliceSummary summary{.trunk_point_count = 1000};
    for (int layer = 0; layer < test_layer_count; ++layer)
      summary.errors[layer].fill({std::ldexp(1e-2F, -layer), std::ldexp(1000.0F, -layer)});
    return serialize_slice_table(std::vector(8, summary), test_layer_count, 0.032);
  }();
  return table;
}

// A full frame has 86 KB in key form and 61 KB (15.5 Mbit/s on the wire) in delta form. From layer
// 4 on it has 8 slices, side by side from x = -4 to 4, and each refers to itself and the one
// before.
inline SharedLayer make_test_layer(StreamId stream_id, int frame_index, int layer_index,
                                   bool has_slice_table = false) {
  EncodedLayer layer{.frame_id = {stream_id, get_test_capture_time(frame_index)},
                     .reference_time = get_test_capture_time(frame_index - 1),
                     .layer_index = static_cast<std::uint8_t>(layer_index),
                     .layer_count = test_layer_count,
                     .full_layer_count = test_layer_count,
                     .voxel_size = layer_index < 4 ? 0.032F : 0.004F};
  if (has_slice_table && layer_index == 1) layer.slice_table = get_test_slice_table();
  const int slice_count = layer_index < 4 ? 1 : 8;
  for (int index = 0; index < slice_count; ++index) {
    const ByteSpan key = get_test_payload(layer.frame_id, layer_index, index, Form::Key);
    const auto left = static_cast<float>(index - 4);
    EncodedSlice slice{.key_payload = Bytes(key.begin(), key.end()),
                       .point_count = (1000U << layer_index) / slice_count,
                       .bounds = {{left, 0, 0}, {left + 1, 1, 0.2F}}};
    if (layer_index > 0) {
      const ByteSpan delta = get_test_payload(layer.frame_id, layer_index, index, Form::Delta);
      slice.delta_payload.assign(delta.begin(), delta.end());
      slice.reference_slices = static_cast<SliceMask>(3 << index >> 1);
    }
    layer.slices.push_back(std::move(slice));
  }
  return std::make_shared<const EncodedLayer>(std::move(layer));
}

inline StoredFrame make_test_frame(int frame_index, int layer_count = test_layer_count) {
  StoredFrame frame{.frame_id = {1, get_test_capture_time(frame_index)},
                    .prefix_layer_count = layer_count};
  for (int index = 0; index < layer_count; ++index)
    frame.layers[index] = make_test_layer(1, frame_index, index);
  return frame;
}

// Passes each sent message to a function.
class CallbackTransport : public Transport {
 public:
  explicit CallbackTransport(std::function<void(Bytes)> callback)
      : callback_(std::move(callback)) {}

  ConnectionId open_connection(TimePoint, const Address&, TransportKind, Role) override {
    return 1;
  }
  void send_message(ConnectionId, std::span<const ByteSpan> parts) override {
    Bytes message;
    for (const ByteSpan part : parts) message.insert(message.end(), part.begin(), part.end());
    callback_(std::move(message));
  }
  void close_connection(ConnectionId) override {}
  std::size_t get_queued_size(ConnectionId) const override { return queued_size; }

  std::size_t queued_size = 0;

 private:
  std::function<void(Bytes)> callback_;
};

}  // namespace voxcast
