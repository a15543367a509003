#include "codec/slice_summary.h"

#include <algorithm>
#include <cmath>

#include "codec/bitstream/unit_checksum.h"
#include "codec/color/level_steps.h"
#include "codec/error_model.h"
#include "core/byte_reader.h"
#include "core/byte_writer.h"

namespace voxcast {
namespace {

// Code 0 of an error stands for this value, in squared voxel edges or squared luma levels.
constexpr double min_error = 0.125;
constexpr double codes_per_decade = 40;

std::uint8_t encode_error(double error) {
  const double code = codes_per_decade * std::log10(std::max(error / min_error, 1.0));
  return static_cast<std::uint8_t>(std::min(code + 0.5, 255.0));
}

float decode_error(std::uint8_t code) {
  static const std::array<float, 256> errors = [] {
    std::array<float, 256> table{};
    for (std::size_t index = 0; index < table.size(); ++index)
      table[index] = static_cast<float>(min_error * std::pow(10, index / codes_per_decade));
    return table;
  }();
  return errors[code];
}

double get_voxel_size(const EncodedLayer& layer) {
  return std::ldexp(layer.voxel_size, -layer.role.node_level);
}

// The distances are the same in all slices, so the table has them once.
bool parse_slice_table(std::span<const SharedLayer> layers, std::span<SliceSummary> summaries) {
  if (layers.size() < 2) return false;
  ByteReader reader(layers[1]->slice_table);
  const auto layer_count = reader.read_varint<std::size_t>(max_layer_count);
  if (layer_count < layers.size() || reader.read_varint() != summaries.size()) return false;
  const auto voxel_area = static_cast<float>(std::pow(get_voxel_size(*layers[0]), 2));
  std::array<RungErrors, max_layer_count> errors;
  for (RungErrors& rung : std::span(errors).first(layer_count)) {
    for (SliceError& error : rung)
      error.squared_distance_m2 = voxel_area * decode_error(reader.read<std::uint8_t>());
  }
  for (SliceSummary& summary : summaries) {
    summary.trunk_point_count = reader.read_varint<std::uint32_t>(max_frame_point_count);
    summary.priority = std::max<std::uint8_t>(reader.read<std::uint8_t>(), 1);
    summary.errors = errors;
    for (RungErrors& rung : std::span(summary.errors).first(layer_count)) {
      for (SliceError& error : rung) error.squared_luma = decode_error(reader.read<std::uint8_t>());
    }
  }
  return reader.is_complete();
}

// A track starts with its step. Other layers are assumed to have that of a base layer.
int read_luma_step_code(const EncodedLayer& layer) {
  constexpr int base_layer_step_code = 91;
  if (layer.role.kind != LayerKind::ColorTrack) return base_layer_step_code - layer.layer_index;
  for (const EncodedSlice& slice : layer.slices) {
    const Bytes& payload = slice.key_payload.empty() ? slice.delta_payload : slice.key_payload;
    if (payload.size() > sizeof(codec::Checksum))
      return std::min<int>(payload[sizeof(codec::Checksum)], codec::max_step_code);
  }
  return base_layer_step_code;
}

std::array<RungErrors, max_layer_count> estimate_errors(std::span<const SharedLayer> layers) {
  // Bitstream version 1 stores no node_level, so its base layer is assumed to have this one.
  constexpr int version1_base_level = 4;
  const bool has_levels = layers[0]->role.node_level > 0;
  std::array<RungErrors, max_layer_count> errors;
  std::vector<codec::RungDescription> rungs;
  for (const SharedLayer& layer : layers) {
    LayerRole role = layer->role;
    if (!has_levels && layer->voxel_size > 0) {
      const int depth = std::ilogb(std::max(1.0F, layers[0]->voxel_size / layer->voxel_size));
      role.node_level = static_cast<std::uint8_t>(std::max(version1_base_level - depth, 0));
    }
    role.node_level = std::min<std::uint8_t>(role.node_level, 16);
    rungs.push_back(codec::describe_rung(rungs, role, read_luma_step_code(*layer)));
    errors[rungs.size() - 1] =
        codec::predict_rung_errors(rungs.back(), codec::typical_luma_variances,
                                   std::ldexp(layer->voxel_size, -role.node_level));
  }
  return errors;
}

}  // namespace

std::vector<SliceSummary> summarize_slices(std::span<const SharedLayer> layers) {
  const auto first_sliced = std::ranges::find_if(
      layers, [](const SharedLayer& layer) { return layer->slices.size() > 1; });
  const EncodedLayer& trunk = first_sliced == layers.begin() ? *layers[0] : **(first_sliced - 1);
  const std::vector<EncodedSlice>& slices =
      first_sliced == layers.end() ? trunk.slices : (*first_sliced)->slices;
  std::vector<SliceSummary> summaries(slices.size());
  if (!parse_slice_table(layers, summaries)) {
    const std::array<RungErrors, max_layer_count> errors = estimate_errors(layers);
    double point_count = 0;
    for (const EncodedSlice& slice : slices) point_count += slice.point_count;
    for (std::size_t index = 0; index < slices.size(); ++index) {
      const double share = slices[index].point_count / std::max(point_count, 1.0);
      summaries[index] = {.trunk_point_count = static_cast<std::uint32_t>(
                              std::ceil(share * trunk.slices[0].point_count)),
                          .errors = errors};
    }
  }
  const EncodedLayer& top = *layers.back();
  for (std::size_t index = 0; index < slices.size(); ++index) {
    SliceSummary& summary = summaries[index];
    summary.bounds = slices[index].bounds;
    summary.area_m2 = summary.trunk_point_count * trunk.voxel_size * trunk.voxel_size;
    if (summary.trunk_point_count > 0 || index >= top.slices.size()) continue;
    summary.area_m2 = top.slices[index].point_count * top.voxel_size * top.voxel_size;
    // Isolated voxels are missing from the lower rungs.
    for (const SharedLayer& layer : layers) {
      if (layer->slices.size() != slices.size() || layer->slices[index].point_count == 0)
        summary.errors[layer->layer_index].fill(SliceError(summary.errors[0][0]));
    }
  }
  return summaries;
}

Bytes serialize_slice_table(std::span<const SliceSummary> summaries, int layer_count,
                            double voxel_size) {
  Bytes table;
  ByteWriter writer(table);
  writer.write_varint(layer_count);
  writer.write_varint(summaries.size());
  for (const RungErrors& rung : std::span(summaries.front().errors).first(layer_count)) {
    for (const SliceError& error : rung)
      writer.write<std::uint8_t>(encode_error(error.squared_distance_m2 / voxel_size / voxel_size));
  }
  for (const SliceSummary& summary : summaries) {
    writer.write_varint(summary.trunk_point_count);
    writer.write<std::uint8_t>(summary.priority);
    for (const RungErrors& rung : std::span(summary.errors).first(layer_count)) {
      for (const SliceError& error : rung)
        writer.write<std::uint8_t>(encode_error(error.squared_luma));
    }
  }
  return table;
}

}  // namespace voxcast
