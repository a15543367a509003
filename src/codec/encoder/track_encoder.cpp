#include "codec/encoder/track_encoder.h"

#include "codec/encoder/level_encoder.h"
#include "core/byte_writer.h"

namespace voxcast::codec {
namespace {

void write_track_header(TrackHeader header, bool is_independent, EncodedSlice& slice) {
  for (const Form form : all_forms) {
    Bytes& payload = slice.get_payload(form);
    if (payload.empty()) continue;
    if (is_independent) payload.push_back(independent_track_marker);
    payload.insert(payload.end(), {header.luma_step_code, header.chroma_step_code});
  }
}

}  // namespace

void TrackEncoder::assign_colors(Region& region, int leaf_level, ColorVector* colors,
                                 bool is_independent) {
  is_independent_ = is_independent;
  predictor_.assign_geometry(region.get_tree(), leaf_level,
                             is_independent ? no_cell_colors : region.get_cell_colors());
  predictor_.get_transform().analyze_colors(leaf_level, colors, targets_);
}

void TrackEncoder::encode_track(TrackHeader header, EncodedSlice& slice) {
  predictor_.start_track(header);
  write_track_header(header, is_independent_, slice);
  encode_levels(false, slice.fast_payload);
  finish_stream(key_encoder_, slice.key_payload);
}

void TrackEncoder::encode_track(TrackHeader header, const TrackReference& reference,
                                MotionField& motion, EncodedSlice& slice) {
  Bytes motion_stream;
  BitWriter motion_writer(motion_stream);
  code_motion_field(motion_writer, motion);
  motion_writer.finish_stream();
  predictor_.start_track(header);
  predictor_.assign_reference(reference, motion);
  write_track_header(header, is_independent_, slice);
  encode_levels(true, slice.fast_payload);
  finish_stream(key_encoder_, slice.key_payload);
  slice.delta_payload.push_back(motion.grid->block_level);
  ByteWriter(slice.delta_payload).write_sized_bytes(motion_stream);
  finish_stream(delta_encoder_, slice.delta_payload);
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
