#include "cut_planner.h"

#include <cmath>
#include <numeric>

#include <boost/unordered/unordered_flat_set.hpp>

namespace voxcast {

using namespace codec;

namespace {

constexpr double head_radius_m = 0.14, head_margin_m = 0.02;
constexpr double head_cut_cost = 10, elongation_cost = 0.3, imbalance_cost = 2,
                 proximity_cost = 0.2;
// A smaller surface beside a head, such as two raised arms, stays in its box.
constexpr double min_separated_area_m2 = 0.5;

// Returns the empty layers of cells between a plane and the nearest cell. The first and the last of
// layer_counts are not 0, and the plane lies between the layers plane - 1 and plane.
int measure_clearance(std::span<const int> layer_counts, int plane) {
  int clearance = 0;
  while (layer_counts[plane - 1 - clearance] == 0 && layer_counts[plane + clearance] == 0)
    ++clearance;
  return clearance;
}

struct CellBounds {
  std::array<int, 3> minimums{}, extents{};
};

CellBounds measure_cells(const auto& cells) {
  CellBounds bounds;
  for (int axis = 0; axis < 3; ++axis) {
    const auto [min, max] =
        std::ranges::minmax(cells, {}, [axis](const auto& cell) { return cell.coordinates[axis]; });
    bounds.minimums[axis] = min.coordinates[axis];
    bounds.extents[axis] = max.coordinates[axis] - min.coordinates[axis] + 1;
  }
  return bounds;
}

}  // namespace

bool contains_voxel(const VoxelBox& box, const VoxelCoordinates& voxel) {
  for (int axis = 0; axis < 3; ++axis) {
    if (voxel[axis] < box.min[axis] || voxel[axis] >= box.max[axis]) return false;
  }
  return true;
}

VoxelBox enlarge_box(VoxelBox box, int margin) {
  for (int& coordinate : box.min) coordinate -= margin;
  for (int& coordinate : box.max) coordinate += margin;
  return box;
}

const std::vector<PlannedBox>& CutPlanner::plan_boxes(std::span<const Position> positions,
                                                      std::span<const VoxelCoordinates> heads,
                                                      const VoxelBox& outer_box) {
  heads_ = heads;
  previous_boxes_ = std::exchange(boxes_, {});
  overlaps_.clear();
  const boost::unordered_flat_set<Position> occupied(positions.begin(), positions.end());
  std::vector<Cell> cells;
  int previous_index = 0;
  for (const Position position : positions) {
    Cell cell{};
    VoxelCoordinates corner{};
    for (int axis = 0; axis < 3; ++axis) {
      cell.coordinates[axis] = get_coordinate(position, axis);
      corner[axis] = cell.coordinates[axis] << options_.cell_level;
      cell.has_lower_neighbor[axis] =
          occupied.contains(position - slot_offsets[get_slot_bit(axis)]);
    }
    if (!contains_voxel(outer_box, corner)) continue;
    // Consecutive cells are usually in one box.
    for (std::size_t count = previous_boxes_.size();
         count > 0 && !contains_voxel(previous_boxes_[previous_index].box, corner); --count)
      previous_index = (previous_index + 1) % static_cast<int>(previous_boxes_.size());
    cell.previous_index = previous_index;
    cells.push_back(cell);
  }
  divide_box(cells, outer_box);
  assign_ids();
  return boxes_;
}

void CutPlanner::divide_box(std::span<Cell> cells, const VoxelBox& box) {
  std::vector<VoxelCoordinates> heads;
  std::ranges::copy_if(heads_, std::back_inserter(heads),
                       [&](const VoxelCoordinates& head) { return contains_voxel(box, head); });
  Cut cut;
  if (heads.size() == 1) {
    cut = find_head_cut(cells, heads[0]);
  } else if (!cells.empty() && (heads.size() > 1 || !is_small_enough(cells))) {
    cut = find_cheapest_cut(cells, heads);
  }
  if (cut.axis < 0) {
    boxes_.push_back({0, box, static_cast<int>(cells.size()), !heads.empty()});
    overlaps_.push_back(count_by_previous_box(cells));
    return;
  }
  const auto upper_cells = std::ranges::partition(
      cells, [&](const Cell& cell) { return cell.coordinates[cut.axis] < cut.coordinate; });
  VoxelBox lower = box, upper = box;
  lower.max[cut.axis] = upper.min[cut.axis] = cut.coordinate << options_.cell_level;
  divide_box(cells.first(cells.size() - upper_cells.size()), lower);
  divide_box(upper_cells, upper);
}

bool CutPlanner::is_small_enough(std::span<const Cell> cells) const {
  double scale = 1;
  if (!previous_boxes_.empty() && options_.stability_weight > 0) {
    const bool was_one_box = std::ranges::max(count_by_previous_box(cells)) > 0.75 * cells.size();
    scale = was_one_box ? 4.0 / 3 : 0.75;
  }
  return cells.size() <= scale * options_.max_cell_count;
}

// Returns the face of the head's cube that separates the most cells from it.
CutPlanner::Cut CutPlanner::find_head_cut(std::span<const Cell> cells,
                                          const VoxelCoordinates& head) const {
  Cut best;
  auto best_count =
      static_cast<std::ptrdiff_t>(min_separated_area_m2 / std::pow(options_.cell_size_m, 2));
  for (int axis = 0; axis < 3; ++axis) {
    for (const int side : {-1, 1}) {
      const auto coordinate = static_cast<int>(
          std::lround(std::ldexp(head[axis], -options_.cell_level) +
                      side * (head_radius_m + head_margin_m) / options_.cell_size_m));
      const std::ptrdiff_t count = std::ranges::count_if(cells, [&](const Cell& cell) {
        return (cell.coordinates[axis] < coordinate) == (side < 0);
      });
      if (count <= best_count || count == std::ssize(cells)) continue;
      best = {axis, coordinate};
      best_count = count;
    }
  }
  return best;
}

CutPlanner::Cut CutPlanner::find_cheapest_cut(std::span<const Cell> cells,
                                              std::span<const VoxelCoordinates> heads) const {
  const double part_count = std::max(2.0, std::ceil(1.0 * cells.size() / options_.max_cell_count));
  const double part_size = cells.size() / part_count;
  const std::vector<int> previous_counts = count_by_previous_box(cells);
  const std::size_t stride = previous_counts.size();
  const auto [minimums, extents] = measure_cells(cells);
  Cut best;
  double best_cost = HUGE_VAL;
  for (int axis = 0; axis < 3; ++axis) {
    if (axis == 1 && options_.has_only_vertical_cuts) continue;
    std::vector<int> layer_counts(extents[axis]), crossing_counts(extents[axis]),
        plane_counts(extents[axis] * stride);
    for (const Cell& cell : cells) {
      const int plane = cell.coordinates[axis] - minimums[axis];
      crossing_counts[plane] += cell.has_lower_neighbor[axis];
      ++layer_counts[plane];
      ++plane_counts[plane * stride + cell.previous_index];
    }
    std::vector<int> lower_counts(stride);
    for (int plane = 1; plane < extents[axis]; ++plane) {
      double lower_count = 0, divided_count = 0;
      for (std::size_t index = 0; index < stride; ++index) {
        lower_count += lower_counts[index] += plane_counts[(plane - 1) * stride + index];
        divided_count +=
            std::min(lower_counts[index], previous_counts[index] - lower_counts[index]);
      }
      const double parts = lower_count / part_size;
      const double imbalance = parts - std::clamp(std::round(parts), 1.0, part_count - 1);
      double cost = imbalance_cost * imbalance * imbalance +
                    elongation_cost * (1 - 1.0 * extents[axis] / std::ranges::max(extents)) +
                    options_.surface_weight * crossing_counts[plane] / std::sqrt(part_size);
      // Otherwise a sliver would be cheaper than a necessary cut through a body.
      cost += std::max(part_size / std::min(lower_count, cells.size() - lower_count) - 2, 0.0);
      // A cut in the middle of a gap stays clear of moving bodies for longest.
      cost +=
          options_.surface_weight * proximity_cost / (1 + measure_clearance(layer_counts, plane));
      // A box that has outgrown the limit has no cut to keep.
      if (std::ranges::max(previous_counts) < 0.9 * cells.size())
        cost += options_.stability_weight * divided_count / part_size;
      for (const VoxelCoordinates& head : heads) {
        const double offset = std::ldexp(head[axis], -options_.cell_level) - minimums[axis] - plane;
        if (std::abs(offset) * options_.cell_size_m < head_radius_m) cost += head_cut_cost;
      }
      if (cost >= best_cost) continue;
      best_cost = cost;
      best = {axis, minimums[axis] + plane};
    }
  }
  return best;
}

std::vector<int> CutPlanner::count_by_previous_box(std::span<const Cell> cells) const {
  std::vector<int> counts(std::max<std::size_t>(previous_boxes_.size(), 1));
  for (const Cell& cell : cells) ++counts[cell.previous_index];
  return counts;
}

// The pairs with the largest overlap keep their ids. A new box gets an id that the previous frame
// lacked, so nothing refers to an unrelated surface.
void CutPlanner::assign_ids() {
  std::vector<std::array<int, 3>> pairs;  // The overlap, the box and the previous box.
  for (int index = 0; index < std::ssize(boxes_); ++index) {
    boxes_[index].id = -1;
    for (int previous = 0; previous < std::ssize(previous_boxes_); ++previous) {
      if (overlaps_[index][previous] > 0)
        pairs.push_back({overlaps_[index][previous], index, previous});
    }
  }
  std::ranges::sort(pairs, std::greater());
  const auto has_id = [](const std::vector<PlannedBox>& boxes, int id) {
    return std::ranges::find(boxes, id, &PlannedBox::id) != boxes.end();
  };
  for (const auto& [overlap, index, previous] : pairs) {
    const int id = previous_boxes_[previous].id;
    if (boxes_[index].id < 0 && !has_id(boxes_, id)) boxes_[index].id = id;
  }
  int next_id = 0;
  for (PlannedBox& box : boxes_) {
    if (box.id >= 0) continue;
    while (has_id(previous_boxes_, next_id)) ++next_id;
    box.id = next_id++;
  }
}

}  // namespace voxcast
