#include "codec/decoder/upsampling_plan.h"

#include <algorithm>

#include "codec/octree/position.h"

namespace voxcast::codec {

UpsamplingPlan::UpsamplingPlan(const FrameUnits& frame, const FrameUnit& trunk,
                               std::span<const std::uint32_t> trunk_point_counts)
    : slice_count_(static_cast<int>(trunk_point_counts.size())) {
  for (int index = 0; index < slice_count_; ++index)
    slices_[index] = describe_unit(trunk, trunk_point_counts[index], trunk_point_counts[index]);
  choose_levels(frame);
}

UpsamplingPlan::UpsamplingPlan(const FrameUnits& frame, const FrameUnit& trunk, int slice_count)
    : slice_count_(slice_count) {
  std::fill_n(slices_.begin(), slice_count,
              describe_unit(trunk, trunk.point_count / slice_count, trunk.point_count));
  choose_levels(frame);
}

UpsamplingPlan::Slice UpsamplingPlan::describe_unit(const FrameUnit& unit, std::uint32_t count,
                                                    std::uint32_t max_count) {
  const int depth = max_count > 0 ? unit.role.upsampling_depth : 0;
  return {unit.role.node_level, unit.role.node_level - depth, static_cast<double>(count),
          max_count};
}

void UpsamplingPlan::choose_levels(const FrameUnits& frame) {
  for (const FrameUnit& unit : frame.units) {
    if (unit.slice_count == 1) continue;
    slices_[unit.slice_index] = describe_unit(unit, unit.point_count, unit.point_count);
    // Decoding the unit verifies its count.
    slices_[unit.slice_index].is_count_exact = frame.min_node_level == 0;
  }
  double spare_count = frame.point_budget;
  std::size_t later_count = 0;
  for (int index = max_slice_count - 1; index >= 0; --index) {
    Slice& slice = slices_[index];
    slice.later_count = later_count;
    later_count += slice.max_coded_count;
    spare_count -= slice.point_count;
    if (frame.upsampling_depths)
      slice.min_level = std::max(slice.min_level, slice.level - (*frame.upsampling_depths)[index]);
  }
  for (int level = max_level; level > 0; --level) {
    for (Slice& slice : std::span(slices_).first(slice_count_)) {
      if (slice.level != level || slice.min_level == level) continue;
      spare_count -= (typical_upsampling_factor - 1) * slice.point_count;
      // With explicit depths, only the real counts limit a slice.
      if (spare_count < 0 && !frame.upsampling_depths) return;
      slice.point_count *= typical_upsampling_factor;
      slice.is_count_exact = false;
      --slice.level;
    }
  }
}

}  // namespace voxcast::codec
