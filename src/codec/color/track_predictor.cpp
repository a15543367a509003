#include "codec/color/track_predictor.h"

#include <algorithm>
#include <bit>

namespace voxcast::codec {

void TrackPredictor::assign_geometry(NodeTree& tree, int leaf_level, const CellColors& cells) {
  tree_ = &tree;
  cell_level_ = cells.level;
  transform_.assign_tree(tree, leaf_level);
  base_.mean = make_int16x4(2048, 2048, 2048);
  if (cells.colors.empty()) return;
  colors_.reserve(cells.colors.size());
  std::ranges::copy(cells.colors, colors_.data());
  transform_.analyze_colors(cells.level, colors_.data(), base_);
}

void TrackPredictor::start_track(TrackHeader header) {
  header_ = header;
  has_reference_ = false;
}

void TrackPredictor::assign_reference(const TrackReference& reference, const MotionField& motion) {
  const int leaf_level = transform_.get_leaf_level();
  colors_.reserve((*tree_)[leaf_level].node_count);
  compensator_.predict_colors(*tree_, reference, motion, colors_.data());
  transform_.analyze_colors(leaf_level, colors_.data(), reference_);
  has_reference_ = true;
}

ColorVector TrackPredictor::get_mean_steps() const {
  const int leaf_count_bits = std::bit_width((*tree_)[transform_.get_leaf_level()].node_count);
  const int log_weight = 4 * leaf_count_bits + 32;
  const int chroma_step = get_split_step(header_.chroma_step_code, log_weight);
  return make_int16x4(get_split_step(header_.luma_step_code, log_weight), chroma_step, chroma_step);
}

void TrackPredictor::reconstruct_mean(Int16x4 values) {
  for (int level = transform_.get_top_level(); level <= max_level; ++level)
    (*tree_)[level].colors[0] = base_.mean + values * get_mean_steps();
}

TrackLevel TrackPredictor::start_level(int level) {
  tree_->link_neighbors(level);
  const LevelShape& shape = transform_[level];
  const LevelSteps chroma_steps(header_.chroma_step_code, shape.min_log_weight);
  return {.shape = shape,
          .steps = {LevelSteps(header_.luma_step_code, shape.min_log_weight), chroma_steps,
                    chroma_steps},
          .base = level > cell_level_ ? base_.levels[level].data() : nullptr,
          .reference = has_reference_ ? reference_.levels[level].data() : nullptr,
          .has_leaf_children = level == transform_.get_leaf_level() + 1,
          .child_colors = (*tree_)[level - 1].colors.data()};
}

}  // namespace voxcast::codec
