#include "codec/motion/motion_field.h"

namespace voxcast::codec {

void MotionGrid::assign_blocks(const NodeTree& tree, int level) {
  block_level = level;
  const std::span<const Position> blocks = tree[level].get_positions();
  vertices.clear();
  for (const Position block : blocks) {
    for (const Position offset : slot_offsets) vertices.push_back(block + offset);
  }
  std::ranges::sort(vertices);
  vertices.erase(std::unique(vertices.begin(), vertices.end()), vertices.end());
  lower_vertices.resize(vertices.size());
  for (std::uint32_t vertex = 0; vertex < vertices.size(); ++vertex)
    lower_vertices[vertex].fill(vertex);
  corners.resize(blocks.size());
  for (std::size_t block = 0; block < blocks.size(); ++block) {
    for (int slot = 0; slot < slot_count; ++slot) {
      const std::uint32_t vertex = corners[block][slot] =
          std::ranges::lower_bound(vertices, blocks[block] + slot_offsets[slot]) - vertices.begin();
      for (int axis = 0; axis < 3; ++axis) {
        if ((slot & get_slot_bit(axis)) != 0)
          lower_vertices[vertex][axis] = corners[block][slot ^ get_slot_bit(axis)];
      }
    }
  }
}

Int16x4 MotionField::predict_vector(std::uint32_t vertex) const {
  Int16x4 sum{};
  int count = 0;
  for (const std::uint32_t lower : grid->lower_vertices[vertex]) {
    if (lower == vertex) continue;
    sum += vectors[lower];
    ++count;
  }
  if (count == 0) return vertex == 0 ? sum : vectors[vertex - 1];
  return multiply_fraction(sum, broadcast_lane(32767 / count));
}

}  // namespace voxcast::codec
