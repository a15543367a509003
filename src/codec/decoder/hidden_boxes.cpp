#include "codec/decoder/hidden_boxes.h"

#include <algorithm>
#include <cmath>

namespace voxcast::codec {

void HiddenBoxes::add_tile(const FrameHeader& tile, const VoxelGrid& grid) {
  VoxelBox& box = boxes_.emplace_back(get_tile_box(tile.tile));
  if (tile.grid == grid) return;
  for (const int axis : {0, 2}) {
    for (int* plane : {&box.min[axis], &box.max[axis]}) {
      if (std::abs(*plane) == VoxelBox::unbounded) continue;
      // A voxel's coordinate is that of its center.
      const double position = tile.grid.origin[axis] + tile.grid.voxel_size * (*plane - 0.5);
      const double coordinate = (position - grid.origin[axis]) / grid.voxel_size + 1;
      *plane = static_cast<int>(std::clamp<double>(coordinate, 0, max_grid_extent));
    }
  }
}

bool HiddenBoxes::overlaps_box(const VoxelBox& box) const {
  return std::ranges::any_of(boxes_, [&](const VoxelBox& hidden) {
    return std::max(box.min[0], hidden.min[0]) < std::min(box.max[0], hidden.max[0]) &&
           std::max(box.min[2], hidden.min[2]) < std::min(box.max[2], hidden.max[2]);
  });
}

bool HiddenBoxes::hides_node(Position node, int level, std::size_t& likely_index) const {
  const int offset = 1 << level >> 1;
  const VoxelCoordinates center = {(get_coordinate(node, 0) << level) + offset, 0,
                                   (get_coordinate(node, 2) << level) + offset};
  if (likely_index < boxes_.size() && boxes_[likely_index].contains_voxel(center)) return true;
  likely_index = std::ranges::find_if(
                     boxes_, [&](const VoxelBox& box) { return box.contains_voxel(center); }) -
                 boxes_.begin();
  return likely_index < boxes_.size();
}

std::uint32_t HiddenBoxes::count_visible_nodes(const TreeLevel& nodes, int level) const {
  std::size_t likely_index = 0;
  std::uint32_t count = 0;
  for (const Position node : nodes.get_positions()) count += !hides_node(node, level, likely_index);
  return count;
}

void HiddenBoxes::remove_nodes(TreeLevel& nodes, int level) const {
  std::size_t likely_index = 0;
  std::uint32_t count = 0;
  for (std::uint32_t node = 0; node < nodes.node_count; ++node) {
    if (hides_node(nodes.positions[node], level, likely_index)) continue;
    nodes.positions[count] = nodes.positions[node];
    nodes.colors[count++] = nodes.colors[node];
  }
  nodes.node_count = count;
}

}  // namespace voxcast::codec
