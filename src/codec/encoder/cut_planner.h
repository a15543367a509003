#pragma once

#include <array>
#include <span>
#include <vector>

#include "codec/bitstream/slice_tree.h"

namespace voxcast::codec {

// A slice or a tile.
struct PlannedBox {
  int id = 0;  // Stays with the surface from frame to frame.
  VoxelBox box;
  int cell_count = 0;
  bool is_head = false;
  bool is_new = false;  // In the previous plan, id was unused or belonged to another surface.
};

struct CutPlan {
  std::vector<PlannedBox> boxes;    // They cover outer_box without overlap.
  std::vector<SliceTreeNode> tree;  // Its leaves are boxes, in the same order.
};

struct CutParameters {
  int cell_level = 4;
  double cell_size_m = 0.064;  // Matters only with heads.
  // Of a box's cells. The previous plan holds up to a third more.
  int max_cell_count = 400;
  bool has_only_vertical_cuts = false;
  VoxelBox outer_box = {};
  std::span<const VoxelCoordinates> heads = {};  // Each gets a box that no cut crosses.
  std::span<const VoxelBox> regions = {};        // Their faces, on cell boundaries, become cuts.
};

// Divides a box with a k-d tree of any shape, whose cuts lie on cell boundaries and avoid surfaces.
// It cuts a stage into tiles, and a tile into slices.
class CutPlanner {
 public:
  // The cuts and the ids follow those of previous, which has the same cell_level or no boxes. The
  // ids are below the number of boxes plus max_unused_id_count.
  CutPlan plan_boxes(std::span<const Position> cells, const CutParameters& parameters,
                     const CutPlan& previous);

  static constexpr int max_unused_id_count = 3;

 private:
  struct Cell {
    VoxelCoordinates coordinates;            // In cells.
    std::array<bool, 3> has_lower_neighbor;  // By axis.
    int previous_index;                      // In the previous plan, or 0 if there is none.
  };
  struct Cut {
    int axis = -1, coordinate = 0;  // In cells. The axis is -1 for no cut.
  };

  void divide_box(std::span<Cell> cells, const VoxelBox& box);
  bool is_small_enough(std::span<const Cell> cells) const;
  bool crosses_head(Cut cut, std::span<const VoxelCoordinates> heads) const;
  Cut find_region_cut(std::span<const Cell> cells, std::span<const VoxelCoordinates> heads) const;
  Cut find_head_cut(std::span<const Cell> cells, const VoxelCoordinates& head) const;
  Cut find_cheapest_cut(std::span<const Cell> cells, std::span<const VoxelCoordinates> heads) const;
  std::vector<int> count_by_previous_box(std::span<const Cell> cells) const;
  void assign_ids();

  // Valid within plan_boxes().
  CutParameters parameters_;
  std::span<const PlannedBox> previous_boxes_;
  CutPlan plan_;
  std::vector<std::vector<int>> overlaps_;  // Cell counts, by box and then by previous box.
};

}  // namespace voxcast::codec
