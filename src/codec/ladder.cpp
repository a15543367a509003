#include "codec/ladder.h"

#include <algorithm>
#include <cmath>

namespace voxcast {
namespace {

// In the result, an unsliced layer stands for all slices or none.
SliceMask find_stored_slices(const EncodedLayer& layer) {
  SliceMask slices = 0;
  for (std::size_t index = 0; index < layer.slices.size(); ++index) {
    const EncodedSlice& slice = layer.slices[index];
    if (!slice.key_payload.empty() || !slice.delta_payload.empty()) slices |= get_slice_bit(index);
  }
  return layer.slices.size() == 1 && slices != 0 ? all_slices : slices;
}

// Returns the candidates with the lowest indices that hold at most fraction of their points.
SliceMask select_slices(const EncodedLayer& layer, SliceMask candidates, double fraction) {
  SliceMask slices = 0;
  double point_count = 0;
  for (std::size_t index = 0; index < layer.slices.size(); ++index) {
    if ((candidates >> index & 1) == 0) continue;
    slices |= get_slice_bit(index);
    point_count += layer.slices[index].point_count;
  }
  for (const double max_point_count = point_count * fraction; point_count > max_point_count;) {
    const int index = std::bit_width(slices) - 1;
    slices ^= get_slice_bit(index);
    point_count -= layer.slices[index].point_count;
  }
  return slices;
}

}  // namespace

DecodedSlices select_rung(std::span<const SharedLayer> layers, double level) {
  const int layer_count = static_cast<int>(std::min<double>(std::ceil(level), layers.size()));
  DecodedSlices stored{}, selected{};
  for (int index = 0; index < layer_count; ++index)
    stored[index] = find_stored_slices(*layers[index]);
  SliceMask unassigned = all_slices;
  for (int top = layer_count - 1; top >= 0 && unassigned != 0; --top) {
    const EncodedLayer& layer = *layers[top];
    const bool is_sliced = layer.slices.size() > 1;
    if (is_sliced && layer.role.kind == LayerKind::Geometry) continue;
    if (is_sliced) unassigned &= get_first_slices(layer.slices.size());
    const LayerMask rung = get_rung_layers(top, layer.role);
    SliceMask slices = is_sliced ? unassigned : 1;
    for (LayerMask mask = rung; mask != 0; mask &= mask - 1)
      slices &= stored[std::countr_zero(mask)];
    slices = select_slices(layer, slices, level - top);
    if (slices == 0) continue;
    for (LayerMask mask = rung; mask != 0; mask &= mask - 1) {
      const int index = std::countr_zero(mask);
      selected[index] |= layers[index]->slices.size() > 1 ? slices : 1;
    }
    unassigned &= is_sliced ? ~slices : 0;
  }
  return selected;
}

RungCost get_rung_cost(std::span<const SharedLayer> layers, const DecodedSlices& slices,
                       Form preferred_form) {
  RungCost cost;
  PointCounter counter;
  visit_units(layers, slices, preferred_form, [&](const FrameUnit& unit) {
    cost.size += unit.payload_size;
    cost.decode_cost += get_decode_cost(unit);
    counter.add_unit(unit);
  });
  const double share = counter.get_coarse_fraction();
  cost.coded_point_count = static_cast<std::size_t>(counter.count_points(1, share));
  cost.upsampled_point_count =
      static_cast<std::size_t>(counter.count_points(typical_upsampling_factor, share));
  return cost;
}

void PointCounter::add_unit(const FrameUnit& unit) {
  const Points points{unit.point_count, unit.role.upsampling_depth};
  if (unit.slice_count <= 1) {
    unsliced_ = points;
    return;
  }
  slices_[unit.slice_index % max_slice_count] = points;
  fine_slices_ |= get_slice_bit(unit.slice_index % max_slice_count);
  slice_count_ = unit.slice_count;
}

double PointCounter::get_coarse_fraction() const {
  return std::max(1 - static_cast<double>(std::popcount(fine_slices_)) / slice_count_, 0.0);
}

double PointCounter::count_points(double factor, double coarse_share) const {
  const auto upsample_points = [&](const Points& points, int slice_index) {
    double count = points.count;
    const int max_depth = depths_ ? (*depths_)[slice_index] : max_upsampling_depth;
    for (int depth = std::min(points.upsampling_depth, max_depth); depth > 0; --depth)
      count *= factor;
    return count;
  };
  double fine_count = 0, coarse_sum = 0, max_coarse_count = 0;
  const int slice_count = std::min(slice_count_, max_slice_count);
  for (int index = 0; index < slice_count; ++index) {
    if ((fine_slices_ >> index & 1) != 0) {
      fine_count += upsample_points(slices_[index], index);
      continue;
    }
    const double count = upsample_points(unsliced_, index);
    coarse_sum += count;
    max_coarse_count = std::max(max_coarse_count, count);
  }
  // The whole unsliced layer may lie in the slice that is upsampled most.
  if (coarse_share >= 1 || coarse_sum == 0) return fine_count + max_coarse_count;
  const int coarse_slice_count = std::popcount(get_first_slices(slice_count) & ~fine_slices_);
  return fine_count + coarse_share * coarse_sum / coarse_slice_count;
}

std::uint32_t pack_layer_role(const LayerRole& role) {
  return static_cast<std::uint32_t>(role.kind) | (role.parent_distance - 1U) << 2 |
         role.node_level << 6 | role.upsampling_depth << 11 | role.is_predicted << 13 |
         std::uint32_t{role.superseded_layers} << 14;
}

std::optional<LayerRole> unpack_layer_role(std::uint32_t bits, int layer_index) {
  const LayerRole role{.kind = static_cast<LayerKind>(bits & 3),
                       .parent_distance = static_cast<std::uint8_t>((bits >> 2 & 15) + 1),
                       .superseded_layers = static_cast<LayerMask>(bits >> 14),
                       .node_level = static_cast<std::uint8_t>(bits >> 6 & 31),
                       .upsampling_depth = static_cast<std::uint8_t>(bits >> 11 & 3),
                       .is_predicted = (bits >> 13 & 1) != 0};
  const int parent = layer_index - role.parent_distance;
  const bool has_parent = parent >= 0 && (role.superseded_layers & (1U << parent | 1)) == 0;
  if (role.kind > LayerKind::ColorTrack || bits >> 14 >> layer_index != 0 ||
      role.upsampling_depth > role.node_level || (layer_index > 0 && !has_parent))
    return std::nullopt;
  return role;
}

}  // namespace voxcast
