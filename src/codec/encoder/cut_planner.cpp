#include "codec/encoder/cut_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include <boost/unordered/unordered_flat_set.hpp>

namespace voxcast::codec {
namespace {

constexpr double head_radius_m = 0.14, head_margin_m = 0.02;
// These are relative to the cost of cutting a surface as long as the edge of a box.
constexpr double head_cut_cost = 10, elongation_cost = 0.3, imbalance_cost = 2,
                 proximity_cost = 0.2, division_cost = 2, extra_box_cost = 0.5;
// A smaller surface beside a head, such as two raised arms, stays in its box.
constexpr double min_separated_area_m2 = 0.5;

// Fewer cells within or beside a region are not worth a box.
constexpr int min_region_cell_count = 16;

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

CutPlan CutPlanner::plan_boxes(std::span<const Position> positions, const CutParameters& parameters,
                               const CutPlan& previous) {
  parameters_ = parameters;
  previous_boxes_ = previous.boxes;
  overlaps_.clear();
  const boost::unordered_flat_set<Position> occupied(positions.begin(), positions.end());
  std::vector<Cell> cells;
  int previous_index = 0;
  for (const Position position : positions) {
    Cell cell{};
    VoxelCoordinates corner{};
    for (int axis = 0; axis < 3; ++axis) {
      cell.coordinates[axis] = get_coordinate(position, axis);
      corner[axis] = cell.coordinates[axis] << parameters_.cell_level;
      cell.has_lower_neighbor[axis] =
          occupied.contains(position - slot_offsets[get_slot_bit(axis)]);
    }
    if (!parameters.outer_box.contains_voxel(corner)) continue;
    // Consecutive cells are usually in one box.
    for (std::size_t count = previous_boxes_.size();
         count > 0 && !previous_boxes_[previous_index].box.contains_voxel(corner); --count)
      previous_index = (previous_index + 1) % static_cast<int>(previous_boxes_.size());
    cell.previous_index = previous_index;
    cells.push_back(cell);
  }
  divide_box(cells, parameters.outer_box);
  assign_ids();
  return std::exchange(plan_, {});
}

void CutPlanner::divide_box(std::span<Cell> cells, const VoxelBox& box) {
  std::vector<VoxelCoordinates> heads;
  std::ranges::copy_if(parameters_.heads, std::back_inserter(heads),
                       [&](const VoxelCoordinates& head) { return box.contains_voxel(head); });
  Cut cut = find_region_cut(cells, heads);
  if (cut.axis < 0 && heads.size() == 1) cut = find_head_cut(cells, heads[0]);
  if (cut.axis < 0 && heads.size() != 1 && !cells.empty() &&
      (!heads.empty() || !is_small_enough(cells)))
    cut = find_cheapest_cut(cells, heads);
  plan_.tree.push_back({cut.axis, cut.coordinate});
  if (cut.axis < 0) {
    plan_.boxes.push_back({0, box, static_cast<int>(cells.size()), !heads.empty()});
    overlaps_.push_back(count_by_previous_box(cells));
    return;
  }
  const auto upper_cells = std::ranges::partition(
      cells, [&](const Cell& cell) { return cell.coordinates[cut.axis] < cut.coordinate; });
  VoxelBox lower = box, upper = box;
  lower.max[cut.axis] = upper.min[cut.axis] = cut.coordinate << parameters_.cell_level;
  divide_box(cells.first(cells.size() - upper_cells.size()), lower);
  divide_box(upper_cells, upper);
}

bool CutPlanner::is_small_enough(std::span<const Cell> cells) const {
  double scale = 1;
  if (!previous_boxes_.empty()) {
    const bool was_one_box = std::ranges::max(count_by_previous_box(cells)) > 0.75 * cells.size();
    scale = was_one_box ? 4.0 / 3 : 0.75;
  }
  return cells.size() <= scale * parameters_.max_cell_count;
}

bool CutPlanner::crosses_head(Cut cut, std::span<const VoxelCoordinates> heads) const {
  const double radius = head_radius_m / parameters_.cell_size_m * (1 << parameters_.cell_level);
  return std::ranges::any_of(heads, [&](const VoxelCoordinates& head) {
    return std::abs(head[cut.axis] - (cut.coordinate << parameters_.cell_level)) < radius;
  });
}

// Returns the face of a region that separates the most cells from those within it.
CutPlanner::Cut CutPlanner::find_region_cut(std::span<const Cell> cells,
                                            std::span<const VoxelCoordinates> heads) const {
  Cut best;
  int best_count = min_region_cell_count - 1;
  for (const VoxelBox& region : parameters_.regions) {
    std::array<Cut, 6> faces;
    for (int face = 0; face < std::ssize(faces); ++face)
      faces[face] = {face / 2,
                     (face % 2 == 0 ? region.min : region.max)[face / 2] >> parameters_.cell_level};
    std::array<int, 6> outer_counts{};
    int inner_count = 0;
    for (const Cell& cell : cells) {
      bool is_inside = true;
      for (int face = 0; face < std::ssize(faces); ++face) {
        const bool is_beyond =
            (cell.coordinates[face / 2] < faces[face].coordinate) == (face % 2 == 0);
        outer_counts[face] += is_beyond;
        is_inside &= !is_beyond;
      }
      inner_count += is_inside;
    }
    for (int face = 0; face < std::ssize(faces) && inner_count >= min_region_cell_count; ++face) {
      if (outer_counts[face] <= best_count || crosses_head(faces[face], heads)) continue;
      best = faces[face];
      best_count = outer_counts[face];
    }
  }
  return best;
}

// Returns the face of the head's cube that separates the most cells from it.
CutPlanner::Cut CutPlanner::find_head_cut(std::span<const Cell> cells,
                                          const VoxelCoordinates& head) const {
  Cut best;
  auto best_count =
      static_cast<std::ptrdiff_t>(min_separated_area_m2 / std::pow(parameters_.cell_size_m, 2));
  for (int axis = 0; axis < 3; ++axis) {
    for (const int side : {-1, 1}) {
      const auto coordinate = static_cast<int>(
          std::lround(std::ldexp(head[axis], -parameters_.cell_level) +
                      side * (head_radius_m + head_margin_m) / parameters_.cell_size_m));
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
  const auto count_parts = [&](double count) {
    return std::ceil(count / parameters_.max_cell_count);
  };
  const double part_count = std::max(2.0, count_parts(cells.size()));
  const double part_size = cells.size() / part_count;
  const std::vector<int> previous_counts = count_by_previous_box(cells);
  const std::size_t stride = previous_counts.size();
  const auto [minimums, extents] = measure_cells(cells);
  Cut best;
  double best_cost = HUGE_VAL;
  for (int axis = 0; axis < 3; ++axis) {
    if (axis == 1 && parameters_.has_only_vertical_cuts) continue;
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
                    crossing_counts[plane] / std::sqrt(part_size);
      cost += extra_box_cost *
              (count_parts(lower_count) + count_parts(cells.size() - lower_count) - part_count);
      // Penalizes a very small part, which would otherwise be cheaper than a necessary cut through
      // a body.
      cost += std::max(part_size / std::min(lower_count, cells.size() - lower_count) - 2, 0.0);
      // A cut in the middle of a gap stays clear of moving bodies for longest.
      cost += proximity_cost / (1 + measure_clearance(layer_counts, plane));
      // Dividing a previous box is free if it holds nearly all cells, since it must be divided
      // anyway.
      if (std::ranges::max(previous_counts) < 0.9 * cells.size())
        cost += division_cost * divided_count / part_size;
      if (crosses_head({axis, minimums[axis] + plane}, heads)) cost += head_cut_cost;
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

// The pairs with the largest overlap keep their ids, and the other boxes take the lowest free ones.
void CutPlanner::assign_ids() {
  std::vector<PlannedBox>& boxes = plan_.boxes;
  std::vector<std::array<int, 3>> pairs;  // The overlap, the box and the previous box.
  for (int index = 0; index < std::ssize(boxes); ++index) {
    boxes[index].is_new = true;
    for (int previous = 0; previous < std::ssize(previous_boxes_); ++previous) {
      if (overlaps_[index][previous] > 0)
        pairs.push_back({overlaps_[index][previous], index, previous});
    }
  }
  std::ranges::sort(pairs, std::greater());
  // A frame with a single id has no sliced layers, which saves bytes.
  std::vector<bool> is_used(boxes.size() == 1 ? 1 : boxes.size() + max_unused_id_count);
  for (const auto& [overlap, index, previous] : pairs) {
    const int id = previous_boxes_[previous].id;
    if (!boxes[index].is_new || id >= std::ssize(is_used) || is_used[id]) continue;
    boxes[index].id = id;
    boxes[index].is_new = false;
    is_used[id] = true;
  }
  auto box = boxes.begin();
  int free_id = 0;
  for (SliceTreeNode& node : plan_.tree) {
    if (node.axis != SliceTreeNode::leaf_axis) continue;
    while (box->is_new && is_used[free_id]) ++free_id;
    if (box->is_new) box->id = free_id++;
    node.value = (box++)->id;
  }
}

}  // namespace voxcast::codec
