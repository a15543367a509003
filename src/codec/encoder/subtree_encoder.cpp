#include "codec/encoder/subtree_encoder.h"

#include <numeric>

#include "codec/bitstream/motion_runs.h"
#include "codec/color/color_correction.h"
#include "codec/color/color_quantizer.h"
#include "codec/color/color_transform.h"

namespace voxcast::codec {

void SubtreeEncoder::start_trunk(const FrameContext& frame, Subtree& trunk) {
  frame_ = &frame;
  subtree_ = &trunk;
  const FrameHeader& header = frame.header;
  builder_.start_at_root(trunk, header.root_level, header.root_position, header.root_color);
  source_indices_.reserve(1);
  source_indices_[0] = 0;
  key_size_ = smaller_form_size_ = 0;
  motion_.clear();
  occupancy_model_.model_index = AdaptiveOccupancyModel::no_model;
}

void SubtreeEncoder::partition_trunk(SlicePartition& partition) {
  while (subtree_->cursor.level > slice_top_level) descend();
  partition.compute(subtree_->get_level(), frame_->header.tree_slice_count);
}

void SubtreeEncoder::start_slice(const SubtreeEncoder& trunk_encoder,
                                 const SlicePartition& partition, int slice_index, Subtree& slice) {
  frame_ = trunk_encoder.frame_;
  subtree_ = &slice;
  partition.start_slice(slice_index, trunk_encoder.subtree_->get_level(),
                        trunk_encoder.builder_.get_neighbors(), slice, builder_);
  source_indices_.reserve(slice.get_level().node_count);
  std::uint32_t* indices = source_indices_.data();
  for (const Block& block : partition.get_blocks(slice_index)) {
    indices =
        std::copy_n(&trunk_encoder.source_indices_[block.nodes.begin], block.nodes.size(), indices);
  }
  motion_.clear();
  parent_motion_ = trunk_encoder.parent_motion_;
  has_delta_forms_ = trunk_encoder.expects_delta_saving();
  key_size_ = smaller_form_size_ = 0;
  occupancy_model_.model_index = AdaptiveOccupancyModel::no_model;
}

void SubtreeEncoder::encode_unit(int layer_index, LayerEnd end, const ReferenceView& reference,
                                 EncodedSlice& output) {
  if (layer_index > first_sliced_layer && end.level < subtree_->cursor.level) {
    has_delta_forms_ = expects_delta_saving();
  }
  reference_ = has_delta_forms_ ? reference : ReferenceView();
  reference_slices_ = 0;
  key_writer_.reset();
  delta_writer_.reset();
  const Cursor& cursor = subtree_->cursor;
  while (subtree_->get_point_count() > 0 && cursor.level >= end.level) {
    bool has_color_correction = false;
    if (subtree_->is_level_refined()) {
      if (cursor.level == end.level) break;
      has_color_correction = cursor.level == cell_level + 1 &&
                             frame_->header.base_coarseness > max_uncorrected_coarseness;
      if (has_color_correction) encode_correction(frame_->header.get_correction_steps());
      descend();
    }
    const std::uint32_t end_node = end.count_nodes(cursor.level, subtree_->get_level().node_count);
    if (end_node <= cursor.refined_count) break;
    encode_segment({cursor.refined_count, end_node}, has_color_correction);
  }
  subtree_->layer_ends[layer_index] = cursor;

  output.point_count = subtree_->get_point_count();
  key_writer_.write_body(output.key_payload);
  const bool has_delta = reference_.index != nullptr && reference_slices_ != 0;
  if (has_delta) delta_writer_.write_body(output.delta_payload);
  if (has_delta && output.delta_payload.size() < output.key_payload.size()) {
    output.reference_slices = reference_slices_;
  } else {
    output.delta_payload = Bytes();
  }
  if (layer_index == 0) return;
  key_size_ += output.key_payload.size();
  smaller_form_size_ +=
      (output.delta_payload.empty() ? output.key_payload : output.delta_payload).size();
}

bool SubtreeEncoder::expects_delta_saving() const {
  // A level saves about half as large a share as the levels above it.
  return key_size_ - smaller_form_size_ >= 2 * frame_->min_delta_saving * key_size_;
}

void SubtreeEncoder::start_level() {
  const SourceLevel& source = frame_->source->levels[subtree_->cursor.level];
  const std::uint32_t node_count = subtree_->get_level().node_count;
  const std::span indices(source_indices_.data(), node_count);
  occupancy_.reserve(node_count);
  first_children_.reserve(node_count);
  const auto gather = [&](const auto* values, auto* output) {
    for (const std::uint32_t index : indices) *output++ = values[index];
  };
  gather(source.occupancy.data(), occupancy_.data());
  gather(source.first_children.data(), first_children_.data());
  occupancy_[node_count] = 0;
  source_nodes_ = {occupancy_.data(), first_children_.data(),
                   frame_->source->levels[subtree_->cursor.level - 1].colors.data()};
  if (node_count < tile_size && subtree_->cursor.level < subtree_->top_level) return;
  occupancy_model_.select_model(
      choose_occupancy_model(occupancy_.data(), builder_.get_neighbors(), node_count));
}

void SubtreeEncoder::descend() {
  source_indices_.reserve(subtree_->cursor.child_count);
  std::uint32_t* indices = source_indices_.data();
  for (std::size_t node = 0, count = subtree_->get_level().node_count; node < count; ++node) {
    std::iota(indices, indices + slot_count, first_children_[node]);
    indices += bit_counts[occupancy_[node]];
  }
  parent_motion_.swap(motion_);
  motion_.clear();
  builder_.descend(*subtree_);
}

MotionVector SubtreeEncoder::get_inherited_vector(const Block& block) const {
  const MortonCode code = to_morton_code(block.position) / slot_count;
  const auto parent = std::ranges::lower_bound(parent_motion_, code, {}, &SearchedBlock::code);
  MotionVector vector{};
  if (parent == parent_motion_.end() || parent->code != code) return vector;
  for (int axis = 0; axis < 3; ++axis) {
    vector[axis] = 2 * parent->motion.vector[axis] + parent->motion.color_offset[axis] / 2;
  }
  return vector;
}

void SubtreeEncoder::encode_correction(ColorSteps steps) {
  run_values_.resize(std::size_t{subtree_->cursor.child_count} * channel_count);
  std::int16_t* difference = run_values_.data();
  for_each_child_color(subtree_->get_level(), [&](std::uint32_t node, int slot,
                                                  PackedColor& color) {
    quantize_color_difference(color, source_nodes_.get_child_color(node, slot), steps, difference);
    color = add_color_difference(color, difference, steps);
    difference += channel_count;
  });
  key_writer_.add_run(run_values_);
  delta_writer_.add_run(run_values_);
}

void SubtreeEncoder::encode_segment(NodeRange nodes, bool has_color_correction) {
  Level& level = subtree_->get_level();
  const Neighbors& neighbors = builder_.get_neighbors();
  if (nodes.begin == 0) start_level();
  if (reference_.index != nullptr) encode_motion(nodes);
  write_occupancy(
      {level, neighbors, nodes, occupancy_model_, reference_.index ? &prediction_ : nullptr},
      occupancy_.data(), key_writer_.get_occupancy_writer(), delta_writer_.get_occupancy_writer());
  subtree_->advance(nodes);

  const ColorSteps steps = frame_->header.get_color_steps(subtree_->cursor.level);
  for (std::uint32_t begin = nodes.begin; begin < nodes.end; begin += batch_size) {
    encode_color_batch({begin, std::min(begin + batch_size, nodes.end)}, steps);
  }
  const SegmentHeader header{nodes.size(), occupancy_model_.model_index, has_color_correction};
  key_writer_.finish_segment(header);
  if (reference_.index != nullptr) delta_writer_.finish_segment(header);
}

void SubtreeEncoder::encode_motion(NodeRange nodes) {
  Level& level = subtree_->get_level();
  window_.reset(reference_, subtree_->cursor.level);
  prediction_.reset(level.node_count);
  find_blocks(level, nodes, blocks_);
  const int level_index = subtree_->cursor.level;
  MotionRuns runs(blocks_.size(), level_index, run_values_);
  // Fine levels start from their parents' vectors, which are at most one child edge off.
  const int initial_step = level_index > 2 ? 2 : 1;
  BlockMotion previous;
  for (std::size_t index = 0; index < blocks_.size(); ++index) {
    const Block& block = blocks_[index];
    BlockMatcher matcher(block, level, source_nodes_, window_);
    const MotionVector candidates[] = {previous.vector, get_inherited_vector(block), {}};
    BlockMotion motion{matcher.search_vector(candidates, initial_step)};
    if (level_index >= min_color_offset_level)
      motion.color_offset = matcher.search_color_offset(motion.vector);
    motion_.push_back({to_morton_code(block.position), motion});
    reference_slices_ |=
        predict_and_classify(block, occupancy_.data(), motion, window_, level, prediction_);
    if (motion.match_class == 0) motion = {previous.vector};
    runs.set_motion(index, motion, previous);
    previous = motion;
  }
  for (const auto run : runs.get_runs()) delta_writer_.add_run(run);
  if (reference_slices_ == 0) reference_.index = nullptr;
}

void SubtreeEncoder::encode_color_batch(NodeRange nodes, ColorSteps steps) {
  Level& level = subtree_->get_level();
  prepare_color_batch(level, builder_.get_neighbors(), nodes, steps, batch_);
  // An empty slot gets another child's color, which has no weight in the transform.
  for (std::uint32_t node = nodes.begin; node < nodes.end; ++node) {
    PackedColor* slots = &source_colors_[get_child_color_index(node - nodes.begin)];
    std::array<PackedColor, slot_count> colors;
    for (int slot = 0; slot < slot_count; ++slot)
      colors[slot] = source_nodes_.get_child_color(node, slot);
    for (int slot = 0; slot < slot_count; ++slot) slots[slot * tile_size] = colors[slot];
  }
  analyze_colors(batch_, source_colors_.data(), errors_);

  PackedColor* child_colors = &level.child_colors[get_child_color_index(nodes.begin)];
  if (reference_.index == nullptr) {
    quantize_colors(batch_, errors_, coefficients_);
    key_writer_.add_color_batch(batch_, coefficients_);
  } else {
    mark_static_nodes(&prediction_.nodes[nodes.begin], batch_);
    analyze_colors(batch_, child_colors, reference_errors_);
    const TemporalModes modes = quantize_color_residuals(
        batch_, errors_, reference_errors_, residuals_, delta_writer_.get_temporal_mode());
    add_temporal_prediction(batch_, reference_errors_, modes, residuals_, coefficients_);
    key_writer_.add_color_batch(batch_, coefficients_);
    attenuate_activities(modes, batch_);
    delta_writer_.add_temporal_modes(modes, batch_);
    delta_writer_.add_color_batch(batch_, residuals_);
  }
  reconstruct_colors(batch_, coefficients_, &level.occupancy[nodes.begin], child_colors);
}

}  // namespace voxcast::codec
