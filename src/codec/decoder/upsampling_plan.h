#pragma once

#include <optional>
#include <span>
#include <vector>

#include "codec/ladder.h"

namespace voxcast::codec {

// Gives each slice of a frame the level that it displays: that of FrameUnits::upsampling_depths, or
// else a share of the point budget. Then the coarsest points go first, and of equal ones those of
// the lowest slice.
class UpsamplingPlan {
 public:
  void clear_slices();
  // Appends the slices of one stream, without those of frame.tiles. trunk is its last unsliced
  // unit, and trunk_point_counts has the points of that in each slice; only the entries of slices
  // without a unit are read. Tiles hide an unknown part of cropped_slices.
  void add_slices(const FrameUnits& frame, const FrameUnit& trunk,
                  std::span<const std::uint32_t> trunk_point_counts, SliceMask cropped_slices = 0);
  // Bitstream version 2 expects an equal share of trunk in each slice, and reserves room for all.
  void add_version2_slices(const FrameUnits& frame, const FrameUnit& trunk, int slice_count);
  // Call after the last slice, and before the following.
  void choose_levels(std::uint32_t point_budget);

  int get_slice_count() const { return static_cast<int>(slices_.size()); }
  int get_level(int slice_index) const { return slices_[slice_index].level; }
  double estimate_point_count(int slice_index) const { return slices_[slice_index].point_count; }

  // Returns the slice's points if it is known to display the nodes of its last unit.
  std::optional<std::uint32_t> get_exact_point_count(int slice_index) const {
    const Slice& slice = slices_[slice_index];
    return slice.is_count_exact ? std::optional(slice.max_coded_count) : std::nullopt;
  }

  // Returns an upper bound of the points that the later slices have without upsampling.
  std::size_t count_later_points(int slice_index) const { return slices_[slice_index].later_count; }
  std::size_t count_isolated_points() const { return isolated_point_count_; }

 private:
  struct Slice {
    int level = 0, min_level = 0;
    double point_count = 0;
    std::uint32_t max_coded_count = 0;
    bool is_count_exact = false, has_explicit_depth = false;
    std::size_t later_count = 0;
  };

  static Slice describe_unit(const FrameUnit& unit, std::uint32_t count, std::uint32_t max_count);
  void apply_units(const FrameUnits& frame, SliceMask cropped_slices, std::span<Slice> slices);

  std::vector<Slice> slices_;
  std::size_t isolated_point_count_ = 0;
};

}  // namespace voxcast::codec
