#include "delivery/sender/slice_selector.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "codec/ladder.h"

// journal/slice-design.md and journal/slice-selection.md have the effect of these numbers.
namespace voxcast {
namespace {

// A new choice fills the budget to the first factors, and holds up to the second.
constexpr Resources fill_factors = {1, 1, 0.96F}, hold_factors = {1.07F, 1.07F, 1};
// A choice holds until another lowers the loss by the first fraction. One that lowers no slice's
// rung needs only the second; one that saves the first fraction of the bytes may lose the second.
constexpr float min_relative_gain = 0.1F, negligible_loss = 0.02F;
// When it changes, each slice's previous rung seems cheaper by this fraction.
constexpr float previous_rung_discount = 0.15F;
// Better choices are sought after this many frames, or once this fraction of the weight has moved
// between slices, or the budget has grown by this factor.
constexpr int search_interval = 8;
constexpr float max_moved_weight = 0.15F;
constexpr float max_budget_growth = 1.15F;
// A search aims at the first fraction of each capacity. Below the second, a resource is left over.
constexpr float target_usage = 0.975F, min_usage = 0.93F;
// Even bytes that are left over cost the relay and the network: twice as many must lower the loss
// by about this fraction.
constexpr float min_size_elasticity = 0.12F;
constexpr float min_price = 1e-3F, max_price = 1e9F;
constexpr float max_capacity = 1e9F;

Resources multiply_resources(const Resources& left, const Resources& right) {
  return {left[0] * right[0], left[1] * right[1], left[2] * right[2]};
}

Resources divide_resources(const Resources& left, const Resources& right) {
  return {left[0] / right[0], left[1] / right[1], left[2] / right[2]};
}

bool is_within(const Resources& costs, const Resources& capacity) {
  return costs[0] <= capacity[0] && costs[1] <= capacity[1] && costs[2] <= capacity[2];
}

void add_resources(const Resources& term, float factor, Resources& sum) {
  for (std::size_t index = 0; index < sum.size(); ++index) sum[index] += factor * term[index];
}

float compute_price(const Resources& costs, const Resources& unit_prices) {
  return std::inner_product(costs.begin(), costs.end(), unit_prices.begin(), 0.0F);
}

float get_point_factor(int upsampling_depth) {
  static_assert(typical_upsampling_factor == 4);
  return static_cast<float>(1 << 2 * upsampling_depth);
}

Resources get_costs(const SliceOffer& offer, int slice, const SliceOption& option) {
  const SliceOffer::Rung& rung = offer.get_rungs()[option.rung_index];
  const auto form = static_cast<int>(option.form);
  const float coded_count = rung.point_counts.get_value(slice);
  const float point_count = coded_count * get_point_factor(option.upsampling_depth);
  return {rung.sizes[form].get_value(slice),
          rung.decode_costs[form].get_value(slice) +
              static_cast<float>(cost_per_upsampled_point) * (point_count - coded_count),
          point_count};
}

Resources get_min_prices(const SliceChoice& choice, const Resources& capacity) {
  const float size_price =
      min_size_elasticity * choice.loss * capacity[size_resource] / choice.costs[size_resource];
  return {std::clamp(size_price, min_price, max_price), min_price, min_price};
}

bool is_worth_change(const SliceChoice& choice, const SliceChoice& next, int slice_count) {
  const bool is_refinement = std::ranges::equal(
      std::span(choice.options).first(slice_count), std::span(next.options).first(slice_count),
      std::less_equal(), &SliceOption::rung_index, &SliceOption::rung_index);
  const bool saves_bytes =
      next.costs[size_resource] < (1 - min_relative_gain) * choice.costs[size_resource];
  const float min_gain = saves_bytes     ? -negligible_loss
                         : is_refinement ? negligible_loss
                                         : min_relative_gain;
  return next.loss < (1 - min_gain) * choice.loss;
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

const SliceChoice& SliceSelector::update_choice(const SliceOffer& offer, const HeadPose& pose,
                                                const SliceLimits& limits) {
  limits_ = limits;
  for (float& capacity : limits_.budget) capacity = std::clamp(capacity, 1.0F, max_capacity);
  has_history_ = std::exchange(generation_, offer.get_generation()) == offer.get_generation();
  compute_slice_weights(offer.get_layout(), pose, weights_);
  compute_slice_hints(offer, weights_, hints_);
  const float moved_weight = restore_choice(offer);
  const bool holds =
      has_history_ && is_within(choice_.costs, multiply_resources(limits_.budget, hold_factors));
  const bool have_limits_grown =
      limits.layer_count > searched_limits_.layer_count ||
      !is_within(limits_.budget,
                 multiply_resources(searched_limits_.budget,
                                    {max_budget_growth, max_budget_growth, max_budget_growth}));
  if (holds && moved_weight <= max_moved_weight && !have_limits_grown &&
      ++frames_since_search_ < search_interval)
    return choice_;

  frames_since_search_ = 0;
  searched_limits_ = limits_;
  searched_weights_ = weights_.luma_weights;
  const SliceChoice best = search_choice(offer, multiply_resources(limits_.budget, fill_factors));
  if (!holds || is_worth_change(choice_, best, offer.get_layout().slice_count)) choice_ = best;
  return choice_;
}

SliceChoice SliceSelector::reduce_choice(const SliceOffer& offer, int step) const {
  Resources unit_prices = divide_resources(prices_, limits_.budget);
  unit_prices[size_resource] = std::ldexp(unit_prices[size_resource], step);
  return choose_at_prices(offer, unit_prices);
}

bool SliceSelector::has_spare_bytes() const {
  return choice_.costs[size_resource] < min_usage * limits_.budget[size_resource] &&
         prices_[size_resource] <= 2 * get_min_prices(choice_, limits_.budget)[size_resource];
}

// Fits the previous choice to this frame. Returns the fraction of the weight that has moved between
// slices since the last search.
float SliceSelector::restore_choice(const SliceOffer& offer) {
  const std::span<const SliceOffer::Rung> rungs = offer.get_rungs().first(count_rungs(offer));
  float weight_sum = 1e-30F, moved_weight = 0;
  for (int slice = 0; slice < offer.get_layout().slice_count; ++slice) {
    SliceOption& option = choice_.options[slice];
    option.rung_index = std::min<int>(option.rung_index, std::ssize(rungs) - 1);
    // Half of the size is a margin against flicker at the limit of the resolution.
    while (option.rung_index > 0 &&
           2 * rungs[option.rung_index].node_size < weights_.min_node_sizes.get_value(slice))
      --option.rung_index;
    option.upsampling_depth =
        std::min(option.upsampling_depth, rungs[option.rung_index].role.upsampling_depth);
    if (option.form == Form::Delta && !limits_.allows_deltas) option.form = Form::Key;
    const float weight = weights_.luma_weights.get_value(slice);
    weight_sum += weight;
    moved_weight += std::abs(weight - searched_weights_.get_value(slice));
  }
  evaluate_choice(offer, choice_);
  return moved_weight / weight_sum;
}

SliceChoice SliceSelector::search_choice(const SliceOffer& offer, const Resources& capacity) {
  constexpr int max_tuning_pass_count = 10, max_pass_count = 40;
  SliceChoice best{.trunk_form = limits_.allows_deltas ? Form::Delta : Form::Key};
  evaluate_choice(offer, best);
  if (best.costs[size_resource] > capacity[size_resource] ||
      best.costs[point_resource] > capacity[point_resource])
    return best;
  Resources steps = {2, 2, 2}, previous_errors{};
  bool has_choice = false;
  for (int pass = 0; pass < (has_choice ? max_tuning_pass_count : max_pass_count); ++pass) {
    const SliceChoice trial = choose_at_prices(offer, divide_resources(prices_, capacity));
    const Resources usage = divide_resources(trial.costs, capacity);
    const bool is_feasible = is_within(trial.costs, capacity);
    if (is_feasible && (!has_choice || trial.loss < best.loss)) best = trial;
    has_choice |= is_feasible;
    // A resource that is left over should be nearly free.
    const Resources min_prices = get_min_prices(trial, capacity);
    float unused_value = 0;
    for (std::size_t index = 0; index < prices_.size(); ++index) {
      unused_value += std::abs(prices_[index] - min_prices[index]) *
                      std::max(min_usage - usage[index], 0.0F) *
                      (index == size_resource ? usage[index] : 1);
    }
    if (is_feasible && unused_value < 0.01F * trial.loss) break;
    for (std::size_t index = 0; index < prices_.size(); ++index) {
      float error = std::clamp(usage[index] - target_usage, -0.6F, 1.0F);
      // Prices that only rise must end at a choice that fits.
      if (pass >= max_tuning_pass_count) error = usage[index] > 1 ? std::max(error, 0.05F) : 0;
      steps[index] = error * previous_errors[index] < 0 ? steps[index] / 2
                                                        : std::min(1.5F * steps[index], 8.0F);
      previous_errors[index] = error;
      const float factor = 1 + steps[index] * std::abs(error);
      prices_[index] = std::clamp(error > 0 ? prices_[index] * factor : prices_[index] / factor,
                                  min_prices[index], max_price);
    }
  }
  // Prices that found nothing would be far too high for the next budget.
  if (!has_choice) prices_ = {1, 1, 1};
  spend_remainder(offer, capacity, best);
  return best;
}

// The best form of a rung does not depend on its upsampling depth, so the two are chosen apart.
SliceChoice SliceSelector::choose_at_prices(const SliceOffer& offer,
                                            const Resources& unit_prices) const {
  constexpr int form_shift = 2, rung_shift = 4;
  const auto [size_price, decode_price, point_price] = unit_prices;
  const auto is_allowed = [&](Form form) { return form != Form::Delta || limits_.allows_deltas; };
  const std::span<const SliceOffer::Rung> rungs = offer.get_rungs().first(count_rungs(offer));
  SliceChoice choice;
  for (int group = 0; group < offer.get_layout().count_groups(); ++group) {
    const int first_slice = group * SliceValues::group_size;
    const Float4 distance_weights = weights_.distance_weights.get_group(group);
    const Float4 luma_weights = weights_.luma_weights.get_group(group);
    const Float4 min_node_sizes = weights_.min_node_sizes.get_group(group);
    Int4 previous_rungs{};
    for (int lane = 0; lane < SliceValues::group_size; ++lane)
      previous_rungs[lane] = has_history_ ? choice_.options[first_slice + lane].rung_index : -1;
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
    return is_allowed(form) ? size_price * offer.get_trunk_size(form) +
                                  decode_price * offer.get_trunk_decode_cost(form)
                            : HUGE_VALF;
  });
  evaluate_choice(offer, choice);
  return choice;
}

// Prices leave a remainder, since options are discrete. It goes to the slices with the most loss,
// each of which takes the step with the most gain for its price.
void SliceSelector::spend_remainder(const SliceOffer& offer, const Resources& capacity,
                                    SliceChoice& choice) const {
  constexpr int max_visited_slice_count = 8;
  constexpr float min_remainder_ratio = 0.25F;  // Of an option's gain to its added price.
  const int slice_count = offer.get_layout().slice_count;
  std::array<std::pair<float, int>, max_slice_count> losses;
  for (int slice = 0; slice < slice_count; ++slice)
    losses[slice] = {get_loss(offer, slice, choice.options[slice]), slice};
  const auto visited = std::span(losses).first(std::min(slice_count, max_visited_slice_count));
  std::ranges::partial_sort(losses.begin(), losses.begin() + std::ssize(visited),
                            losses.begin() + slice_count, std::greater());
  const int rung_count = count_rungs(offer);
  const Resources unit_prices = divide_resources(prices_, capacity);
  for (const auto& [loss, slice] : visited) {
    SliceOption& best = choice.options[slice];
    const Resources costs = get_costs(offer, slice, best);
    add_resources(costs, -1, choice.costs);
    Resources room = capacity;
    add_resources(choice.costs, -1, room);
    const float price = compute_price(costs, unit_prices);
    float best_ratio = min_remainder_ratio;
    for (std::uint8_t rung_index = best.rung_index; rung_index < rung_count; ++rung_index) {
      const SliceOffer::Rung& rung = offer.get_rungs()[rung_index];
      for (std::uint8_t depth = 0; depth <= rung.role.upsampling_depth; ++depth) {
        const float gain = loss - get_loss(offer, slice, {rung_index, Form::Key, depth});
        if (gain <= previous_rung_discount * loss || !is_level_useful(rung, slice, depth)) continue;
        for (const Form form : all_forms) {
          const SliceOption option{rung_index, form, depth};
          const Resources option_costs = get_costs(offer, slice, option);
          const float ratio =
              gain / std::max(compute_price(option_costs, unit_prices) - price, 1e-9F);
          if (ratio <= best_ratio || (form == Form::Delta && !limits_.allows_deltas) ||
              !is_within(option_costs, room))
            continue;
          best_ratio = ratio;
          best = option;
        }
      }
    }
    add_resources(get_costs(offer, slice, best), 1, choice.costs);
  }
  evaluate_choice(offer, choice);
}

void SliceSelector::evaluate_choice(const SliceOffer& offer, SliceChoice& choice) const {
  Resources costs = {offer.get_trunk_size(choice.trunk_form),
                     offer.get_trunk_decode_cost(choice.trunk_form), 0};
  float loss = 0;
  for (int slice = 0; slice < offer.get_layout().slice_count; ++slice) {
    add_resources(get_costs(offer, slice, choice.options[slice]), 1, costs);
    loss += get_loss(offer, slice, choice.options[slice]);
  }
  choice.costs = costs;
  choice.loss = loss;
}

float SliceSelector::get_loss(const SliceOffer& offer, int slice, const SliceOption& option) const {
  const SliceOffer::Rung& rung = offer.get_rungs()[option.rung_index];
  return weights_.distance_weights.get_value(slice) *
             rung.squared_distances[option.upsampling_depth].get_value(slice) +
         weights_.luma_weights.get_value(slice) *
             rung.squared_lumas[option.upsampling_depth].get_value(slice);
}

bool SliceSelector::is_level_useful(const SliceOffer::Rung& rung, int slice, int depth) const {
  return weights_.min_node_sizes.get_value(slice) <= rung.node_size / (1 << depth);
}

int SliceSelector::count_rungs(const SliceOffer& offer) const {
  const std::span<const SliceOffer::Rung> rungs = offer.get_rungs();
  const auto end = std::ranges::lower_bound(rungs.subspan(1), limits_.layer_count, {},
                                            &SliceOffer::Rung::layer_index);
  return 1 + static_cast<int>(end - rungs.subspan(1).begin());
}

}  // namespace voxcast
