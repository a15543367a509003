#include "codec/color/level_residuals.h"

#include "codec/color/color_prediction.h"

namespace voxcast::codec {
namespace {

// These keep the inverse of a step, and every reconstructed coefficient, within their ranges.
constexpr int min_split_step = 9, max_split_step = 4096;

}  // namespace

int get_step(int step_code) {
  constexpr int semitones[] = {1024, 1085, 1149, 1218, 1290, 1367,
                               1448, 1534, 1625, 1722, 1825, 1933};
  return semitones[step_code % 12] << step_code / 12 >> 10;
}

void Quantizer::assign_steps(TrackSteps steps) {
  // A split between two leaves has the step of a leaf times sqrt(2).
  constexpr int factors[] = {1448, 1328, 1218, 1117, 1024, 939, 861, 790};
  for (int index = 0; index < weight_class_count; ++index) {
    const auto scale_step = [&](int step) {
      return std::clamp(step * factors[index % 8] >> (10 + index / 8), min_split_step,
                        max_split_step);
    };
    const int luma = scale_step(steps.luma), chroma = scale_step(steps.chroma);
    steps_[index] = make_int16x4(luma, chroma, chroma);
    inverse_steps_[index] = make_int16x4((1 << 18) / luma, (1 << 18) / chroma, (1 << 18) / chroma);
  }
}

void LevelResiduals::start_level(NodeTree& tree, const ColorTransform& transform, int level) {
  tree.link_neighbors(level);
  nodes = &tree[level];
  parents = level == transform.get_top_level() ? nullptr : &tree[level + 1];
  splits = &transform[level];
  has_leaf_children = level == transform.get_leaf_level() + 1;
  has_temporal = false;
  spatial.reserve(splits->get_count());
  values.reserve(splits->get_count());
  activities.reserve(nodes->node_count);
  std::fill_n(values.data(), splits->get_count(), Int16x4{});
  modes.assign(get_tile_count(), 0);

  Int16x4* contrasts = activities.data();
  predict_coefficients(*nodes, spatial.data(), contrasts);
  const std::uint32_t* first_children = nodes->children.first_children.data();
  const SplitWeight* weights = splits->get_weights();
  for (std::uint32_t node = 0, end = nodes->node_count; node < end; ++node) {
    // A node without a split has no weight of its own, and gets the activity 0.
    const int max_activity = 255 * (first_children[node + 1] - first_children[node] > 1);
    contrasts[node] =
        clamp_lanes(quantizer.scale_contrast(contrasts[node], weights[first_children[node] - node]),
                    0, max_activity);
  }
}

void LevelResiduals::assign_reference(const ColorVector* reference) {
  has_temporal = true;
  temporal.reserve(splits->get_count());
  const SplitWeight* weights = splits->get_weights();
  const ColorVector* predictions = spatial.data();
  Int16x4* output = temporal.data();
  for (std::size_t split = 0, end = splits->get_count(); split < end; ++split) {
    output[split] = clamp_lanes(
        quantizer.scale_difference(reference[split] - predictions[split], weights[split]), -4095,
        4095);
  }
}

void LevelResiduals::apply_temporal_modes() {
  for (std::uint32_t tile = 0; tile < modes.size(); ++tile) {
    const NodeRange range = get_split_range(*nodes, get_tile_nodes(tile));
    const Int16x4 weight = broadcast_lane(temporal_weights[modes[tile]]);
    for (Int16x4& lanes : std::span(&temporal[range.begin], range.size()))
      lanes = multiply_high(lanes << 3, weight);
  }
}

void LevelResiduals::reconstruct_children(ColorVector* child_colors) {
  const SplitWeight* weights = splits->get_weights();
  ColorVector* coefficients = spatial.data();
  const Int16x4* residuals = values.data();
  const Int16x4* references = has_temporal ? temporal.data() : nullptr;
  for (std::size_t split = 0, end = splits->get_count(); split < end; ++split) {
    const Int16x4 steps = references != nullptr
                              ? residuals[split] + round_to_steps(references[split])
                              : residuals[split];
    coefficients[split] += steps * quantizer.get_steps(weights[split].weight_class);
  }
  splits->synthesize_colors(*nodes, coefficients, child_colors);
}

}  // namespace voxcast::codec
