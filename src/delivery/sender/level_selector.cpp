#include "delivery/sender/level_selector.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "codec/ladder.h"

namespace voxcast {
namespace {

constexpr std::size_t key_form_index = 1;

// The level holds while its cost is within this fraction of the budget.
constexpr double hold_band = 0.07;

// The upper layers of this many frames may still be on their way.
constexpr std::uint64_t max_sample_offset = 4;

void add_cost(FrameCost& sum, const FrameCost& cost, double scale) {
  sum.size += scale * cost.size;
  sum.decode_cost += scale * cost.decode_cost;
}

FrameCost interpolate_cost(const FrameCost& from, const FrameCost& to, double weight) {
  return {from.size + weight * (to.size - from.size),
          from.decode_cost + weight * (to.decode_cost - from.decode_cost)};
}

// Returns the largest t in [0, 1] with lerp(low, high, t) <= limit. Requires low <= limit.
double find_fraction(double low, double high, double limit) {
  return high <= limit ? 1 : (limit - low) / (high - low);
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
  return {sample, point_count / sample_point_count};
}

void LevelSelector::add_frame(const StoredFrame& frame, double scale) {
  // Another ladder gives the layer indices other meanings.
  const int full_layer_count =
      frame.layers[0] ? frame.layers[0]->full_layer_count : full_layer_count_;
  if (std::exchange(full_layer_count_, full_layer_count) != full_layer_count)
    known_layer_count_ = 0;
  for (const SharedLayer& layer : frame.get_prefix()) update_rung(frame, *layer, scale);
  known_layer_count_ = std::max(known_layer_count_, frame.prefix_layer_count);
}

void LevelSelector::update_rung(const StoredFrame& frame, const EncodedLayer& layer, double scale) {
  const SliceTotals& totals = frame.sum_slices(layer.layer_index);
  const double point_count = scale * totals.point_count;
  FormCosts sample{};
  for (std::size_t index = 0; index < sample.size(); ++index) {
    const auto form = static_cast<int>(preferred_forms[index]);
    add_cost(sample[index], {totals.sizes[form], totals.decode_costs[form]}, scale);
  }
  Rung& rung = rungs_[layer.layer_index];
  rung.node_size = layer.voxel_size;
  rung.slice_count = static_cast<int>(layer.slices.size());
  const bool is_new =
      layer.layer_index >= known_layer_count_ || is_scene_cut(point_count, rung.point_count);
  for (std::size_t form = 0; form < sample.size(); ++form) {
    rung.layer_costs[form] =
        interpolate_cost(rung.layer_costs[form], sample[form], is_new ? 1 : cost_smoothing);
  }
  rung.point_count =
      is_new ? point_count
             : std::max(point_count, std::lerp(rung.point_count, point_count, cost_smoothing));
  // select_rung() sends such a layer only with a color track above it.
  if (layer.slices.size() > 1 && layer.role.kind == LayerKind::Geometry && layer.layer_index > 0) {
    rung.costs = rungs_[layer.layer_index - 1].costs;
    rung.display_level = rungs_[layer.layer_index - 1].display_level;
    return;
  }
  rung.display_level = layer.role.node_level - layer.role.upsampling_depth;
  rung.costs = {};
  for (LayerMask mask = get_rung_layers(layer.layer_index, layer.role); mask != 0;
       mask &= mask - 1) {
    for (std::size_t form = 0; form < sample.size(); ++form) {
      add_cost(rung.costs[form], rungs_[std::countr_zero(mask)].layer_costs[form], 1);
    }
  }
}

void LevelSelector::update_level(FrameCost budget, bool prefers_key_forms, double preferred_size) {
  first_form_index_ = 0;
  if (prefers_key_forms || preferred_size < budget.size) {
    const Choice finest = find_choice(budget, 1);
    int index = static_cast<int>(finest.level) - 1;
    while (index > 0 && rungs_[index - 1].display_level == rungs_[index].display_level) --index;
    const FormCosts& costs = rungs_[index].costs;
    if (prefers_key_forms && costs[key_form_index].size <= preferred_size)
      first_form_index_ = key_form_index;
    budget.size = std::min(std::max(costs[finest.form_index].size, preferred_size), budget.size);
  }
  size_budget_ = budget.size;
  const Choice best = find_choice(budget, 1);
  const Choice held = find_choice(budget, 1 + hold_band, level_);
  const Choice& choice = best.level > level_ || held.level < level_ ? best : held;
  level_ = choice.level;
  form_index_ = choice.form_index;
}

// Slices differ a little in their points, so half a slice more keeps their count steady.
double LevelSelector::get_level() const {
  const double layer_count = std::floor(level_);
  return level_ == layer_count
             ? level_
             : std::min(level_ + 0.5 / rungs_[static_cast<int>(layer_count)].slice_count,
                        layer_count + 1);
}

int LevelSelector::count_trunk_layers() const {
  for (int index = 0; index < known_layer_count_; ++index) {
    if (rungs_[index].slice_count > 1) return index;
  }
  return max_layer_count;
}

double LevelSelector::get_max_size(double decode_cost) const {
  return get_cost(find_choice({std::numeric_limits<double>::infinity(), decode_cost}, 1)).size;
}

double LevelSelector::get_next_size(int layer_count, double decode_cost) const {
  const double size = get_mean_size(layer_count);
  for (int index = layer_count; index < known_layer_count_; ++index) {
    const auto costs = std::span(rungs_[index].costs).subspan(first_form_index_);
    const auto cost = std::ranges::find_if(
        costs, [&](const FrameCost& candidate) { return candidate.decode_cost <= decode_cost; });
    if (cost != costs.end() && cost->size > size) return cost->size;
  }
  return get_max_size(decode_cost);
}

FrameCost LevelSelector::get_cost(const Choice& choice) const {
  const double level = std::clamp<double>(choice.level, 1, std::max(known_layer_count_, 1));
  const auto layer_count = static_cast<int>(level);
  const FrameCost& cost = rungs_[layer_count - 1].costs[choice.form_index];
  if (level == layer_count) return cost;
  return interpolate_cost(cost, rungs_[layer_count].costs[choice.form_index], level - layer_count);
}

// Returns the highest level up to max_level whose mean cost is within scale times budget, in the
// first form that reaches it.
LevelSelector::Choice LevelSelector::find_choice(const FrameCost& budget, double scale,
                                                 double max_level) const {
  for (int count = known_layer_count_; count > 2 && rungs_[count - 1].node_size < min_node_size_;)
    max_level = std::min<double>(max_level, --count);
  // This limit is strict, so the hold band lies below it.
  const double max_point_count = max_point_count_ * scale / (1 + hold_band);
  for (int count = 1; max_point_count > 0 && count < known_layer_count_; ++count) {
    const Rung& rung = rungs_[count];
    if (rung.point_count <= max_point_count) continue;
    // The coarse points remain until every slice has replaced them.
    const double fraction =
        std::max(max_point_count - rungs_[count - 1].point_count, 0.0) / rung.point_count;
    max_level =
        std::min(max_level, count + std::floor(fraction * rung.slice_count) / rung.slice_count);
  }
  Choice best{.form_index = first_form_index_};
  for (std::size_t form = first_form_index_; form < preferred_forms.size(); ++form) {
    const double level =
        find_level({budget.size * scale, budget.decode_cost * scale}, form, max_level);
    if (level > best.level) best = {level, form};
  }
  return best;
}

// Searches from the top, since a rung may cost less than the one below it.
double LevelSelector::find_level(const FrameCost& budget, std::size_t form_index,
                                 double max_level) const {
  for (int count = std::min(known_layer_count_, static_cast<int>(max_level)); count > 0; --count) {
    const FrameCost& cost = rungs_[count - 1].costs[form_index];
    if (cost.size > budget.size || cost.decode_cost > budget.decode_cost) continue;
    if (count == known_layer_count_ || count == max_level) return count;
    const Rung& next = rungs_[count];
    const double fraction = std::min(
        find_fraction(cost.size, next.costs[form_index].size, budget.size),
        find_fraction(cost.decode_cost, next.costs[form_index].decode_cost, budget.decode_cost));
    return std::min(count + std::floor(fraction * next.slice_count) / next.slice_count, max_level);
  }
  return 1;
}

}  // namespace voxcast
