#include "codec/encoder/slice_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace voxcast::codec {
namespace {

constexpr std::size_t max_head_count = 24;
constexpr std::size_t max_planned_count = max_box_count - CutPlanner::max_unused_id_count;

// Returns the cells whose centers bounds holds.
VoxelBox round_to_cells(const Bounds& bounds, const VoxelGrid& grid, int cell_level) {
  const auto round_plane = [&](float value, int axis) {
    const double voxels = (value - grid.origin[axis]) / grid.voxel_size + 0.5;
    const double cells = std::ldexp(std::clamp<double>(voxels, 0, max_grid_extent), -cell_level);
    return static_cast<int>(std::lround(cells)) << cell_level;
  };
  VoxelBox box;
  for (int axis = 0; axis < 3; ++axis) {
    box.min[axis] = round_plane(bounds.min[axis], axis);
    box.max[axis] = round_plane(bounds.max[axis], axis);
  }
  return box;
}

}  // namespace

const SlicePlan& SlicePlanner::start_frame(const FrameState& frame) {
  if (frame.header.grid != grid_ || frame.header.cell_level != cell_level_) cuts_ = {};
  grid_ = frame.header.grid;
  cell_level_ = frame.header.cell_level;
  const VoxelBox outer_box = get_tile_box(frame.header.tile);
  are_cuts_current_ = std::exchange(outer_box_, outer_box) != outer_box || cuts_.boxes.empty() ||
                      !adopt_cuts(frame);
  if (are_cuts_current_) {
    plan_cuts(frame);
    adopt_cuts(frame);
  }
  for (PlannedBox& box : cuts_.boxes) box.is_new = false;
  return plan_;
}

void SlicePlanner::plan_next_frame(const FrameState& frame) {
  if (!are_cuts_current_) plan_cuts(frame);
}

bool SlicePlanner::adopt_cuts(const FrameState& frame) {
  plan_ = {.tree = cuts_.tree};
  plan_.boxes.boxes[0] = empty_box;
  if (frame.header.tile) plan_.boxes.count = min_tile_box_count;
  for (const PlannedBox& box : cuts_.boxes) {
    plan_.boxes.boxes[box.id] = box.box;
    plan_.boxes.count = std::max(plan_.boxes.count, box.id + 1);
  }
  std::array<std::uint32_t, max_box_count> counts{};
  plan_.boxes.count_nodes(frame.get_cells(), cell_level_, [](std::uint32_t) { return 1; }, counts);
  bool is_suitable = true;
  for (const PlannedBox& box : cuts_.boxes) {
    plan_.slices[box.id] = {counts[box.id], box.is_head, box.is_new};
    // The plan is unsuitable if a slice has grown to twice its planned cells, as after a scene cut.
    constexpr std::uint32_t tolerated_count = 64;
    is_suitable &= counts[box.id] <= 2 * box.cell_count + tolerated_count;
  }
  return is_suitable;
}

void SlicePlanner::plan_cuts(const FrameState& frame) {
  const std::span<const Position> cells = frame.get_cells();
  std::vector<VoxelBox> regions;
  for (const PriorityBox& box : options_.priority_boxes)
    regions.push_back(round_to_cells(box.bounds, grid_, cell_level_));
  const std::span<const VoxelCoordinates> heads = find_heads(frame);
  // The limit on slices does not bound those of all tiles together, and each costs bytes at every
  // rung. So a tile's slices have the area that they have with 4 mm voxels.
  const int counted_level = frame.header.tile && frame.ladder.is_live ? cell_level_ - 4 : 0;
  const double ideal_count =
      1.0 * frame.source->levels[counted_level].node_count / options_.voxels_per_slice;
  // The 0.4 compensates for CutPlanner, which rounds the count up. A head counts as half a slice
  // toward ideal_count, but as 1.25 toward the limit.
  const auto head_count = static_cast<double>(heads.size());
  const double body_count =
      std::clamp(ideal_count - 0.4 - head_count / 2, 1.0, 44 - 1.25 * head_count);
  CutParameters parameters{.cell_level = cell_level_,
                           .cell_size_m = std::ldexp(grid_.voxel_size, cell_level_),
                           .max_cell_count = static_cast<int>(cells.size() / body_count) + 1,
                           .outer_box = outer_box_,
                           .heads = heads,
                           .regions = regions};
  CutPlan cuts = cut_planner_.plan_boxes(cells, parameters, cuts_);
  // Each attempt has larger boxes, and then fewer heads and regions, so the last has one box.
  while (cuts.boxes.size() > max_planned_count) {
    if (parameters.max_cell_count > std::ssize(cells) / 16) {
      parameters.heads = parameters.heads.first(parameters.heads.size() * 3 / 4);
      parameters.regions = parameters.regions.first(parameters.regions.size() * 3 / 4);
    }
    parameters.max_cell_count += parameters.max_cell_count / 3 + 1;
    cuts = cut_planner_.plan_boxes(cells, parameters, cuts_);
  }
  cuts_ = std::move(cuts);
}

// Only a live stage is known to be in meters and upright, and only its viewers choose slices.
std::span<const VoxelCoordinates> SlicePlanner::find_heads(const FrameState& frame) {
  const int level =
      std::min(std::ilogb(1.001 * HeadFinder::node_size_m / grid_.voxel_size), cell_level_);
  if (!frame.ladder.is_live || level < 0) return {};
  nodes_.clear();
  for (std::uint32_t cell = 0; const Position position : frame.get_cells()) {
    frame.source->visit_descendants(cell_level_, cell++, position, level,
                                    [&](std::uint32_t, Position node) { nodes_.push_back(node); });
  }
  const std::span heads = head_finder_.find_heads(nodes_, level, grid_.voxel_size);
  return heads.first(std::min(heads.size(), max_head_count));
}

}  // namespace voxcast::codec
