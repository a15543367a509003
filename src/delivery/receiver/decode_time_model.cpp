#include "delivery/receiver/decode_time_model.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace voxcast {
namespace {

constexpr double history_weight = 0.9;  // About ten frames.
// An outlier differs from its prediction by this factor and by this time, which is above the
// resolution of a browser's clock.
constexpr double outlier_factor = 1.4;
constexpr double outlier_seconds = 0.003;
// An early decode fixes the playout time, so a stall that follows is smoothed less.
constexpr Duration min_lead_time = 20ms;
constexpr Duration max_lead_time = 70ms;
constexpr double overrun_decay = 0.998;  // Halves in about 12 s.

}  // namespace

void DecodeTimeModel::add_sample(double cost, Duration duration) {
  if (cost <= 0) return;
  double seconds = to_seconds(std::clamp<Duration>(duration, 1us, 1s));
  const double predicted_seconds = cost * get_seconds_per_cost();
  if (cost_sum_ > 0) {
    peak_overrun_seconds_ =
        std::clamp(seconds - predicted_seconds, overrun_decay * peak_overrun_seconds_,
                   to_seconds(max_lead_time));
  }
  const double plausible_seconds =
      cost_sum_ == 0
          ? seconds
          : std::clamp(
                seconds,
                std::min(predicted_seconds / outlier_factor, predicted_seconds - outlier_seconds),
                std::max(predicted_seconds * outlier_factor, predicted_seconds + outlier_seconds));
  const double outlier = seconds == plausible_seconds ? 0 : seconds / cost;
  const double previous_outlier = std::exchange(previous_outlier_, outlier);
  const double estimate = get_seconds_per_cost();
  if (outlier > 0 && previous_outlier > 0 &&
      (outlier > estimate) == (previous_outlier > estimate)) {
    cost_sum_ = cost;
    seconds_sum_ = cost * (outlier > estimate ? std::min(outlier, previous_outlier)
                                              : std::max(outlier, previous_outlier));
    return;
  }
  seconds = plausible_seconds;
  cost_sum_ = history_weight * cost_sum_ + cost;
  seconds_sum_ = history_weight * seconds_sum_ + seconds;
}

Duration DecodeTimeModel::predict_duration(double cost) const {
  return from_seconds(std::min(cost * get_seconds_per_cost(), 1.0));
}

double DecodeTimeModel::get_max_cost(Duration duration) const {
  if (cost_sum_ == 0) return std::numeric_limits<double>::infinity();
  return to_seconds(duration) / get_seconds_per_cost();
}

double DecodeTimeModel::get_safe_cost(Duration duration) const {
  return previous_outlier_ > get_seconds_per_cost() ? to_seconds(duration) / previous_outlier_
                                                    : get_max_cost(duration);
}

// Allows for two slow decodes in a row.
Duration DecodeTimeModel::get_lead_time() const {
  return std::clamp(from_seconds(2 * peak_overrun_seconds_), min_lead_time, max_lead_time);
}

std::uint32_t DecodeTimeModel::get_decode_rate() const {
  if (cost_sum_ == 0) return 0;
  return static_cast<std::uint32_t>(std::clamp(get_max_cost(1ms), 1.0, 1e9));
}

}  // namespace voxcast
