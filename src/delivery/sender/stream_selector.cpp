#include "delivery/sender/stream_selector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "codec/ladder.h"

namespace voxcast {
namespace {

// When a choice changes, each slice's previous rung seems cheaper by this fraction.
constexpr float previous_rung_discount = 0.15F;

float compute_price(const Resources& costs, const Resources& unit_prices) {
  return std::inner_product(costs.begin(), costs.end(), unit_prices.begin(), 0.0F);
}

float get_point_factor(int upsampling_depth) {
  static_assert(typical_upsampling_factor == 4);
  return static_cast<float>(1 << 2 * upsampling_depth);
}

Resources get_costs(const SliceOffer::Rung& rung, int slice, const SliceOption& option) {
  const auto form = static_cast<int>(option.form);
  const float coded_count = rung.point_counts.get_value(slice);
  const float point_count = coded_count * get_point_factor(option.upsampling_depth);
  return {rung.sizes[form].get_value(slice),
          rung.decode_costs[form].get_value(slice) +
              static_cast<float>(cost_per_upsampled_point) * (point_count - coded_count),
          point_count};
}

float get_rung_loss(const SliceWeights& weights, const SliceOffer::Rung& rung, int slice,
                    int depth) {
  return weights.distance_weights.get_value(slice) *
             rung.squared_distances[depth].get_value(slice) +
         weights.luma_weights.get_value(slice) * rung.squared_lumas[depth].get_value(slice);
}

// The trunk is allowed under any limit.
std::span<const SliceOffer::Rung> get_allowed_rungs(const SliceOffer& offer,
                                                    const SliceLimits& limits) {
  const std::span<const SliceOffer::Rung> rungs = offer.get_rungs();
  return {rungs.begin(),
          std::ranges::lower_bound(rungs.begin() + 1, rungs.end(),
                                   std::min(limits.layer_count, offer.get_layer_count()), {},
                                   &SliceOffer::Rung::layer_index)};
}

// The least of some values for each of four slices, and the index that it came with.
struct LaneMinimum {
  void add_values(Float4 candidates, Int4 candidate_indices) {
    const Int4 is_less = candidates < values;
    values = is_less ? candidates : values;
    indices = is_less ? candidate_indices : indices;
  }

  Float4 values = Float4{} + HUGE_VALF;
  Int4 indices{};
};

}  // namespace

// The best form of a rung does not depend on its upsampling depth, so the two are chosen apart.
SliceChoice StreamSelector::choose_at_prices(const SliceLimits& limits,
                                             const Resources& unit_prices) const {
  constexpr int form_shift = 2, rung_shift = 4;
  const auto [size_price, decode_price, point_price] = unit_prices;
  const auto is_allowed = [&](Form form) { return form != Form::Delta || limits.allows_deltas; };
  const std::span<const SliceOffer::Rung> rungs = get_allowed_rungs(*offer, limits);
  const bool was_sent = has_history && !held_choice.is_omitted;
  SliceChoice choice;
  for (int group = 0; group < offer->get_layout().count_groups(); ++group) {
    const int first_slice = group * SliceValues::group_size;
    const Float4 distance_weights = weights.distance_weights.get_group(group);
    const Float4 luma_weights = weights.luma_weights.get_group(group);
    const Float4 min_node_sizes = weights.min_node_sizes.get_group(group);
    Int4 previous_rungs{};
    for (int lane = 0; lane < SliceValues::group_size; ++lane)
      previous_rungs[lane] = was_sent ? held_choice.options[first_slice + lane].rung_index : -1;
    LaneMinimum best;
    for (int rung_index = 0; rung_index < std::ssize(rungs); ++rung_index) {
      const SliceOffer::Rung& rung = rungs[rung_index];
      LaneMinimum best_form, best_depth;
      for (int form = 0; form < std::ssize(all_forms); ++form) {
        if (!is_allowed(all_forms[form])) continue;
        best_form.add_values(size_price * rung.sizes[form].get_group(group) +
                                 decode_price * rung.decode_costs[form].get_group(group),
                             Int4{} + (form << form_shift));
      }
      for (int depth = 0; depth <= rung.role.upsampling_depth; ++depth) {
        const float factor = get_point_factor(depth);
        const float price =
            point_price * factor +
            decode_price * static_cast<float>(cost_per_upsampled_point) * (factor - 1);
        const Float4 values = distance_weights * rung.squared_distances[depth].get_group(group) +
                              luma_weights * rung.squared_lumas[depth].get_group(group) +
                              price * rung.point_counts.get_group(group);
        const float node_size = rung_index + depth == 0 ? HUGE_VALF : rung.node_size / (1 << depth);
        best_depth.add_values(min_node_sizes <= node_size ? values : HUGE_VALF, Int4{} + depth);
      }
      const Float4 values = best_form.values + best_depth.values;
      best.add_values(previous_rungs == rung_index ? (1 - previous_rung_discount) * values : values,
                      best_form.indices + best_depth.indices + (rung_index << rung_shift));
    }
    for (int lane = 0; lane < SliceValues::group_size; ++lane) {
      const int index = best.indices[lane];
      choice.options[first_slice + lane] = {static_cast<std::uint8_t>(index >> rung_shift),
                                            static_cast<Form>(index >> form_shift & 3),
                                            static_cast<std::uint8_t>(index & 3)};
    }
  }
  choice.trunk_form = std::ranges::min(all_forms, {}, [&](Form form) {
    return is_allowed(form) ? size_price * offer->get_trunk_size(form) +
                                  decode_price * offer->get_trunk_decode_cost(form)
                            : HUGE_VALF;
  });
  evaluate_choice(choice);
  if (!is_tile) return choice;

  const SliceChoice omission = choose_minimum(limits);
  const auto compute_value = [&](const SliceChoice& candidate) {
    const bool is_held = has_history && candidate.is_omitted == held_choice.is_omitted;
    return (is_held ? 1 - previous_rung_discount : 1) *
           (candidate.loss + compute_price(candidate.costs, unit_prices));
  };
  return compute_value(omission) <= compute_value(choice) ? omission : choice;
}

SliceChoice StreamSelector::choose_minimum(const SliceLimits& limits) const {
  SliceChoice choice{.trunk_form = limits.allows_deltas ? Form::Delta : Form::Key,
                     .is_omitted = is_tile};
  evaluate_choice(choice);
  return choice;
}

void StreamSelector::restore_choice(const SliceLimits& limits) {
  const std::span<const SliceOffer::Rung> rungs = get_allowed_rungs(*offer, limits);
  for (int slice = 0; slice < get_slice_count(); ++slice) {
    SliceOption& option = held_choice.options[slice];
    option.rung_index = std::min<int>(option.rung_index, std::ssize(rungs) - 1);
    // Half of the size is a margin against flicker at the limit of the resolution.
    while (option.rung_index > 0 &&
           2 * rungs[option.rung_index].node_size < weights.min_node_sizes.get_value(slice))
      --option.rung_index;
    option.upsampling_depth =
        std::min(option.upsampling_depth, rungs[option.rung_index].role.upsampling_depth);
    if (option.form == Form::Delta && !limits.allows_deltas) option.form = Form::Key;
  }
  evaluate_choice(held_choice);
}

void StreamSelector::improve_slice(const SliceLimits& limits, const Resources& unit_prices,
                                   int slice, SliceChoice& choice, Resources& room) const {
  constexpr float min_remainder_ratio = 0.25F;  // Of an option's gain to its added price.
  const std::span<const SliceOffer::Rung> rungs = get_allowed_rungs(*offer, limits);
  SliceOption& best = choice.options[slice];
  const float loss = get_loss(slice, best);
  const Resources costs = get_costs(rungs[best.rung_index], slice, best);
  add_resources(costs, 1, room);
  const float price = compute_price(costs, unit_prices);
  float best_ratio = min_remainder_ratio;
  for (std::uint8_t rung_index = best.rung_index; rung_index < rungs.size(); ++rung_index) {
    const SliceOffer::Rung& rung = rungs[rung_index];
    for (std::uint8_t depth = 0; depth <= rung.role.upsampling_depth; ++depth) {
      const float gain = loss - get_rung_loss(weights, rung, slice, depth);
      const bool is_level_useful =
          weights.min_node_sizes.get_value(slice) <= rung.node_size / (1 << depth);
      if (gain <= previous_rung_discount * loss || !is_level_useful) continue;
      for (const Form form : all_forms) {
        const SliceOption option{rung_index, form, depth};
        const Resources option_costs = get_costs(rung, slice, option);
        const float ratio =
            gain / std::max(compute_price(option_costs, unit_prices) - price, 1e-9F);
        if (ratio <= best_ratio || (form == Form::Delta && !limits.allows_deltas) ||
            !is_within(option_costs, room))
          continue;
        best_ratio = ratio;
        best = option;
      }
    }
  }
  add_resources(get_costs(rungs[best.rung_index], slice, best), -1, room);
}

void StreamSelector::evaluate_choice(SliceChoice& choice) const {
  Resources costs{};
  float loss = 0;
  if (choice.is_omitted) {
    // The rung counts the nodes of the trunk, which are about those of an upsampled base layer.
    const SliceOffer::Rung& rung = offer->get_fallback_rung();
    for (int slice = 0; slice < get_slice_count(); ++slice) {
      costs[point_resource] += rung.point_counts.get_value(slice);
      loss += get_rung_loss(weights, rung, slice, std::min<int>(rung.role.upsampling_depth, 1));
    }
  } else {
    costs = {offer->get_trunk_size(choice.trunk_form),
             offer->get_trunk_decode_cost(choice.trunk_form), 0};
    for (int slice = 0; slice < get_slice_count(); ++slice) {
      const SliceOption& option = choice.options[slice];
      add_resources(get_costs(offer->get_rungs()[option.rung_index], slice, option), 1, costs);
      loss += get_loss(slice, option);
    }
  }
  choice.costs = costs;
  choice.loss = loss;
}

float StreamSelector::get_loss(int slice, const SliceOption& option) const {
  return get_rung_loss(weights, offer->get_rungs()[option.rung_index], slice,
                       option.upsampling_depth);
}

int StreamSelector::count_layers(const SliceChoice& choice) const {
  if (choice.is_omitted) return 0;
  const std::span options = std::span(choice.options).first(get_slice_count());
  const std::size_t top_index = std::ranges::max(options, {}, &SliceOption::rung_index).rung_index;
  return offer->get_rungs()[std::min(top_index, offer->get_rungs().size() - 1)].layer_index + 1;
}

DecodedSlices list_slices(const SliceOffer& offer, const SliceChoice& choice, int layer_count) {
  const std::span<const SliceOffer::Rung> rungs = offer.get_rungs();
  int top_index = 0;
  while (top_index + 1 < std::ssize(rungs) && rungs[top_index + 1].layer_index < layer_count)
    ++top_index;
  std::array<SliceMask, max_layer_count> rung_slices{};
  for (int slice = 0; slice < offer.get_layout().slice_count; ++slice)
    rung_slices[std::min<int>(choice.options[slice].rung_index, top_index)] |= get_slice_bit(slice);
  DecodedSlices slices{};
  const int trunk_index = rungs.front().layer_index;
  for (int index = 0; index <= top_index; ++index) {
    const SliceOffer::Rung& rung = rungs[index];
    for (LayerMask mask = get_rung_layers(rung.layer_index, rung.role); mask != 0;
         mask &= mask - 1) {
      const int layer_index = std::countr_zero(mask);
      slices[layer_index] |= layer_index > trunk_index ? rung_slices[index] : index == 0;
    }
  }
  return slices;
}

}  // namespace voxcast
