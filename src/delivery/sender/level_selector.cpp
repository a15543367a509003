#include "delivery/sender/level_selector.h"

#include <algorithm>

#include "codec/ladder.h"

namespace voxcast {
namespace {

constexpr double cost_smoothing = 0.15;

// The level holds while its cost is within this fraction of the budget.
constexpr double hold_band = 0.07;
// A small rise waits for the budget to prove itself; one from far below the budget does not.
constexpr Duration small_raise_delay = 1s;
constexpr Duration large_raise_delay = 100ms;
constexpr double large_raise_size_scale = 0.75;
constexpr double large_raise_decode_scale = 0.87;
// A budget that has just fallen by this factor is likely to fall again, as on a cellular link.
constexpr double large_fall_scale = 1.3;
constexpr Duration large_fall_memory = 3s;
constexpr Duration raise_delay_after_fall = 400ms;
constexpr double raise_level_smoothing = 0.07;  // Per frame.
// Short trains can overestimate a link, so one rise multiplies the size by at most this.
constexpr double max_size_growth = 2.5;
constexpr double min_growth_size = 16'000;

// The upper layers of this many frames may still be on their way.
constexpr std::uint64_t max_sample_offset = 4;
// The costs of a nearly empty frame are mostly overhead, and do not scale.
constexpr double max_scene_cut_scale = 4;
// Content whose points change by this factor from one frame to the next is a new scene.
constexpr double scene_cut_factor = 1.4;

constexpr bool is_scene_cut(double left, double right) {
  return left > scene_cut_factor * right || right > scene_cut_factor * left;
}

void add_cost(FrameCost& sum, const FrameCost& cost, double scale) {
  sum.size += scale * cost.size;
  sum.decode_cost += scale * cost.decode_cost;
}

void add_unit_cost(FrameCost& sum, const FrameUnit& unit, double scale) {
  add_cost(sum, {static_cast<double>(unit.payload_size), get_decode_cost(unit)}, scale);
}

void update_mean(FrameCost& mean, const FrameCost& sample, double weight) {
  mean.size += weight * (sample.size - mean.size);
  mean.decode_cost += weight * (sample.decode_cost - mean.decode_cost);
}

}  // namespace

CostSample find_cost_sample(const RingBuffer<StoredFrame>& frames, std::uint64_t frame_index) {
  const StoredFrame* sample = &frames[frame_index];
  for (std::uint64_t offset = 1;
       offset <= max_sample_offset && frames.contains(frame_index - offset); ++offset) {
    const StoredFrame& frame = frames[frame_index - offset];
    if (frame.prefix_layer_count > sample->prefix_layer_count) sample = &frame;
  }
  // After a cut, the base layer is the first sign of how the other layers have changed.
  const double point_count = frames[frame_index].layers[0]->slices[0].point_count + 1.0;
  const double sample_point_count = sample->layers[0]->slices[0].point_count + 1.0;
  if (!is_scene_cut(point_count, sample_point_count)) return {sample};
  return {sample, std::min(point_count / sample_point_count, max_scene_cut_scale)};
}

void LevelSelector::add_frame(const StoredFrame& frame, const ViewFilter& view_filter,
                              double scale) {
  for (int index = 0; index < frame.prefix_layer_count; ++index) {
    const EncodedLayer& layer = *frame.layers[index];
    LayerCosts costs;
    int useful_count = 0;
    for (int slice = 0; slice < std::ssize(layer.slices); ++slice) {
      if (!view_filter.is_slice_useful(layer, layer.slices[slice])) continue;
      add_unit_cost(costs.key, make_frame_unit(layer, slice, Form::Key), scale);
      add_unit_cost(costs.delta, make_frame_unit(layer, slice, Form::Delta), scale);
      ++useful_count;
    }
    LayerCosts& means = layer_costs_[index];
    means.rung_layers = get_rung_layers(index, layer.role);
    means.useful_fraction = static_cast<double>(useful_count) / layer.slices.size();
    const bool is_new =
        index >= known_layer_count_ || is_scene_cut(costs.key.decode_cost, means.key.decode_cost);
    update_mean(means.key, costs.key, is_new ? 1 : cost_smoothing);
    update_mean(means.delta, costs.delta, is_new ? 1 : cost_smoothing);
  }
  known_layer_count_ = std::max(known_layer_count_, frame.prefix_layer_count);
}

void LevelSelector::update_level(TimePoint now, const FrameCost& budget, bool needs_key_forms) {
  first_key_layer_ = 0;
  if (!needs_key_forms) choose_forms(budget);
  apply_hysteresis(now, budget);
  ramp_level_ = std::min(
      level_, std::max(ramp_level_ + 1, find_level({min_growth_size, budget.decode_cost}, 0.5)));
}

void LevelSelector::apply_hysteresis(TimePoint now, const FrameCost& budget) {
  const double target_level = find_level(budget, 1);
  if (level_ > find_level(budget, large_fall_scale)) large_fall_time_ = now;
  if (level_ > find_level(budget, 1 + hold_band)) level_ = target_level;
  if (level_ >= find_level(budget, 1 - hold_band)) {
    raise_start_time_.reset();
    return;
  }
  raise_level_ += raise_level_smoothing * (target_level - raise_level_);
  raise_level_ = raise_start_time_ ? std::min(raise_level_, target_level) : target_level;
  if (!raise_start_time_) raise_start_time_ = now;
  if (now - *raise_start_time_ < get_raise_delay(now, budget)) return;
  const double max_size = std::max(max_size_growth * get_mean_size(level_), min_growth_size);
  level_ = std::min(raise_level_, find_level({max_size, budget.decode_cost}, 1));
  raise_start_time_.reset();
}

Duration LevelSelector::get_raise_delay(TimePoint now, const FrameCost& budget) const {
  const FrameCost large_raise_cost{large_raise_size_scale * budget.size,
                                   large_raise_decode_scale * budget.decode_cost};
  if (level_ >= find_level(large_raise_cost, 1)) return small_raise_delay;
  return now < large_fall_time_ + large_fall_memory ? raise_delay_after_fall : large_raise_delay;
}

double LevelSelector::find_level(const FrameCost& budget, double scale) const {
  FrameCost remaining{budget.size * scale, budget.decode_cost * scale};
  for (int index = 0; index < known_layer_count_; ++index) {
    const FrameCost cost = get_cost(index);
    double fraction = 1;
    if (cost.size > remaining.size) fraction = remaining.size / cost.size;
    if (cost.decode_cost > remaining.decode_cost)
      fraction = std::min(fraction, remaining.decode_cost / cost.decode_cost);
    if (fraction < 1) return std::max(index + fraction, 1.0);
    remaining.size -= cost.size;
    remaining.decode_cost -= cost.decode_cost;
  }
  return std::max(known_layer_count_, 1);
}

double LevelSelector::get_mean_size(double level) const {
  double size = 0;
  for (int index = 0; index < known_layer_count_; ++index) {
    size += get_cost(index).size * std::clamp(level - index, 0.0, 1.0);
  }
  return size;
}

// Returns what the rung of a layer costs beyond the rung below it.
FrameCost LevelSelector::get_cost(int layer_index) const {
  const LayerCosts& top = layer_costs_[layer_index];
  const LayerMask lower_rung = layer_index == 0 ? 0 : layer_costs_[layer_index - 1].rung_layers;
  FrameCost sum;
  for (LayerMask mask = top.rung_layers ^ lower_rung; mask != 0; mask &= mask - 1) {
    const int index = std::countr_zero(mask);
    const LayerCosts& costs = layer_costs_[index];
    // The slices that the view filter holds back keep their lower rung.
    const double share =
        costs.useful_fraction > 0 ? top.useful_fraction / costs.useful_fraction : 0;
    add_cost(sum, get_preferred_form(index) == Form::Key ? costs.key : costs.delta,
             (top.rung_layers >> index & 1) != 0 ? share : -share);
  }
  return sum;
}

// Uses the fewest key forms that give the highest level.
void LevelSelector::choose_forms(const FrameCost& budget) {
  int best_layer = known_layer_count_;
  double best_level = 0;
  for (first_key_layer_ = known_layer_count_;
       first_key_layer_ > 0 && best_level < known_layer_count_; --first_key_layer_) {
    const double level = find_level(budget, 1);
    if (level <= best_level) continue;
    best_level = level;
    best_layer = first_key_layer_;
  }
  first_key_layer_ = best_layer;
}

}  // namespace voxcast
