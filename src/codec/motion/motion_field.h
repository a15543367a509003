#pragma once

#include <optional>
#include <vector>

#include "codec/entropy/adaptive_coder.h"
#include "codec/octree/node_tree.h"

namespace voxcast::codec {

// The corners of the blocks, which are the nodes of one level.
struct MotionGrid {
  void assign_blocks(const NodeTree& tree, int level);

  int block_level = 0;
  std::vector<Position> vertices;                              // In increasing order.
  std::vector<std::array<std::uint32_t, slot_count>> corners;  // By block: indices of vertices.
  // By vertex and axis: the index of the adjacent vertex with the smaller coordinate, or its own.
  std::vector<std::array<std::uint32_t, 3>> lower_vertices;
};

// Where each point of a region was in the reference frame, interpolated trilinearly between the
// vertices. A smooth field leaves no block edges in the prediction.
struct MotionField {
  // Returns the prediction of a vector from those of earlier vertices.
  Int16x4 predict_vector(std::uint32_t vertex) const;

  const MotionGrid* grid = nullptr;
  std::vector<Int16x4> vectors;  // By vertex, in quarters of a leaf's edge.
  // If set, only these parents of the reference's leaves count.
  std::optional<NodeRange> reference_parents = {};
};

// The limit of each component, which keeps the interpolation within 16 bits.
inline constexpr int max_motion_component = 255;

// Whether blocks of block_level can move leaves of leaf_level. A block holds several parents of
// leaves, whose centers within it are fractions of 15 bits.
constexpr bool is_valid_block_level(int block_level, int leaf_level) {
  return block_level >= leaf_level + 2 && block_level <= leaf_level + 15;
}

// A reader resizes the vectors.
void code_motion_field(auto& coder, MotionField& field) {
  field.vectors.resize(field.grid->vertices.size());
  std::array<Probability, 2> is_changed = {even_probability, even_probability};
  std::array<IntegerModel, 2> models;
  bool has_changed = false;
  for (std::uint32_t vertex = 0; vertex < field.vectors.size(); ++vertex) {
    const Int16x4 prediction = field.predict_vector(vertex);
    const Int16x4 expected = field.vectors[vertex] - prediction;
    has_changed = coder.code_bit(is_changed[has_changed], to_bits(expected) != 0);
    Int16x4 residual{};
    for (int axis = 0; axis < 3 && has_changed; ++axis) {
      const bool is_large = std::abs(residual[0]) + std::abs(residual[1]) > 2;
      residual[axis] = models[is_large].code_signed(coder, expected[axis]);
    }
    field.vectors[vertex] =
        clamp_lanes(prediction + residual, -max_motion_component, max_motion_component);
  }
}

}  // namespace voxcast::codec
