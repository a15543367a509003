#include "codec/color/track_predictor.h"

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
  level_.quantizer.assign_steps(
      {get_step(header.luma_step_code), get_step(header.chroma_step_code)});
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
  return level_.quantizer.get_steps(std::min(4 * leaf_count_bits + 32, weight_class_count - 1));
}

void TrackPredictor::reconstruct_mean(Int16x4 values) {
  for (int level = transform_.get_top_level(); level <= max_level; ++level)
    (*tree_)[level].colors[0] = base_.mean + values * get_mean_steps();
}

LevelResiduals& TrackPredictor::start_level(int level) {
  level_.start_level(*tree_, transform_, level);
  if (level > cell_level_)
    std::copy_n(base_.levels[level].data(), transform_[level].get_count(), level_.spatial.data());
  if (has_reference_) level_.assign_reference(reference_.levels[level].data());
  return level_;
}

}  // namespace voxcast::codec
