#include "slice_selector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace voxcast {
namespace {

constexpr int option_index_mask = 63;
// A new choice fills the budget to the first factors, and holds up to the second.
constexpr Resources fill_factors = {1, 1, 0.96F}, hold_factors = {1.07F, 1.07F, 1};

Resources multiply_resources(const Resources& left, const Resources& right) {
  return {left[0] * right[0], left[1] * right[1], left[2] * right[2]};
}

bool is_within(const Resources& costs, const Resources& capacity) {
  return costs[0] <= capacity[0] && costs[1] <= capacity[1] && costs[2] <= capacity[2];
}

void add_resources(const Resources& term, float factor, Resources& sum) {
  for (std::size_t index = 0; index < sum.size(); ++index) sum[index] += factor * term[index];
}

bool is_dominated(const SliceOption& option, const SliceOption& other) {
  return other.needs_trunk <= option.needs_trunk &&
         other.squared_distance_m2 <= option.squared_distance_m2 &&
         other.squared_luma <= option.squared_luma && is_within(other.costs, option.costs) &&
         other.costs != option.costs;
}

}  // namespace

FrameOffer::FrameOffer(std::vector<SliceOffer> slices, std::vector<Resources> trunk_costs)
    : slices_(std::move(slices)), trunk_costs_(std::move(trunk_costs)) {
  for (SliceOffer& slice : slices_) {
    std::vector<SliceOption> options;
    for (const SliceOption& option : slice.options) {
      const auto dominates = [&](const SliceOption& other) { return is_dominated(option, other); };
      if (options.empty() ||
          (options.size() <= option_index_mask && std::ranges::none_of(slice.options, dominates)))
        options.push_back(option);
    }
    slice.options = std::move(options);
    first_groups_.push_back(groups_.size());
    const float trunk_share =
        1.0F / std::ranges::count(slices_, slice.tile_index, &SliceOffer::tile_index);
    // Copies of the last option fill its group.
    for (std::size_t index = 0; index < slice.options.size() || index % 4 != 0; ++index) {
      if (index % 4 == 0) groups_.emplace_back();
      const SliceOption& option = slice.options[std::min(index, slice.options.size() - 1)];
      Resources costs = option.costs;
      if (option.needs_trunk) add_resources(trunk_costs_[slice.tile_index], trunk_share, costs);
      OptionGroup& group = groups_.back();
      group.squared_distance_m2[index % 4] = option.squared_distance_m2;
      group.squared_luma[index % 4] = option.squared_luma;
      for (std::size_t resource = 0; resource < costs.size(); ++resource)
        group.costs[resource][index % 4] = costs[resource];
    }
  }
  first_groups_.push_back(groups_.size());
}

Resources FrameOffer::sum_costs(std::span<const int> option_indices) const {
  Resources sum{};
  std::uint64_t paid_tiles = 0;
  for (std::size_t index = 0; index < slices_.size(); ++index) {
    const SliceOffer& slice = slices_[index];
    const SliceOption& option = slice.options[option_indices[index]];
    add_resources(option.costs, 1, sum);
    if (!option.needs_trunk || (paid_tiles >> slice.tile_index & 1) != 0) continue;
    paid_tiles |= std::uint64_t{1} << slice.tile_index;
    add_resources(trunk_costs_[slice.tile_index], 1, sum);
  }
  return sum;
}

void compute_slice_weights(std::span<const SliceOffer> slices, const std::optional<HeadPose>& pose,
                           float luma_loss_factor, std::vector<SliceWeight>& weights) {
  constexpr float view_margin_rad = 0.25F, unseen_weight = 0.01F;
  constexpr float min_squared_distance_m2 = 0.25F, default_squared_distance_m2 = 9;
  constexpr float max_distance_scale = 1e20F;  // Keeps every loss finite.
  const HeadPose view = pose.value_or(HeadPose{});
  const float half_angle_rad = std::min(view.field_of_view_rad / 2 + view_margin_rad, 3.0F);
  const float cosine = std::cos(half_angle_rad), sine = std::sin(half_angle_rad);
  const float inverse_length = 1 / std::hypot(view.forward[0], view.forward[1], view.forward[2]);
  weights.resize(slices.size());
  float weight_sum = 1e-30F;
  for (std::size_t index = 0; index < slices.size(); ++index) {
    const SliceOffer& slice = slices[index];
    float squared_distance = 0, squared_radius = 1e-6F, depth = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const float half_edge = (slice.bounds.max[axis] - slice.bounds.min[axis]) / 2;
      const float offset = slice.bounds.min[axis] + half_edge - view.position[axis];
      squared_distance += offset * offset;
      squared_radius += half_edge * half_edge / 3;
      depth += offset * view.forward[axis] * inverse_length;
    }
    // The slice counts as a ball, of which a fraction lies inside the view cone.
    const float inside_m =
        depth * sine - std::sqrt(std::max(squared_distance - depth * depth, 0.0F)) * cosine;
    const float visibility =
        pose ? std::clamp(0.5F + inside_m / (2 * std::sqrt(squared_radius)), unseen_weight, 1.0F)
             : 1;
    const float inverse_square = 1 / (pose ? std::max(squared_distance, min_squared_distance_m2)
                                           : default_squared_distance_m2);
    const float weight = slice.area_m2 * visibility * inverse_square;
    weights[index] = {slice.priority * weight * inverse_square, slice.priority * weight};
    weight_sum += weight;
  }
  const float distance_scale = view.pixels_per_radian * view.pixels_per_radian / weight_sum;
  if (pose && !(pose->is_finite() && std::isfinite(inverse_length + weight_sum) &&
                distance_scale < max_distance_scale))
    return compute_slice_weights(slices, std::nullopt, luma_loss_factor, weights);
  for (SliceWeight& weight : weights)
    weight = {weight.distance * distance_scale, weight.luma * (luma_loss_factor / weight_sum)};
}

std::span<const int> SliceSelector::select_options(const FrameOffer& offer,
                                                   const std::optional<HeadPose>& pose,
                                                   const Resources& budget) {
  constexpr float max_moved_weight = 0.15F, max_budget_growth = 1.15F;
  const std::span<const SliceOffer> slices = offer.get_slices();
  ++frame_index_;
  compute_slice_weights(slices, pose, options_.luma_loss_factor, weights_);
  const float moved_weight = restore_previous_choice(offer);
  const bool holds = is_within(current_.costs, multiply_resources(budget, hold_factors));
  const bool has_budget_grown = !is_within(
      budget, multiply_resources(searched_budget_,
                                 {max_budget_growth, max_budget_growth, max_budget_growth}));
  const bool searches = !holds || moved_weight > max_moved_weight || has_budget_grown ||
                        frame_index_ >= search_frame_index_ + options_.search_interval;
  if (searches) {
    search_frame_index_ = frame_index_;
    searched_budget_ = budget;
    search_choice(offer, multiply_resources(budget, fill_factors));
    if (!holds || best_.loss < (1 - options_.min_relative_gain) * current_.loss)
      std::swap(current_, best_);
  }
  for (std::size_t index = 0; index < slices.size(); ++index) {
    History& history = histories_[slices[index].id];
    history.option = slices[index].options[current_.option_indices[index]];
    history.frame_index = frame_index_;
    if (searches) history.luma_weight = weights_[index].luma;
  }
  return current_.option_indices;
}

float SliceSelector::restore_previous_choice(const FrameOffer& offer) {
  const std::span<const SliceOffer> slices = offer.get_slices();
  current_.option_indices.assign(slices.size(), 0);
  float weight_sum = 1e-30F, moved_weight = 0;
  for (std::size_t index = 0; index < slices.size(); ++index) {
    const SliceOffer& slice = slices[index];
    if (slice.id >= std::ssize(histories_)) histories_.resize(slice.id + 1);
    const History& history = histories_[slice.id];
    weight_sum += weights_[index].luma;
    if (history.frame_index != frame_index_ - 1) {
      moved_weight = HUGE_VALF;
      continue;
    }
    moved_weight += std::abs(weights_[index].luma - history.luma_weight);
    // The same level in another form will do; without the level, the slice needs a new choice.
    int match = -1;
    for (int option_index = 0; option_index < std::ssize(slice.options); ++option_index) {
      const SliceOption& option = slice.options[option_index];
      if (!option.has_same_level(history.option)) continue;
      match = option_index;
      if (option.form == history.option.form) break;
    }
    if (match < 0) moved_weight = HUGE_VALF;
    current_.option_indices[index] = std::max(match, 0);
  }
  evaluate_choice(offer, current_);
  return moved_weight / weight_sum;
}

void SliceSelector::search_choice(const FrameOffer& offer, const Resources& capacity) {
  constexpr int max_tuning_pass_count = 10, max_pass_count = 40;
  constexpr float min_price = 1e-3F, max_price = 1e6F, target_usage = 0.975F, min_usage = 0.93F;
  best_.option_indices.assign(offer.get_slices().size(), 0);
  evaluate_choice(offer, best_);
  if (!is_within(best_.costs, capacity)) return;
  Resources steps = {2, 2, 2}, previous_errors{};
  bool has_choice = false;
  for (int pass = 0; pass < (has_choice ? max_tuning_pass_count : max_pass_count); ++pass) {
    choose_at_prices(
        offer, {prices_[0] / capacity[0], prices_[1] / capacity[1], prices_[2] / capacity[2]});
    const Resources costs = trial_.costs;
    const bool is_feasible = is_within(costs, capacity);
    // A resource that is left over should be nearly free.
    float unused_value = 0;
    for (std::size_t index = 0; index < prices_.size(); ++index)
      unused_value += prices_[index] * std::max(min_usage - costs[index] / capacity[index], 0.0F);
    const bool is_settled = is_feasible && unused_value < 0.01F * trial_.loss;
    has_choice |= is_feasible;
    if (is_feasible && trial_.loss < best_.loss) std::swap(best_, trial_);
    if (is_settled) break;
    for (std::size_t index = 0; index < prices_.size(); ++index) {
      float error = std::clamp(costs[index] / capacity[index] - target_usage, -0.6F, 1.0F);
      // Prices that only rise must end at a choice that fits.
      if (pass >= max_tuning_pass_count) error = std::max(error, 0.05F);
      steps[index] = error * previous_errors[index] < 0 ? steps[index] / 2
                                                        : std::min(1.5F * steps[index], 8.0F);
      previous_errors[index] = error;
      const float factor = 1 + steps[index] * std::abs(error);
      prices_[index] = std::clamp(error > 0 ? prices_[index] * factor : prices_[index] / factor,
                                  min_price, max_price);
    }
  }
  spend_remainder(offer, capacity);
}

void SliceSelector::choose_at_prices(const FrameOffer& offer, const Resources& unit_prices) {
  trial_.option_indices.resize(weights_.size());
  for (std::size_t slice = 0; slice < weights_.size(); ++slice) {
    const int previous_index = current_.option_indices[slice];
    const float discount = histories_[offer.slices_[slice].id].frame_index == frame_index_ - 1
                               ? options_.previous_option_discount
                               : 0;
    const SliceWeight weight = weights_[slice];
    Float4 least = Float4{} + HUGE_VALF;
    Int4 indices = {0, 1, 2, 3};
    for (std::uint32_t index = offer.first_groups_[slice]; index < offer.first_groups_[slice + 1];
         ++index, indices += 4) {
      const FrameOffer::OptionGroup& group = offer.groups_[index];
      Float4 values = weight.distance * group.squared_distance_m2 +
                      weight.luma * group.squared_luma + unit_prices[0] * group.costs[0] +
                      unit_prices[1] * group.costs[1] + unit_prices[2] * group.costs[2];
      values -= std::bit_cast<Float4>(std::bit_cast<Int4>(discount * values) &
                                      (indices == previous_index));
      // The lowest bits of each value carry its index through the minimum.
      values = std::bit_cast<Float4>((std::bit_cast<Int4>(values) & ~option_index_mask) | indices);
      least = values < least ? values : least;
    }
    trial_.option_indices[slice] = std::min(
        std::bit_cast<int>(std::min({least[0], least[1], least[2], least[3]})) & option_index_mask,
        static_cast<int>(offer.slices_[slice].options.size()) - 1);
  }
  evaluate_choice(offer, trial_);
}

// Prices leave a remainder, since options are discrete. It goes to the slices with the most loss.
void SliceSelector::spend_remainder(const FrameOffer& offer, const Resources& capacity) {
  constexpr std::size_t max_slice_count = 8;
  const std::span<const SliceOffer> slices = offer.get_slices();
  slice_order_.resize(slices.size());
  std::iota(slice_order_.begin(), slice_order_.end(), 0);
  const auto first_slices = std::span(slice_order_).first(std::min(slices.size(), max_slice_count));
  std::ranges::partial_sort(slice_order_, slice_order_.begin() + std::ssize(first_slices),
                            std::greater(), [&](int index) {
                              return get_loss(index,
                                              slices[index].options[best_.option_indices[index]]);
                            });
  for (const int index : first_slices) {
    const std::vector<SliceOption>& options = slices[index].options;
    int& choice = best_.option_indices[index];
    const bool has_trunk = options[choice].needs_trunk;
    Resources room = capacity;
    add_resources(best_.costs, -1, room);
    add_resources(options[choice].costs, 1, room);
    const int first_choice = choice;
    float least_loss = (1 - options_.previous_option_discount) * get_loss(index, options[choice]);
    for (int option_index = 1; option_index < std::ssize(options); ++option_index) {
      const float loss = get_loss(index, options[option_index]);
      if (loss >= least_loss || options[option_index].needs_trunk != has_trunk ||
          !is_within(options[option_index].costs, room))
        continue;
      least_loss = loss;
      choice = option_index;
    }
    add_resources(options[first_choice].costs, -1, best_.costs);
    add_resources(options[choice].costs, 1, best_.costs);
  }
  evaluate_choice(offer, best_);
}

void SliceSelector::evaluate_choice(const FrameOffer& offer, Choice& choice) const {
  choice.costs = offer.sum_costs(choice.option_indices);
  choice.loss = 0;
  for (std::size_t index = 0; index < weights_.size(); ++index)
    choice.loss += get_loss(index, offer.slices_[index].options[choice.option_indices[index]]);
}

float SliceSelector::get_loss(std::size_t slice_index, const SliceOption& option) const {
  return weights_[slice_index].distance * option.squared_distance_m2 +
         weights_[slice_index].luma * option.squared_luma;
}

}  // namespace voxcast
