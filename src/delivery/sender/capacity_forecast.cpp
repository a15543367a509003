#include "delivery/sender/capacity_forecast.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "delivery/sender/link_state.h"

namespace voxcast {
namespace {

constexpr Duration service_smoothing_time = 170ms;
// One long wait is usually followed by a burst, whereas a fade lengthens every wait. So a delivery
// counts for at most this multiple of its expected time, plus max_extra_wait.
constexpr double max_slowdown = 2;
constexpr Duration max_extra_wait = 20ms;
constexpr Duration max_excused_wait = 20ms;

constexpr double sustainable_fraction = 0.78;
// The low quantile lies max_shortfall below the mean, or at min_low_fraction of a slower link.
constexpr double max_shortfall = to_bytes_per_second(1.5);
constexpr double min_low_fraction = 0.6;

// Successive samples of the train capacity share no train.
constexpr Duration sample_interval = 400ms;
// Both rates change while the frames of a new stream grow.
constexpr Duration startup_duration = 800ms;
constexpr int min_sample_count = 5, max_sample_count = 20;
// With this limit, a single step of the capacity leaves the mean change below steady_change.
constexpr double max_change = 0.6;
// Cellular links have a mean change of about 0.25. Heavy jitter alone causes up to steady_change.
constexpr double steady_change = 0.1, varying_change = 0.15;

}  // namespace

void CapacityForecast::add_delivery(double size, Duration elapsed, Duration busy_time) {
  const double max_seconds = max_slowdown * size / get_service_rate() + to_seconds(max_extra_wait);
  const double ignored_seconds =
      delivered_size_ > 0 ? std::max(to_seconds(busy_time) - max_seconds, 0.0) : 0;
  const double decay =
      std::exp((ignored_seconds - to_seconds(elapsed)) / to_seconds(service_smoothing_time));
  delivered_size_ = decay * delivered_size_ + size;
  busy_seconds_ = decay * busy_seconds_ + to_seconds(busy_time) - ignored_seconds;
}

void CapacityForecast::set_train_capacity(Duration receive_time, double capacity) {
  train_capacity_ = capacity;
  if (!start_time_) start_time_ = receive_time;
  if (receive_time - *start_time_ < startup_duration ||
      receive_time - sample_time_ < sample_interval)
    return;
  sample_time_ = receive_time;
  const double weight = 1.0 / std::max(sample_count_, min_sample_count);
  sample_count_ = std::min(sample_count_ + 1, max_sample_count);
  train_variation_.add_sample(std::min(capacity, max_measurable_capacity), weight);
  service_variation_.add_sample(get_service_rate(), weight);
}

void CapacityForecast::Variation::add_sample(double rate, double weight) {
  const double previous_rate = std::exchange(last_rate, rate);
  if (previous_rate == 0) return;
  const double change = std::min(std::abs(std::log(rate / previous_rate)), max_change);
  mean_change = std::lerp(mean_change, change, weight);
}

// Delivery in batches varies only the trains' rate, and jitter only the service rate.
double CapacityForecast::get_variability() const {
  const double change = std::min(train_variation_.mean_change, service_variation_.mean_change);
  return std::clamp((change - steady_change) / (varying_change - steady_change), 0.0, 1.0);
}

double CapacityForecast::get_sustainable_rate() const {
  return blend_with_train_capacity(sustainable_fraction * get_service_rate());
}

double CapacityForecast::get_low_rate() const {
  const double rate = get_service_rate();
  return blend_with_train_capacity(std::max(rate - max_shortfall, min_low_fraction * rate));
}

// On a fast link a train is hardly longer than the jitter before it, which would halve the service
// rate. A slow link's jitter is mostly its bursts of service, and then a wait is a lack of
// capacity.
// A slow stream on a fast link probably shares it, and waits for the frames of other streams.
Duration CapacityForecast::get_excused_wait(Duration jitter, double send_rate) const {
  const double fraction = std::clamp(
      std::min(get_service_rate() / min_forecast_rate - 0.5, 2 * send_rate / min_forecast_rate - 1),
      0.0, 1.0);
  return from_seconds(fraction * to_seconds(std::min(jitter, max_excused_wait)));
}

double CapacityForecast::get_service_rate() const {
  return compute_rate(delivered_size_, busy_seconds_);
}

double CapacityForecast::blend_with_train_capacity(double rate) const {
  const double variability = get_variability();
  return variability == 0 ? train_capacity_
                          : train_capacity_ * std::pow(rate / train_capacity_, variability);
}

}  // namespace voxcast
