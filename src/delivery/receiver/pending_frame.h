#pragma once

#include <memory>
#include <vector>

#include "codec/ladder.h"
#include "delivery/slice_hint.h"

namespace voxcast {

// The layers of one frame that have arrived and wait for decoding.
struct PendingFrame {
  FrameUnits frame;
  std::vector<std::shared_ptr<const std::uint8_t[]>> storage;
  std::vector<SliceHint> hints;  // Empty unless the relay chose by a head pose.
  std::uint32_t layer_mask = 0;  // Bit L: layer L has arrived.
  int sent_layer_count = 0;      // 0 until the last layer arrives.
  double decode_cost = 0;        // Without upsampling.
  bool has_delta_form = false;
  TimePoint last_arrival_time;

  bool has_base_layer() const { return (layer_mask & 1) != 0; }
  // Returns the layer count of the highest rung that has arrived.
  int count_prefix_layers() const {
    for (auto unit = frame.units.rbegin(); unit != frame.units.rend(); ++unit) {
      if ((get_rung_layers(unit->layer_index, unit->role) & ~layer_mask) == 0)
        return unit->layer_index + 1;
    }
    return 0;
  }
  std::uint32_t sum_payload_sizes() const {
    std::uint32_t size = 0;
    for (const FrameUnit& unit : frame.units) size += unit.payload_size;
    return size;
  }
  bool is_complete() const {
    return sent_layer_count > 0 && count_prefix_layers() >= sent_layer_count;
  }
};

}  // namespace voxcast
