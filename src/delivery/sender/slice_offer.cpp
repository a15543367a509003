#include "delivery/sender/slice_offer.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "codec/ladder.h"

namespace voxcast {
namespace {

constexpr float unit_header_size = 6;  // In a block header.
constexpr float tile_header_size = 30, hint_size = 2;

int count_trunk_layers(std::span<const SharedLayer> layers) {
  const auto is_sliced = [](const SharedLayer& layer) { return layer->slices.size() > 1; };
  return static_cast<int>(std::ranges::find_if(layers, is_sliced) - layers.begin());
}

}  // namespace

void SliceOffer::UnitCosts::add_costs(const UnitCosts& term, float factor) {
  for (std::size_t form = 0; form < all_forms.size(); ++form) {
    sizes[form] += factor * term.sizes[form];
    decode_costs[form] += factor * term.decode_costs[form];
  }
  point_count += factor * term.point_count;
}

void SliceOffer::add_layers(std::span<const SharedLayer> layers) {
  const FrameId& frame_id = layers[0]->frame_id;
  if (frame_id.capture_time < frame_id_.capture_time) return;
  if (frame_id != frame_id_ || !has_ladder_of(layers)) start_frame(layers);
  if (std::ssize(layers) <= sampled_layer_count_) return;
  sample_layers(layers);
  build_rungs();
}

bool SliceOffer::complete_frame(std::span<const SharedLayer> layers) {
  if (layers.empty() || layers[0]->frame_id != frame_id_) return false;
  sample_layers(layers);
  return true;
}

bool SliceOffer::has_ladder_of(std::span<const SharedLayer> layers) const {
  return layers[0]->full_layer_count == full_layer_count_ &&
         count_trunk_layers(layers) == trunk_layer_count_;
}

void SliceOffer::start_frame(std::span<const SharedLayer> layers) {
  const EncodedLayer& base = *layers[0];
  const bool is_same_ladder = has_ladder_of(layers);
  const bool has_new_size = is_scene_cut(base.slices[0].point_count, base_point_count_);
  // A tile's points also change with its box, which leaves most of its slices as they are.
  const bool is_same_scene = is_same_ladder && base.frame_id.stream_id == frame_id_.stream_id &&
                             (base.tile_id != 0 || !has_new_size);
  if (!is_same_ladder) layers_.clear();
  ladder_frame_count_ = is_same_ladder ? ladder_frame_count_ + 1 : 1;
  generation_ += !is_same_scene;
  frame_id_ = base.frame_id;
  is_tile_ = base.tile_id != 0;
  layer_count_ = base.layer_count;
  full_layer_count_ = base.full_layer_count;
  trunk_layer_count_ = count_trunk_layers(layers);
  sampled_layer_count_ = 0;
  base_point_count_ = base.slices[0].point_count;

  summaries_ = summarize_slices(layers);
  layout_ = {.slice_count = static_cast<int>(summaries_.size())};
  continued_slices_ = 0;
  for (int slice = 0; slice < layout_.slice_count; ++slice) {
    const SliceSummary& summary = summaries_[slice];
    const float scale = std::max<float>(summary.trunk_point_count, 1);
    if (is_same_scene && !is_scene_cut(scale, scales_[slice]))
      continued_slices_ |= get_slice_bit(slice);
    scales_[slice] = scale;
    float squared_radius = 1e-6F;
    for (int axis = 0; axis < 3; ++axis) {
      const float half_edge = (summary.bounds.max[axis] - summary.bounds.min[axis]) / 2;
      layout_.centers[axis].set_value(slice, summary.bounds.min[axis] + half_edge);
      squared_radius += half_edge * half_edge / 3;
    }
    layout_.radii.set_value(slice, std::sqrt(squared_radius));
    layout_.areas.set_value(slice, summary.area_m2);
    layout_.priorities.set_value(slice, summary.priority);
  }
  for (Layer& layer : layers_) layer.smoothed_slices &= continued_slices_;
  // The costs of a trunk are not divided by an area.
  if (is_tile_ && has_new_size) {
    for (Layer& layer :
         std::span(layers_).first(std::min<std::size_t>(layers_.size(), trunk_layer_count_)))
      layer.smoothed_slices = 0;
  }
}

void SliceOffer::sample_layers(std::span<const SharedLayer> layers) {
  if (layers.size() > layers_.size()) {
    layers_.resize(layers.size());
    summaries_ = summarize_slices(layers);
  }
  for (; sampled_layer_count_ < std::ssize(layers); ++sampled_layer_count_)
    sample_layer(*layers[sampled_layer_count_]);
}

void SliceOffer::sample_layer(const EncodedLayer& encoded) {
  Layer& layer = layers_[encoded.layer_index];
  layer.role = encoded.role;
  layer.node_size = encoded.voxel_size;
  const RungErrors& errors = summaries_.front().errors[encoded.layer_index];
  if (errors[0].squared_distance_m2 > 0) layer.default_errors = errors;
  const bool is_sliced = encoded.layer_index >= trunk_layer_count_;
  UnitCosts sum;
  float scale_sum = 0;
  for (int slice = 0; slice < std::min<int>(encoded.slices.size(), layout_.slice_count); ++slice) {
    UnitCosts sample{.point_count = static_cast<float>(encoded.slices[slice].point_count)};
    for (const Form form : all_forms) {
      const FrameUnit unit = make_frame_unit(encoded, slice, form);
      sample.sizes[static_cast<int>(form)] = unit.payload_size + unit_header_size;
      sample.decode_costs[static_cast<int>(form)] = static_cast<float>(get_decode_cost(unit));
    }
    if (summaries_[slice].trunk_point_count > 0) {
      sum.add_costs(sample, 1);
      scale_sum += scales_[slice];
    }
    const float weight = (layer.smoothed_slices >> slice & 1) != 0 ? cost_smoothing : 1;
    const float scale = is_sliced ? scales_[slice] : 1;
    UnitCosts costs;
    costs.add_costs(layer.costs[slice], 1 - weight);
    costs.add_costs(sample, weight / scale);
    // The limit on points is strict.
    costs.point_count = std::max(costs.point_count, sample.point_count / scale);
    layer.costs[slice] = costs;
  }
  layer.smoothed_slices = get_first_slices(encoded.slices.size());
  if (scale_sum == 0) return;
  layer.mean_costs = {};
  layer.mean_costs.add_costs(sum, 1 / scale_sum);
}

SliceOffer::UnitCosts SliceOffer::get_unit_costs(int layer_index, int slice_index) const {
  const Layer& layer = layers_[layer_index];
  return (layer.smoothed_slices >> slice_index & 1) != 0 ? layer.costs[slice_index]
                                                         : layer.mean_costs;
}

void SliceOffer::build_rungs() {
  const int trunk_index = trunk_layer_count_ - 1;
  UnitCosts trunk;
  for (LayerMask mask = get_rung_layers(trunk_index, layers_[trunk_index].role); mask != 0;
       mask &= mask - 1)
    trunk.add_costs(layers_[std::countr_zero(mask)].costs[0], 1);
  if (is_tile_) {
    for (float& size : trunk.sizes) size += tile_header_size + hint_size * layout_.slice_count;
    build_rung(0, fallback_rung_);
  }
  trunk_sizes_ = trunk.sizes;
  trunk_decode_costs_ = trunk.decode_costs;

  std::size_t rung_count = 0;
  for (int index = trunk_index; index < std::ssize(layers_); ++index) {
    // A sliced geometry layer is worth its bytes only with a track on it.
    if (index > trunk_index && layers_[index].role.kind == LayerKind::Geometry) continue;
    if (rung_count == rungs_.size()) rungs_.emplace_back();
    build_rung(index, rungs_[rung_count++]);
  }
  rungs_.resize(rung_count);

  // Only the top layers have the points of the isolated voxels.
  const Rung& top = rungs_.back();
  for (int slice = 0; slice < layout_.slice_count; ++slice) {
    if (summaries_[slice].trunk_point_count > 0) continue;
    layout_.areas.set_value(slice,
                            top.point_counts.get_value(slice) * top.node_size * top.node_size);
  }
}

void SliceOffer::build_rung(int layer_index, Rung& rung) const {
  const Layer& layer = layers_[layer_index];
  rung.layer_index = layer_index;
  rung.role = layer.role;
  rung.node_size = layer.node_size;
  const unsigned sliced_layers =
      get_rung_layers(layer_index, layer.role) >> trunk_layer_count_ << trunk_layer_count_;
  for (int slice = 0; slice < layout_.slice_count; ++slice) {
    const SliceSummary& summary = summaries_[slice];
    UnitCosts sum;
    for (unsigned mask = sliced_layers; mask != 0; mask &= mask - 1)
      sum.add_costs(get_unit_costs(std::countr_zero(mask), slice), scales_[slice]);
    for (std::size_t form = 0; form < all_forms.size(); ++form) {
      rung.sizes[form].set_value(slice, sum.sizes[form]);
      rung.decode_costs[form].set_value(slice, sum.decode_costs[form]);
    }
    rung.point_counts.set_value(
        slice, sliced_layers == 0
                   ? summary.trunk_point_count
                   : scales_[slice] * get_unit_costs(layer_index, slice).point_count);
    const RungErrors& published = summary.errors[layer_index];
    const RungErrors& errors =
        published[0].squared_distance_m2 > 0 ? published : layer.default_errors;
    for (int depth = 0; depth <= layer.role.upsampling_depth; ++depth) {
      rung.squared_distances[depth].set_value(slice, errors[depth].squared_distance_m2);
      rung.squared_lumas[depth].set_value(slice, errors[depth].squared_luma);
    }
  }
}

}  // namespace voxcast
