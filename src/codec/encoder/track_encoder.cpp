#include "codec/encoder/track_encoder.h"

#include "codec/encoder/level_encoder.h"
#include "core/byte_writer.h"

namespace voxcast::codec {

void write_track_marker(std::uint8_t marker, EncodedSlice& slice) {
  for (const Form form : all_forms) {
    if (!slice.get_payload(form).empty()) slice.get_payload(form).push_back(marker);
  }
}

void write_track_header(TrackHeader header, EncodedSlice& slice) {
  for (const Form form : all_forms) {
    Bytes& payload = slice.get_payload(form);
    if (!payload.empty())
      payload.insert(payload.end(), {header.luma_step_code, header.chroma_step_code});
  }
}

void TrackEncoder::assign_colors(NodeTree& tree, int leaf_level, ColorVector* colors,
                                 const CellColors& cells) {
  predictor_.assign_geometry(tree, leaf_level, cells);
  predictor_.get_transform().analyze_colors(leaf_level, colors, targets_);
}

void TrackEncoder::encode_track(TrackHeader header, EncodedSlice& slice) {
  write_track_header(header, slice);
  encode_values(header, nullptr, {}, slice);
}

void TrackEncoder::encode_track(TrackHeader header, const TrackReference& reference,
                                MotionField& motion, EncodedSlice& slice) {
  Bytes motion_stream;
  BitWriter motion_writer(motion_stream);
  code_motion_field(motion_writer, motion);
  motion_writer.finish_stream();
  write_track_header(header, slice);
  slice.delta_payload.push_back(motion.grid->block_level);
  ByteWriter(slice.delta_payload).write_sized_bytes(motion_stream);
  encode_values(header, &reference, motion, slice);
}

void TrackEncoder::encode_values(TrackHeader header, const TrackReference* reference,
                                 const MotionField& motion, EncodedSlice& slice) {
  predictor_.start_track(header);
  if (reference != nullptr) predictor_.assign_reference(*reference, motion);
  encode_levels(reference != nullptr, slice.fast_payload);
  finish_stream(key_encoder_, slice.key_payload);
  if (reference != nullptr) finish_stream(delta_encoder_, slice.delta_payload);
}

void TrackEncoder::encode_levels(bool has_delta_form, Bytes& fast_payload) {
  const Int16x4 mean =
      divide_rounded(targets_.mean - predictor_.get_predicted_mean(), predictor_.get_mean_steps());
  predictor_.reconstruct_mean(mean);
  code_mean(key_encoder_.reserve_values(channel_count), mean);
  if (has_delta_form) code_mean(delta_encoder_.reserve_values(channel_count), mean);
  for (int channel = 0; channel < channel_count && !fast_payload.empty(); ++channel)
    ByteWriter(fast_payload).write<std::int16_t>(mean[channel]);
  const ColorTransform& transform = predictor_.get_transform();
  for (int index = transform.get_top_level(); index > transform.get_leaf_level(); --index) {
    TrackLevel level = predictor_.start_level(index);
    if (level.has_leaf_children && !are_leaves_needed_) level.child_colors = nullptr;
    encode_level(level, {targets_.levels[index].data(), is_error_bounded_, key_encoder_,
                         delta_encoder_, fast_payload});
  }
}

void TrackEncoder::finish_stream(SymbolEncoder& encoder, Bytes& payload) const {
  if (context_counts_ != nullptr) encoder.count_symbols(context_counts_->symbol_counts);
  encoder.finish_stream(get_coefficient_tables(), payload);
}

}  // namespace voxcast::codec
