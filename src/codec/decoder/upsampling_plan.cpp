#include "codec/decoder/upsampling_plan.h"

#include <algorithm>

#include "codec/octree/position.h"

namespace voxcast::codec {

void UpsamplingPlan::clear_slices() {
  slices_.clear();
  isolated_point_count_ = 0;
}

void UpsamplingPlan::add_slices(const FrameUnits& frame, const FrameUnit& trunk,
                                std::span<const std::uint32_t> trunk_point_counts,
                                SliceMask cropped_slices) {
  for (const std::uint32_t count : trunk_point_counts)
    slices_.push_back(describe_unit(trunk, count, count));
  apply_units(frame, cropped_slices, std::span(slices_).last(trunk_point_counts.size()));
}

void UpsamplingPlan::add_version2_slices(const FrameUnits& frame, const FrameUnit& trunk,
                                         int slice_count) {
  slices_.insert(slices_.end(), slice_count,
                 describe_unit(trunk, trunk.point_count / slice_count, trunk.point_count));
  apply_units(frame, 0, std::span(slices_).last(slice_count));
}

UpsamplingPlan::Slice UpsamplingPlan::describe_unit(const FrameUnit& unit, std::uint32_t count,
                                                    std::uint32_t max_count) {
  const int depth = max_count > 0 ? unit.role.upsampling_depth : 0;
  return {unit.role.node_level, unit.role.node_level - depth, static_cast<double>(count),
          max_count};
}

void UpsamplingPlan::apply_units(const FrameUnits& frame, SliceMask cropped_slices,
                                 std::span<Slice> slices) {
  std::uint32_t isolated_count = 0;
  for (const FrameUnit& unit : frame.units) {
    if (unit.slice_count == 1) continue;
    if (unit.slice_index >= slices.size()) {
      isolated_count = unit.point_count;
      continue;
    }
    Slice& slice = slices[unit.slice_index] =
        describe_unit(unit, unit.point_count, unit.point_count);
    // Decoding the unit verifies its count.
    slice.is_count_exact =
        frame.min_node_level == 0 && (cropped_slices >> unit.slice_index & 1) == 0;
  }
  isolated_point_count_ += isolated_count;
  const bool has_sliced_units = frame.units.back().slice_count > 1;
  for (std::size_t index = 0; index < slices.size() && frame.upsampling_depths; ++index) {
    const int depth = (*frame.upsampling_depths)[has_sliced_units ? index : 0];
    slices[index].min_level = std::max(slices[index].min_level, slices[index].level - depth);
    slices[index].has_explicit_depth = true;
  }
}

void UpsamplingPlan::choose_levels(std::uint32_t point_budget) {
  // The isolated voxels follow all slices.
  std::size_t later_count = isolated_point_count_;
  double spare_count = 1.0 * point_budget - static_cast<double>(later_count);
  for (auto slice = slices_.rbegin(); slice != slices_.rend(); ++slice) {
    slice->later_count = later_count;
    later_count += slice->max_coded_count;
    spare_count -= slice->point_count;
  }
  for (int level = max_level; level > 0; --level) {
    for (Slice& slice : slices_) {
      if (slice.level != level || slice.min_level == level) continue;
      spare_count -= (typical_upsampling_factor - 1) * slice.point_count;
      // With an explicit depth, only the real counts limit a slice.
      if (spare_count < 0 && !slice.has_explicit_depth) continue;
      slice.point_count *= typical_upsampling_factor;
      slice.is_count_exact = false;
      --slice.level;
    }
  }
}

}  // namespace voxcast::codec
