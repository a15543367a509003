#include "codec/encoder/slice_planner.h"

#include <cmath>

namespace voxcast::codec {
namespace {

// The previous choice holds within these limits.
constexpr double max_count_error = 0.8, max_relative_count_error = 0.2;
constexpr double min_axis_extent = 0.5;  // Of the longest axis.
constexpr double max_share_error = 0.06;

struct SlicePlanner {
  void cut_cells(std::span<Position> cells, int begin, int end) {
    if (end - begin == 1) return;
    const int middle = begin + (end - begin) / 2;
    SlicePartition::Cut& cut = partition.cuts[middle - 1];
    const auto is_lower = [&](Position cell) {
      return get_coordinate(cell, cut.axis) < cut.coordinate >> cell_level;
    };
    const std::size_t ideal_count = cells.size() * (middle - begin) / (end - begin);
    const auto get_error = [&] {
      return std::abs(static_cast<double>(std::ranges::count_if(cells, is_lower)) - ideal_count);
    };
    const int axis = choose_axis(cells, cut.axis);
    if (!cells.empty() &&
        (!has_previous || axis != cut.axis || get_error() > max_share_error * cells.size())) {
      const auto get_key = [axis](Position cell) { return get_coordinate(cell, axis); };
      std::ranges::nth_element(cells, cells.begin() + ideal_count, {}, get_key);
      cut = {axis, get_key(cells[ideal_count]) << cell_level};
      const double error = get_error();
      cut.coordinate += 1 << cell_level;
      if (get_error() > error) cut.coordinate -= 1 << cell_level;
    }
    const auto lower_count = std::partition(cells.begin(), cells.end(), is_lower) - cells.begin();
    cut_cells(cells.first(lower_count), begin, middle);
    cut_cells(cells.subspan(lower_count), middle, end);
  }

  int choose_axis(std::span<const Position> cells, int previous_axis) const {
    std::array<int, 3> extents{};
    for (int axis = 0; axis < 3 && !cells.empty(); ++axis) {
      const auto get_key = [axis](Position cell) { return get_coordinate(cell, axis); };
      const auto [min, max] = std::ranges::minmax(cells, {}, get_key);
      extents[axis] = get_key(max) - get_key(min);
    }
    const auto longest = std::ranges::max_element(extents);
    return has_previous && extents[previous_axis] >= min_axis_extent * *longest
               ? previous_axis
               : static_cast<int>(longest - extents.begin());
  }

  SlicePartition partition;
  int cell_level;
  bool has_previous;
};

}  // namespace

SlicePartition plan_slices(std::span<const Position> cells, int cell_level, double ideal_count,
                           const SlicePartition& previous) {
  // One slice stays free for isolated voxels.
  ideal_count = std::clamp<double>(ideal_count, 1, max_version2_slice_count - 1);
  const bool has_previous = std::abs(ideal_count - previous.slice_count) <
                            std::max(max_count_error, max_relative_count_error * ideal_count);
  SlicePlanner planner{
      has_previous ? previous : SlicePartition{static_cast<int>(std::lround(ideal_count))},
      cell_level, has_previous};
  std::vector<Position> positions(cells.begin(), cells.end());
  planner.cut_cells(positions, 0, planner.partition.slice_count);
  return planner.partition;
}

}  // namespace voxcast::codec
