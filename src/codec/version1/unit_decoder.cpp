#include "codec/version1/unit_decoder.h"

#include "codec/version1/color_correction.h"
#include "codec/version1/color_quantizer.h"
#include "codec/version1/color_transform.h"
#include "codec/version1/motion_runs.h"

namespace voxcast::codec::version1 {

static_assert(batch_size <= ValueReader::max_run_size);

bool UnitDecoder::decode_unit(ByteSpan body, const Parameters& parameters, Subtree& subtree,
                              LevelBuilder& builder) {
  if (!body.empty()) {
    ByteReader reader(body);
    const UnitStreams streams = read_unit_streams(reader);
    if (reader.has_failed()) return false;
    temporal_mode_ = 0;
    occupancy_reader_.reset(streams.occupancy);
    value_reader_.reset(streams.values, streams.escapes);
    for (headers_ = ByteReader(streams.segment_headers); !headers_.is_complete();) {
      const SegmentHeader segment = read_segment_header(headers_);
      if (headers_.has_failed() || !decode_segment(segment, parameters, subtree, builder)) {
        return false;
      }
    }
    if (!occupancy_reader_.is_complete() || !value_reader_.is_complete()) return false;
  }
  subtree.layer_ends[parameters.unit.layer_index] = subtree.cursor;
  return subtree.get_point_count() == parameters.unit.point_count;
}

bool UnitDecoder::decode_segment(const SegmentHeader& segment, const Parameters& parameters,
                                 Subtree& subtree, LevelBuilder& builder) {
  const FrameUnit& unit = parameters.unit;
  const auto get_steps = [&] { return parameters.header.get_color_steps(subtree.cursor.level); };
  if (subtree.is_level_refined()) {
    const int lowest_level = unit.layer_index < first_sliced_layer ? slice_top_level + 1 : 1;
    if (subtree.cursor.level == lowest_level) return false;
    if (segment.has_color_correction)
      decode_correction(parameters.header.get_correction_steps(), subtree);
    builder.descend(subtree);
  }
  Level& level = subtree.get_level();
  const std::uint32_t remaining_count = level.node_count - subtree.cursor.refined_count;
  if (segment.node_count == 0 || segment.node_count > remaining_count ||
      (segment.node_count < remaining_count && segment.node_count % tile_size != 0)) {
    return false;
  }
  const NodeRange nodes{subtree.cursor.refined_count,
                        subtree.cursor.refined_count + segment.node_count};

  const bool is_delta = unit.form == Form::Delta;
  if (is_delta) {
    window_.reset({&parameters.reference, unit.layer_index, unit.reference_slices},
                  subtree.cursor.level);
    decode_motion(nodes, subtree);
  }
  const Neighbors& neighbors = builder.get_neighbors();
  if (subtree.cursor.level == subtree.top_level && nodes.begin == 0)
    occupancy_model_.model_index = AdaptiveOccupancyModel::no_model;
  occupancy_model_.select_model(segment.occupancy_model_index);
  occupancy_reader_.read_segment(
      {level, neighbors, nodes, occupancy_model_, is_delta ? &prediction_ : nullptr});
  subtree.advance_cursor(nodes);
  if (subtree.get_point_count() > unit.point_count) return false;

  for (std::uint32_t begin = nodes.begin; begin < nodes.end; begin += batch_size) {
    prepare_color_batch(level, neighbors, {begin, std::min(begin + batch_size, nodes.end)},
                        get_steps(), batch_);
    decode_color_batch(segment, is_delta, begin, level);
  }
  return true;
}

void UnitDecoder::decode_correction(ColorSteps steps, Subtree& subtree) {
  run_values_.resize(std::size_t{subtree.cursor.child_count} * channel_count);
  value_reader_.read_run(run_values_);
  const std::int16_t* difference = run_values_.data();
  for_each_child_color(subtree.get_level(), [&](std::uint32_t, int, PackedColor& color) {
    color = add_color_difference(color, difference, steps);
    difference += channel_count;
  });
}

void UnitDecoder::decode_motion(NodeRange nodes, Subtree& subtree) {
  Level& level = subtree.get_level();
  find_blocks(level, nodes, blocks_);
  const MotionRuns runs(blocks_.size(), subtree.cursor.level, run_values_);
  for (const auto run : runs.get_runs()) value_reader_.read_run(run);
  prediction_.reset(level.node_count);
  BlockMotion motion;
  for (std::size_t index = 0; index < blocks_.size(); ++index) {
    motion = runs.get_motion(index, motion);
    predict_block(blocks_[index], motion, window_, level, prediction_);
  }
}

void UnitDecoder::decode_color_batch(const SegmentHeader& segment, bool is_delta,
                                     std::uint32_t first_node, Level& level) {
  TemporalModes modes{};
  if (is_delta) {
    value_reader_.read_run(std::span(modes).first(batch_.lane_count / tile_size));
    for (std::int16_t& mode : modes) {
      mode = temporal_mode_ = std::clamp(temporal_mode_ + mode, 0, temporal_mode_count - 1);
    }
    mark_static_nodes(&prediction_.nodes[first_node], batch_);
    attenuate_activities(modes, batch_);
  }
  contexts_.coded_tiles = headers_.read<std::uint16_t>();
  for (SplitPlanes& planes : values_) {
    for (Plane& plane : planes) std::fill_n(plane.lanes, batch_.lane_count, 0);
  }
  for (int split = 0; split < split_count; ++split) {
    for (int group = 0; group < context_group_count; ++group) {
      const auto indices = prepare_color_run(batch_, values_, split, group,
                                             to_gain(segment.gain_codes[group]), contexts_);
      if (indices.empty()) continue;
      value_reader_.read_run(indices, contexts_.contexts.lanes, values_[group][split].lanes,
                             group == 0 ? nullptr : values_[2][split].lanes);
    }
  }
  PackedColor* child_colors = &level.child_colors[get_child_color_index(first_node)];
  if (modes != TemporalModes{}) {
    analyze_colors(batch_, child_colors, reference_errors_);
    add_temporal_prediction(batch_, reference_errors_, modes, values_, values_);
  }
  reconstruct_colors(batch_, values_, &level.occupancy[first_node], child_colors);
}

}  // namespace voxcast::codec::version1
