#pragma once

#include "codec/geometry/upsampler.h"
#include "codec/octree/node_tree.h"
#include "codec/octree/voxel_box.h"

namespace voxcast::codec {

// The colors of the base layer's cells that lie in a region; none while coding the base layer.
struct CellColors {
  int level = max_level;
  std::vector<ColorVector> colors;
};

// The trunk, which is all of a frame down to the level where slices start, or one slice. A slice
// cannot depend on other slices, so it predicts the nodes around its box; without them, the
// upsampler would see an edge of the surface there and open a seam.
class Region {
 public:
  // positions is empty for an empty frame.
  void start_trunk(int level, std::span<const Position> positions);
  void set_upsampler_model(int model_index) { upsampler_model_index_ = model_index; }
  int get_upsampler_model() const { return upsampler_model_index_; }
  // Takes the cells of trunk that lie in box, with their descendants down to trunk's exact level.
  void start_slice(const Region& trunk, const VoxelBox& box);

  NodeTree& get_tree() { return tree_; }
  const NodeTree& get_tree() const { return tree_; }
  // The lowest level that is not predicted.
  int get_exact_level() const { return exact_level_; }
  // Of a slice: the indices of its cells in the trunk.
  std::span<const NodeRange> get_cell_ranges() const { return cell_ranges_; }

  // The input of the occupancy coder and of the upsampler.
  LevelNodes get_level_nodes(int level);
  // Adds an exact level. The caller has set the occupancy and called NodeTree::count_children.
  void add_exact_level() { tree_.add_children(exact_level_--); }
  // Predicts the occupancy of level and returns the child count, for NodeTree::add_children.
  std::uint32_t predict_children(int level, const Executor& executor = {});

  // Interpolates the colors of the levels from source_level - 1 down to level.
  void interpolate_colors(int source_level, int level, const Executor& executor = {});
  // Call once the trunk's geometry reaches cell_level, while base_level has the base layer's
  // colors.
  void store_cell_colors(int base_level, int cell_level);
  const CellColors& get_cell_colors() const { return cells_; }

 private:
  void predict_surroundings();

  NodeTree tree_;
  int exact_level_ = 0;
  CellColors cells_;
  std::vector<Upsampler> upsamplers_{1};  // By worker.
  int upsampler_model_index_ = 0;

  VoxelBox box_;
  std::vector<NodeRange> cell_ranges_;
  int surroundings_level_ = 0;  // The lowest that has been computed.
  // By level: the nodes outside box_, but near it.
  std::array<std::vector<Position>, max_level + 1> surroundings_;
  std::vector<Position> positions_, context_;
  std::vector<std::uint8_t> occupancy_;
};

}  // namespace voxcast::codec
