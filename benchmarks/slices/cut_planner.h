#pragma once

#include <span>
#include <vector>

#include "codec/octree/slice_partition.h"

namespace voxcast {

using VoxelCoordinates = std::array<int, 3>;

bool contains_voxel(const codec::VoxelBox& box, const VoxelCoordinates& voxel);
// Enlarges box by margin voxels on every side.
codec::VoxelBox enlarge_box(codec::VoxelBox box, int margin);

// A slice or a tile.
struct PlannedBox {
  int id = 0;  // Stays with the surface from frame to frame.
  codec::VoxelBox box;
  int cell_count = 0;
  bool is_head = false;
};

struct CutPlannerOptions {
  int cell_level = 4;
  double cell_size_m = 0.064;
  // Of a box's cells. The previous plan holds up to a third more.
  int max_cell_count = 400;
  bool has_only_vertical_cuts = false;
  // The costs of cutting a surface, and of dividing the cells of a previous box, against that of
  // unequal boxes.
  double surface_weight = 1, stability_weight = 2;
};

// Divides a box with a k-d tree of any shape, whose cuts lie on cell boundaries and avoid surfaces.
// It cuts a stage into tiles, and a tile into slices.
class CutPlanner {
 public:
  explicit CutPlanner(CutPlannerOptions options) : options_(options) {}

  // The result covers outer_box without overlap. Each of heads gets a box that no cut crosses.
  const std::vector<PlannedBox>& plan_boxes(std::span<const codec::Position> cells,
                                            std::span<const VoxelCoordinates> heads,
                                            const codec::VoxelBox& outer_box = {});

 private:
  struct Cell {
    VoxelCoordinates coordinates;            // In cells.
    std::array<bool, 3> has_lower_neighbor;  // By axis.
    int previous_index;                      // In the previous plan, or 0 if there is none.
  };
  struct Cut {
    int axis = -1, coordinate = 0;  // In cells. The axis is -1 for no cut.
  };

  void divide_box(std::span<Cell> cells, const codec::VoxelBox& box);
  bool is_small_enough(std::span<const Cell> cells) const;
  Cut find_head_cut(std::span<const Cell> cells, const VoxelCoordinates& head) const;
  Cut find_cheapest_cut(std::span<const Cell> cells, std::span<const VoxelCoordinates> heads) const;
  std::vector<int> count_by_previous_box(std::span<const Cell> cells) const;
  void assign_ids();

  CutPlannerOptions options_;
  std::span<const VoxelCoordinates> heads_;
  std::vector<PlannedBox> boxes_, previous_boxes_;
  std::vector<std::vector<int>> overlaps_;  // Cell counts, by box and then by previous box.
};

}  // namespace voxcast
