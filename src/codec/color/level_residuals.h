#pragma once

#include "codec/color/coefficient_model.h"
#include "codec/color/color_transform.h"

namespace voxcast::codec {

// Quantizer steps for the color of one leaf, in sixteenths of an 8-bit level.
struct TrackSteps {
  int luma = 0, chroma = 0;
};

// A step code is 12 * log2(step).
inline constexpr int max_step_code = 156;
int get_step(int step_code);

// The quantizer for each weight class.
class Quantizer {
 public:
  void assign_steps(TrackSteps steps);

  // Returns difference in sixteenths of a step. Its magnitude is below 2^13.
  Int16x4 scale_difference(ColorVector difference, SplitWeight weight) const {
    return multiply_high(difference << 2, inverse_steps_[weight.weight_class]);
  }
  // Returns contrast in quarters of a step.
  Int16x4 scale_contrast(ColorVector contrast, SplitWeight weight) const {
    return multiply_high(contrast, inverse_steps_[weight.weight_class]);
  }
  ColorVector get_steps(int weight_class) const { return steps_[weight_class]; }

 private:
  std::array<Int16x4, weight_class_count> steps_, inverse_steps_;
};

// A tile is this many consecutive nodes of a level.
inline constexpr std::uint32_t tile_node_count = 32;

// With 13 fraction bits. A weight above 1 restores the contrast that interpolation takes.
inline constexpr Int16x4 temporal_weights = {0, 5734, 7946, 10650};

inline Int16x4 round_to_steps(Int16x4 sixteenths) { return (sixteenths + 8) >> 4; }

// The coefficients of one level while it is coded. Each is
//   spatial + step * (round_to_steps(temporal) + value).
// The key form has no temporal term and codes the sum in parentheses, so both forms give the same
// colors, and nothing drifts.
struct LevelResiduals {
  // Sets the spatial predictions and activities from the colors of tree[level], and clears values
  // and modes. Call for each level of a track, from the top down.
  void start_level(NodeTree& tree, const ColorTransform& transform, int level);

  // Sets temporal to what reference adds to the spatial predictions.
  void assign_reference(const ColorVector* reference);
  // Weights temporal by the mode of each tile.
  void apply_temporal_modes();

  // Writes the colors of the children, and invalidates spatial.
  void reconstruct_children(ColorVector* child_colors);

  std::span<Int16x4> get_values() { return {values.data(), splits->get_count()}; }
  std::uint32_t get_tile_count() const {
    return (nodes->node_count + tile_node_count - 1) / tile_node_count;
  }
  NodeRange get_tile_nodes(std::uint32_t tile) const {
    return {tile * tile_node_count, std::min((tile + 1) * tile_node_count, nodes->node_count)};
  }

  Quantizer quantizer;
  const TreeLevel* nodes = nullptr;
  const TreeLevel* parents = nullptr;  // Null at the top level.
  const LevelSplits* splits = nullptr;
  bool has_leaf_children = false;
  bool has_temporal = false;

  // By split. temporal is in sixteenths of a step, and values are in steps.
  AlignedBuffer<Int16x4> spatial, temporal, values;
  // By node: the contrast with its neighbors, in quarters of a step; at most 255.
  AlignedBuffer<Int16x4> activities;
  std::vector<std::uint8_t> modes;  // By tile.
};

}  // namespace voxcast::codec
