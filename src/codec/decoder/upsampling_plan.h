#pragma once

#include <array>
#include <optional>
#include <span>

#include "codec/ladder.h"

namespace voxcast::codec {

// Gives each slice of a frame the level that it displays: that of FrameUnits::upsampling_depths, or
// else a share of the point budget. Then the coarsest points go first, and of equal ones those of
// the lowest slice.
class UpsamplingPlan {
 public:
  // trunk is the last unsliced unit, and trunk_point_counts has its points in each slice. Only the
  // entries of slices without a unit are read.
  UpsamplingPlan(const FrameUnits& frame, const FrameUnit& trunk,
                 std::span<const std::uint32_t> trunk_point_counts);
  // The plan of bitstream version 2, which expects an equal share of trunk in each slice, and
  // reserves room for all of it.
  UpsamplingPlan(const FrameUnits& frame, const FrameUnit& trunk, int slice_count);

  int get_slice_count() const { return slice_count_; }
  int get_level(int slice_index) const { return slices_[slice_index].level; }

  // Returns the slice's points if it is known to display the nodes of its last unit.
  std::optional<std::uint32_t> get_exact_point_count(int slice_index) const {
    const Slice& slice = slices_[slice_index];
    return slice.is_count_exact ? std::optional(slice.max_coded_count) : std::nullopt;
  }

  // Returns an upper bound of the points that the later slices have without upsampling.
  std::size_t count_later_points(int slice_index) const { return slices_[slice_index].later_count; }

 private:
  struct Slice {
    int level = 0, min_level = 0;
    double point_count = 0;
    std::uint32_t max_coded_count = 0;
    bool is_count_exact = false;
    std::size_t later_count = 0;
  };

  static Slice describe_unit(const FrameUnit& unit, std::uint32_t count, std::uint32_t max_count);
  void choose_levels(const FrameUnits& frame);

  int slice_count_;
  std::array<Slice, max_slice_count> slices_;
};

}  // namespace voxcast::codec
