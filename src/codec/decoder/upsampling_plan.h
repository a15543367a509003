#pragma once

#include <span>

#include "codec/ladder.h"
#include "codec/octree/position.h"

namespace voxcast::codec {

// Divides a frame's point budget among its slices. The coarsest points go first, and of equal ones
// those of the lowest slice.
class UpsamplingPlan {
 public:
  // trunk is the last unsliced unit.
  UpsamplingPlan(const FrameUnits& frame, const FrameUnit& trunk, int slice_count)
      : slice_count_(slice_count) {
    for (int index = 0; index < slice_count; ++index)
      slices_[index] = describe_unit(trunk, trunk.point_count / slice_count, trunk.point_count);
    for (const FrameUnit& unit : frame.units) {
      if (unit.slice_count == 1) continue;
      slices_[unit.slice_index] = describe_unit(unit, unit.point_count, unit.point_count);
      slices_[unit.slice_index].is_count_exact = frame.min_node_level == 0;
    }
    for (int index = 0; index < slice_count && frame.upsampling_depths; ++index) {
      Slice& slice = slices_[index];
      slice.min_level = std::max(slice.min_level, slice.level - (*frame.upsampling_depths)[index]);
    }
    double spare_count = frame.point_budget;
    for (const Slice& slice : slices_) spare_count -= slice.point_count;
    for (int level = max_level; level > 0; --level) {
      for (Slice& slice : slices_) {
        if (slice.level != level || slice.min_level == level) continue;
        spare_count -= (typical_upsampling_factor - 1) * slice.point_count;
        if (spare_count < 0 && !frame.upsampling_depths) return;
        slice.point_count *= typical_upsampling_factor;
        slice.is_count_exact = false;
        --slice.level;
      }
    }
  }

  int get_slice_count() const { return slice_count_; }
  int get_level(int slice_index) const { return slices_[slice_index].level; }

  // Returns the slice's points if it displays the nodes of its last unit, whose decoding verifies
  // their count.
  std::optional<std::uint32_t> get_exact_point_count(int slice_index) const {
    const Slice& slice = slices_[slice_index];
    return slice.is_count_exact ? std::optional(slice.max_coded_count) : std::nullopt;
  }

  // Returns an upper bound of the points that the later slices have without upsampling.
  std::size_t count_later_points(int slice_index) const {
    std::size_t count = 0;
    for (const Slice& slice : std::span(slices_).subspan(slice_index + 1))
      count += slice.max_coded_count;
    return count;
  }

 private:
  struct Slice {
    int level = 0, min_level = 0;
    double point_count = 0;
    std::uint32_t max_coded_count = 0;
    bool is_count_exact = false;
  };

  static Slice describe_unit(const FrameUnit& unit, std::uint32_t count, std::uint32_t max_count) {
    return {unit.role.node_level, unit.role.node_level - unit.role.upsampling_depth,
            static_cast<double>(count), max_count};
  }

  int slice_count_;
  std::array<Slice, max_slice_count> slices_;
};

}  // namespace voxcast::codec
