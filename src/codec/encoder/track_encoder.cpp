#include "codec/encoder/track_encoder.h"

#include "codec/color/fast_values.h"

namespace voxcast::codec {
namespace {

// Counts the bits of the contexts of one model, for training.
class CountingWriter : public BitWriter {
 public:
  CountingWriter(const BitWriter& writer, const CoefficientModel& model, ContextCounts* counts)
      : BitWriter(writer), model_(reinterpret_cast<const Probability*>(&model)), counts_(counts) {}

  bool code_bit(Probability& probability, bool bit) {
    if (counts_ != nullptr) ++counts_->bit_counts[&probability - model_][bit];
    return BitWriter::code_bit(probability, bit);
  }

 private:
  const Probability* model_;
  ContextCounts* counts_;
};

// Moves the temporal prediction into the values.
void convert_to_key_form(LevelResiduals& level) {
  const Int16x4* temporal = level.temporal.data();
  for (Int16x4& value : level.get_values()) value += round_to_steps(*temporal++);
  level.has_temporal = false;
  std::ranges::fill(level.modes, 0);
}

}  // namespace

void TrackEncoder::assign_colors(Region& region, int leaf_level, ColorVector* colors) {
  predictor_.assign_geometry(region.get_tree(), leaf_level, region.get_cell_colors());
  predictor_.get_transform().analyze_colors(leaf_level, colors, targets_);
}

void TrackEncoder::start_track(TrackHeader header, EncodedSlice& slice) {
  predictor_.start_track(header);
  for (const Form form : all_forms) {
    Bytes& payload = slice.get_payload(form);
    if (!payload.empty())
      payload.insert(payload.end(), {header.luma_step_code, header.chroma_step_code});
  }
}

void TrackEncoder::encode_track(TrackHeader header, EncodedSlice& slice) {
  start_track(header, slice);
  const BitWriter writer(slice.key_payload);
  if (context_counts_ == nullptr)
    return encode_levels<BitWriter>(writer, nullptr, slice.fast_payload);
  encode_levels<CountingWriter>({writer, key_syntax_.get_model(), context_counts_}, nullptr,
                                slice.fast_payload);
}

void TrackEncoder::encode_track(TrackHeader header, const TrackReference& reference,
                                MotionField& motion, EncodedSlice& slice) {
  start_track(header, slice);
  slice.delta_payload.push_back(motion.grid->block_level);
  BitWriter key_writer(slice.key_payload), delta_writer(slice.delta_payload);
  code_motion_field(delta_writer, motion);
  predictor_.assign_reference(reference, motion);
  if (context_counts_ == nullptr)
    return encode_levels(key_writer, &delta_writer, slice.fast_payload);
  CountingWriter counting_writer(delta_writer, delta_syntax_.get_model(), context_counts_);
  encode_levels({key_writer, key_syntax_.get_model(), nullptr}, &counting_writer,
                slice.fast_payload);
}

Int16x4 TrackEncoder::quantize_mean() {
  const Int16x4 values =
      divide_rounded(targets_.mean - predictor_.get_predicted_mean(), predictor_.get_mean_steps());
  predictor_.reconstruct_mean(values);
  return values;
}

template <typename Writer>
void TrackEncoder::encode_levels(Writer key_writer, Writer* delta_writer, Bytes& fast_payload) {
  const Int16x4 mean = quantize_mean();
  code_mean(static_cast<BitWriter&>(key_writer), mean);
  if (delta_writer != nullptr) code_mean(static_cast<BitWriter&>(*delta_writer), mean);
  for (int channel = 0; channel < channel_count && !fast_payload.empty(); ++channel)
    ByteWriter(fast_payload).write<std::int16_t>(mean[channel]);
  key_syntax_.start_track();
  delta_syntax_.start_track();
  const CoefficientModel& model =
      (delta_writer != nullptr ? delta_syntax_ : key_syntax_).get_model();
  const ColorTransform& transform = predictor_.get_transform();
  for (int level = transform.get_top_level(); level > transform.get_leaf_level(); --level) {
    LevelResiduals& residuals = predictor_.start_level(level);
    quantizer_.quantize_level(targets_.levels[level].data(), model, residuals);
    if (delta_writer != nullptr) {
      delta_syntax_.code_modes(*delta_writer, residuals);
      delta_syntax_.code_values(*delta_writer, residuals);
      convert_to_key_form(residuals);
    }
    key_syntax_.code_values(key_writer, residuals);
    if (!fast_payload.empty()) write_fast_values(residuals.get_values(), fast_payload);
    predictor_.finish_level(level);
  }
  key_writer.finish_stream();
  if (delta_writer != nullptr) delta_writer->finish_stream();
}

}  // namespace voxcast::codec
