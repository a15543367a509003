#pragma once

#include <span>

#include "codec/encoded_frame.h"

namespace voxcast {

// The units of one frame that a decoder holds, or that a sender expects it to hold.
struct DecodedUnits {
  FrameId frame_id;
  DecodedSlices slices{};
  std::array<std::uint8_t, max_layer_count> slice_counts{};  // 0 for a layer without units.

  // Requires is_unit_decodable(unit, ..., *this, ...).
  void add_unit(const FrameUnit& unit) {
    slices[unit.layer_index] |= get_slice_bit(unit.slice_index);
    slice_counts[unit.layer_index] = unit.slice_count;
  }

  bool operator==(const DecodedUnits&) const = default;
};

// The decodability rule of encoded_frame.h. current holds the units of the same frame that precede
// unit, and previous those of the frame decoded last. It ignores unit.payload, and is false for an
// index that is out of range.
inline bool is_unit_decodable(const FrameUnit& unit, ClusterTime reference_time,
                              const DecodedUnits& current, const DecodedUnits& previous) {
  const int layer = unit.layer_index;
  if (layer >= max_layer_count || unit.slice_count > max_slice_count ||
      unit.slice_index >= unit.slice_count) {
    return false;
  }
  if (layer > 0) {
    const int parent = layer - unit.role.parent_distance;
    if (parent < 0 || parent == layer) return false;
    const int parent_slice = current.slice_counts[parent] == 1 ? 0 : unit.slice_index;
    if ((current.slices[parent] >> parent_slice & 1) == 0) return false;
  }
  return unit.form != Form::Delta ||
         (previous.frame_id == FrameId{current.frame_id.stream_id, reference_time} &&
          (previous.slices[layer] & unit.reference_slices) == unit.reference_slices);
}

// Returns a slice in preferred_form, or in key form if it has no such form. The payload points
// into layer.
FrameUnit make_frame_unit(const EncodedLayer& layer, int slice_index, Form preferred_form);

// Returns the selected slices of one frame's layers, as make_frame_unit does.
FrameUnits make_frame_units(std::span<const SharedLayer> layers, Form preferred_form,
                            const DecodedSlices& slices);

// The same for the highest rung among the first layer_limit layers.
FrameUnits make_frame_units(std::span<const SharedLayer> layers, Form preferred_form,
                            int layer_limit = max_layer_count);

// Returns the size of a vertex buffer that suffices for frame. It exceeds frame.point_budget only
// if the points before upsampling do, and never exceeds max_frame_point_count.
std::size_t get_max_point_count(const FrameUnits& frame);

// Returns the likely number of points that frame decodes to.
std::size_t estimate_point_count(const FrameUnits& frame);

// A decode cost is roughly proportional to decoding time. That of a unit excludes upsampling.
inline constexpr double cost_per_upsampled_point = 2.75;
double get_decode_cost(const FrameUnit& unit);
double get_decode_cost(const FrameUnits& frame);

// Lowers frame.point_budget until the frame costs at most max_decode_cost or is not upsampled.
void limit_upsampling(double max_decode_cost, FrameUnits& frame);

std::size_t count_payload_bytes(const FrameUnits& frame);

}  // namespace voxcast
