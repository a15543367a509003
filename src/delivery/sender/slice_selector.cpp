#include "delivery/sender/slice_selector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <utility>

// journal/slice-design.md and journal/slice-selection.md have the effect of these numbers.
namespace voxcast {
namespace {

// A new choice fills the budget to the first factors, and holds up to the second.
constexpr Resources fill_factors = {1, 1, 0.96F}, hold_factors = {1.07F, 1.07F, 1};
// A choice holds until another lowers the loss by the first fraction. One that lowers no slice's
// rung needs only the second; one that saves the first fraction of the bytes may lose half of the
// second, so that it undoes no such step.
constexpr float min_relative_gain = 0.1F, negligible_loss = 0.02F;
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

float sum_values(const SliceValues& values, int slice_count) {
  float sum = 0;
  for (int slice = 0; slice < slice_count; ++slice) sum += values.get_value(slice);
  return sum;
}

// Rounds up, so that the shares of all tiles leave nothing to the base layer.
std::uint16_t compute_share(float value, float sum) {
  const float fraction = value < sum ? value / sum : 1;
  return static_cast<std::uint16_t>(std::ceil(TileShares::whole * fraction));
}

}  // namespace

const SliceChoice& SliceSelector::update_choice(const SliceOffer& offer, const HeadPose& pose,
                                                const SliceLimits& limits) {
  start_frame(limits, {});
  active_streams_.push_back(&attach_offer(0, offer));
  weigh_streams(pose);
  update_streams();
  return get_choice();
}

void SliceSelector::update_choice(std::span<const TileOffer::Entry* const> tiles, bool covers_stage,
                                  const Resources& base_costs, const std::optional<HeadPose>& pose,
                                  const SliceLimits& limits) {
  start_frame(limits, base_costs);
  for (const TileOffer::Entry* tile : tiles) {
    if (tile->slices.get_rungs().empty()) continue;
    active_streams_.push_back(&attach_offer(tile->box.id, tile->slices));
    trunk_size_ += tile->slices.get_trunk_size(Form::Key);
  }
  totals_ = {.costs = base_costs};
  // The first tiles then take the weights and prices of the last frame that had slices.
  if (active_streams_.empty()) return;
  weigh_streams(pose);
  area_sum_ = distance_weight_sum_ = 0;
  for (const Stream* stream : active_streams_) {
    area_sum_ += sum_values(stream->offer->get_layout().areas, stream->get_slice_count());
    distance_weight_sum_ += sum_values(stream->weights.distance_weights, stream->get_slice_count());
  }
  // A gap between the tiles counts as one more of them.
  if (!covers_stage) area_sum_ += area_sum_ / active_streams_.size();
  const bool has_history = std::ranges::any_of(active_streams_, &Stream::has_history);
  for (Stream* stream : active_streams_) {
    assign_shares(*stream);
    // One new tile is no reason to change the others.
    if (!has_history || stream->has_history) continue;
    stream->held_choice = stream->choose_at_prices(limits_, get_unit_prices());
    stream->has_history = true;
  }
  update_streams();
}

void SliceSelector::refresh_tile(const TileOffer::Entry& tile) {
  const SliceOffer& offer = tile.slices;
  const bool is_known = has_stream(tile.box.id);
  if (is_known && streams_[tile.box.id]->frame_id == offer.get_frame_id() &&
      streams_[tile.box.id]->generation == offer.get_generation())
    return;
  Stream& stream = attach_offer(tile.box.id, offer);
  weight_scale_.compute_weights(offer.get_layout(), stream.weights);
  compute_slice_hints(offer, stream.weights, max_octave_, stream.hints);
  if (!is_known) assign_shares(stream);
  stream.restore_choice(limits_);
  SliceMask new_slices = offer.get_new_slices() & get_first_slices(stream.get_slice_count());
  const bool is_continued = is_known && stream.has_history;
  if (is_continued && new_slices == 0) return;

  const SliceChoice choice = stream.choose_at_prices(limits_, get_unit_prices());
  if (!is_continued || stream.held_choice.is_omitted) {
    stream.held_choice = choice;
  } else if (!choice.is_omitted) {
    for (; new_slices != 0; new_slices &= new_slices - 1)
      stream.held_choice.options[std::countr_zero(new_slices)] =
          choice.options[std::countr_zero(new_slices)];
    stream.evaluate_choice(stream.held_choice);
  }
}

SliceChoice SliceSelector::reduce_choice(int step, TileId tile_id) const {
  Resources unit_prices = get_unit_prices();
  unit_prices[size_resource] = std::ldexp(unit_prices[size_resource], step);
  return get_stream(tile_id).choose_at_prices(limits_, unit_prices);
}

bool SliceSelector::has_spare_bytes() const {
  return totals_.costs[size_resource] < min_usage * limits_.budget[size_resource] &&
         prices_[size_resource] <= 2 * get_min_prices(totals_, limits_.budget)[size_resource];
}

void SliceSelector::start_frame(const SliceLimits& limits, const Resources& base_costs) {
  limits_ = limits;
  for (float& capacity : limits_.budget) capacity = std::clamp(capacity, 1.0F, max_capacity);
  base_costs_ = base_costs;
  trunk_size_ = base_costs[size_resource];
  ++frame_number_;
  active_streams_.clear();
}

SliceSelector::Stream& SliceSelector::attach_offer(TileId tile_id, const SliceOffer& offer) {
  if (tile_id >= streams_.size()) streams_.resize(tile_id + 1);
  if (!streams_[tile_id]) streams_[tile_id] = std::make_unique<Stream>();
  Stream& stream = *streams_[tile_id];
  stream.has_history =
      stream.generation == offer.get_generation() && stream.frame_number + 1 >= frame_number_;
  stream.offer = &offer;
  stream.is_tile = tile_id != 0;
  stream.frame_number = frame_number_;
  stream.frame_id = offer.get_frame_id();
  stream.generation = offer.get_generation();
  return stream;
}

void SliceSelector::weigh_streams(const std::optional<HeadPose>& pose) {
  weight_scale_ = WeightScale(pose, active_streams_.size(), [&](std::size_t index) {
    return std::tie(active_streams_[index]->offer->get_layout(), active_streams_[index]->weights);
  });
  max_octave_ = -HUGE_VALF;
  for (const Stream* stream : active_streams_)
    max_octave_ =
        std::max(max_octave_, find_max_octave(stream->offer->get_layout(), stream->weights));
  for (Stream* stream : active_streams_)
    compute_slice_hints(*stream->offer, stream->weights, max_octave_, stream->hints);
}

void SliceSelector::assign_shares(Stream& stream) const {
  const int slice_count = stream.get_slice_count();
  stream.shares = {
      compute_share(sum_values(stream.offer->get_layout().areas, slice_count), area_sum_),
      compute_share(sum_values(stream.weights.distance_weights, slice_count),
                    distance_weight_sum_)};
}

void SliceSelector::update_streams() {
  for (Stream* stream : active_streams_) stream->restore_choice(limits_);
  totals_ = sum_choices(&Stream::held_choice);
  const bool holds = active_streams_.front()->has_history &&
                     is_within(totals_.costs, multiply_resources(limits_.budget, hold_factors));
  const bool have_limits_grown =
      limits_.layer_count > searched_limits_.layer_count ||
      !is_within(limits_.budget,
                 multiply_resources(searched_limits_.budget,
                                    {max_budget_growth, max_budget_growth, max_budget_growth}));
  if (holds && measure_moved_weight() <= max_moved_weight && !have_limits_grown &&
      ++frames_since_search_ < search_interval)
    return;

  frames_since_search_ = 0;
  searched_limits_ = limits_;
  for (Stream* stream : active_streams_) stream->searched_weights = stream->weights.luma_weights;
  const ChoiceTotals best = search_choice(multiply_resources(limits_.budget, fill_factors));
  if (holds && !is_worth_change(best)) return;
  totals_ = best;
  for (Stream* stream : active_streams_) stream->held_choice = stream->best_choice;
}

// Returns the fraction of the weight that has moved between slices since the last search.
float SliceSelector::measure_moved_weight() const {
  float weight_sum = 1e-30F, moved_weight = 0;
  for (const Stream* stream : active_streams_) {
    for (int slice = 0; slice < stream->get_slice_count(); ++slice) {
      const float weight = stream->weights.luma_weights.get_value(slice);
      weight_sum += weight;
      moved_weight += std::abs(weight - stream->searched_weights.get_value(slice));
    }
  }
  return moved_weight / weight_sum;
}

// Sets each stream's best_choice.
ChoiceTotals SliceSelector::search_choice(const Resources& capacity) {
  constexpr int max_tuning_pass_count = 10, max_pass_count = 40;
  for (Stream* stream : active_streams_) stream->best_choice = stream->choose_minimum(limits_);
  ChoiceTotals best = sum_choices(&Stream::best_choice);
  if (best.costs[size_resource] > capacity[size_resource] ||
      best.costs[point_resource] > capacity[point_resource])
    return best;
  Resources steps = {2, 2, 2}, previous_errors{};
  bool has_choice = false;
  for (int pass = 0; pass < (has_choice ? max_tuning_pass_count : max_pass_count); ++pass) {
    const Resources unit_prices = divide_resources(prices_, capacity);
    for (Stream* stream : active_streams_)
      stream->trial_choice = stream->choose_at_prices(limits_, unit_prices);
    const ChoiceTotals trial = sum_choices(&Stream::trial_choice);
    const Resources usage = divide_resources(trial.costs, capacity);
    const bool is_feasible = is_within(trial.costs, capacity);
    if (is_feasible && (!has_choice || trial.loss < best.loss)) {
      best = trial;
      for (Stream* stream : active_streams_) stream->best_choice = stream->trial_choice;
    }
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
  spend_remainder(capacity);
  return sum_choices(&Stream::best_choice);
}

// Prices leave a remainder, since options are discrete. It goes to the slices with the most loss.
void SliceSelector::spend_remainder(const Resources& capacity) {
  constexpr std::ptrdiff_t max_visited_slice_count = 8;
  losses_.clear();
  for (int index = 0; index < std::ssize(active_streams_); ++index) {
    const Stream& stream = *active_streams_[index];
    for (int slice = 0; slice < stream.get_slice_count() && !stream.best_choice.is_omitted; ++slice)
      losses_.push_back({stream.get_loss(slice, stream.best_choice.options[slice]), slice, index});
  }
  const auto visited =
      std::span(losses_).first(std::min(std::ssize(losses_), max_visited_slice_count));
  std::ranges::partial_sort(losses_, losses_.begin() + std::ssize(visited), std::greater());
  const Resources unit_prices = divide_resources(prices_, capacity);
  Resources room = capacity;
  add_resources(sum_choices(&Stream::best_choice).costs, -1, room);
  for (const SliceLoss& entry : visited) {
    Stream& stream = *active_streams_[entry.stream_index];
    stream.improve_slice(limits_, unit_prices, entry.slice, stream.best_choice, room);
  }
  for (Stream* stream : active_streams_) stream->evaluate_choice(stream->best_choice);
}

bool SliceSelector::is_worth_change(const ChoiceTotals& best) const {
  const bool is_refinement = std::ranges::all_of(active_streams_, [](const Stream* stream) {
    const int slice_count = stream->get_slice_count();
    return stream->best_choice.is_omitted <= stream->held_choice.is_omitted &&
           std::ranges::equal(std::span(stream->held_choice.options).first(slice_count),
                              std::span(stream->best_choice.options).first(slice_count),
                              std::less_equal(), &SliceOption::rung_index,
                              &SliceOption::rung_index);
  });
  const bool saves_bytes =
      best.costs[size_resource] < (1 - min_relative_gain) * totals_.costs[size_resource];
  const float min_gain = saves_bytes     ? -negligible_loss / 2
                         : is_refinement ? negligible_loss
                                         : min_relative_gain;
  return best.loss < (1 - min_gain) * totals_.loss;
}

ChoiceTotals SliceSelector::sum_choices(SliceChoice Stream::* choice) const {
  ChoiceTotals totals{.costs = base_costs_};
  for (const Stream* stream : active_streams_) {
    add_resources((stream->*choice).costs, 1, totals.costs);
    totals.loss += (stream->*choice).loss;
  }
  return totals;
}

// A tile is a large step from the base layer, so a choice counts as having every trunk.
Resources SliceSelector::get_min_prices(const ChoiceTotals& totals,
                                        const Resources& capacity) const {
  const float size_price = min_size_elasticity * totals.loss * capacity[size_resource] /
                           std::max(totals.costs[size_resource], trunk_size_);
  return {std::clamp(size_price, min_price, max_price), min_price, min_price};
}

Resources SliceSelector::get_unit_prices() const {
  return divide_resources(prices_, limits_.budget);
}

}  // namespace voxcast
