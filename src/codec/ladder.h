#pragma once

#include <bit>
#include <optional>
#include <span>

#include "codec/frame_units.h"

// Chooses units from the ladder of encoded_frame.h. A level counts layers: 7 is the rung of layer
// 6, and at 7.25 the slices with a quarter of the points are on the rung of layer 7 instead.
// A sliced geometry layer is worth its bytes only with a track on it, so its level adds nothing.
// In every function, layers is a prefix of one frame's layers.
namespace voxcast {

// The points of a surface grow by about the first factor with each upsampled level. A decoder does
// not upsample a slice whose points would grow by more than the second.
inline constexpr double typical_upsampling_factor = 4;
inline constexpr int max_upsampling_factor = 5;

constexpr LayerMask get_rung_layers(int layer_index, const LayerRole& role) {
  return static_cast<LayerMask>(((2U << layer_index) - 1) & ~role.superseded_layers);
}

// Returns the units of level. A slice stays on a lower rung if a unit of its rung has no payload,
// as in a file.
DecodedSlices select_rung(std::span<const SharedLayer> layers, double level);

// Calls visit(FrameUnit) for each of slices, in decoding order.
void visit_units(std::span<const SharedLayer> layers, const DecodedSlices& slices,
                 Form preferred_form, const auto& visit) {
  for (const SharedLayer& layer : layers) {
    for (SliceMask mask = slices[layer->layer_index] & get_first_slices(layer->slices.size());
         mask != 0; mask &= mask - 1)
      visit(make_frame_unit(*layer, std::countr_zero(mask), preferred_form));
  }
}

struct RungCost {
  std::size_t size = 0;                   // Payload bytes.
  double decode_cost = 0;                 // Without upsampling, which is optional.
  std::size_t coded_point_count = 0;      // Without upsampling.
  std::size_t upsampled_point_count = 0;  // An estimate, without a point budget.
};

RungCost get_rung_cost(std::span<const SharedLayer> layers, const DecodedSlices& slices,
                       Form preferred_form);

// Counts the points that units display: each slice shows those of its highest unit.
class PointCounter {
 public:
  explicit PointCounter(const std::optional<UpsamplingDepths>& depths = {}) : depths_(depths) {}

  // Call in decoding order.
  void add_unit(const FrameUnit& unit);

  // The fraction of the slices that have no unit, and display the last unsliced layer instead.
  double get_coarse_fraction() const;
  // Each upsampled level multiplies points by factor; coarse_share of the unsliced layer counts.
  double count_points(double factor, double coarse_share) const;

 private:
  struct Points {
    std::uint32_t count = 0;
    int upsampling_depth = 0;
  };

  std::optional<UpsamplingDepths> depths_;
  Points unsliced_;
  std::array<Points, max_slice_count> slices_;
  int slice_count_ = 1;
  SliceMask fine_slices_ = 0;
};

// The 32 bits that stand for role in packets and files.
std::uint32_t pack_layer_role(const LayerRole& role);
// Returns nothing if the role is impossible for layer_index.
std::optional<LayerRole> unpack_layer_role(std::uint32_t bits, int layer_index);

}  // namespace voxcast
