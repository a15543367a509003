#include "delivery/sender/link_estimator.h"

#include <algorithm>
#include <array>
#include <utility>

namespace voxcast {
namespace {

constexpr double min_capacity = to_bytes_per_second(0.05);
constexpr double max_capacity = to_bytes_per_second(2000);

constexpr Duration train_window = 400ms;
constexpr std::size_t min_train_count = 3;
constexpr std::size_t max_train_count = 32;
// The recent capacity covers trains that took this long to arrive, or to be sent if that is fewer.
constexpr Duration recent_window = 80ms;

// A queue that has stood for this window has kept the link busy, with this flow or with others.
constexpr Duration sole_flow_window = 90ms;
constexpr double sole_flow_busy_fraction = 0.85;

// A link is fading while adjacent packets arrive below this fraction of its capacity.
constexpr double fade_threshold = 0.9;
constexpr Duration forecast_horizon = 50ms;    // Beyond one round trip: the next frame's transfer.
constexpr double min_forecast_fraction = 0.2;  // The extrapolation of a step would be negative.
constexpr Duration forecast_lifetime = 100ms;
// Two equal samples do not prove that a fade has ended.
constexpr Duration forecast_recovery_duration = 150ms;

// Gives about 3 ms on a wired link, and 70 ms under jitter with a 99th percentile of 120 ms.
constexpr double jitter_seconds_per_compression = 0.2;
constexpr double compression_smoothing = 0.03;

// A backlog that arrives faster was read from the socket buffer of a receiver that had been
// suspended.
constexpr double max_backlog_rate = to_bytes_per_second(100);

double compute_rate(double size, double seconds) {
  return std::clamp(size / std::max(seconds, 1e-9), min_capacity, max_capacity);
}

}  // namespace

void LinkEstimator::add_arrival(const PacketArrival& arrival, TimePoint send_time,
                                std::uint32_t train_id) {
  const Duration interval(
      std::max(0, subtract_wrapped(arrival.receive_time_us, last_arrival_.receive_time_us)));
  receive_time_ += interval;
  delays_.add_packet(send_time, receive_time_);
  const std::uint32_t size = arrival.received_size - last_arrival_.received_size;
  const bool shows_capacity =
      !delays_.is_in_backlog() || size < max_backlog_rate * to_seconds(interval);
  if (train_id == last_train_id_ && shows_capacity) {
    if (trains_.empty() || trains_.back().id != train_id) {
      if (trains_.size() == max_train_count) trains_.pop_front();
      trains_.push_back({.id = train_id, .send_time = send_time});
    }
    trains_.back().size += size;
    trains_.back().seconds += to_seconds(interval);
    trains_.back().end_receive_time = receive_time_;
    trains_.back().end_received_size = arrival.received_size;
  }
  last_arrival_ = arrival;
  last_train_id_ = train_id;
}

void LinkEstimator::update_estimates(Duration round_trip_time, std::uint32_t packet_interval_ns) {
  delays_.update_estimates(round_trip_time,
                           from_seconds(compression_ * jitter_seconds_per_compression));
  if (trains_.empty()) return;
  while (trains_.size() > min_train_count &&
         trains_.back().send_time - trains_.front().send_time > train_window) {
    trains_.pop_front();
  }
  capacity_ = compute_median_capacity();
  update_forecast(packet_interval_ns);
  // One low mean is a jitter spike if the trains that it delayed then arrive at once.
  const double mean_capacity = compute_mean_capacity();
  recent_capacity_ = std::min(
      capacity_, std::max(mean_capacity, std::exchange(last_mean_capacity_, mean_capacity)));
  compression_ += compression_smoothing * (compute_compression() - compression_);
  safe_capacity_ = std::min(recent_capacity_, forecast_capacity_);
}

// Feedback is a round trip old when the next frame reaches the bottleneck. While a link fades, that
// is long enough to queue several frames, so its decline is extrapolated over that time.
void LinkEstimator::update_forecast(std::uint32_t packet_interval_ns) {
  const Duration elapsed = std::max<Duration>(receive_time_ - instant_capacity_time_, 10ms);
  if (packet_interval_ns == 0) {
    if (elapsed > forecast_lifetime) forecast_capacity_ = max_capacity;
    return;
  }
  const double line_rate = compute_rate(full_packet_size, packet_interval_ns * 1e-9);
  line_rates_.add_sample(line_rate);
  const double capacity = std::min(capacity_, line_rate);
  const double slope = std::min(capacity - instant_capacity_, 0.0) / to_seconds(elapsed);
  const Duration horizon = delays_.get_min_round_trip_time() + forecast_horizon;
  const double extrapolated_capacity = std::min(
      capacity + slope * to_seconds(horizon),
      forecast_capacity_ + capacity * to_seconds(elapsed) / to_seconds(forecast_recovery_duration));
  forecast_capacity_ =
      capacity > fade_threshold * capacity_
          ? max_capacity
          : std::max({extrapolated_capacity, min_forecast_fraction * capacity, min_capacity});
  instant_capacity_ = capacity;
  instant_capacity_time_ = receive_time_;
}

double LinkEstimator::get_busy_fraction() const {
  return std::min(compute_receive_rate(train_window) / get_line_rate(), 1.0);
}

// Just after a drop, get_capacity() is still that of the faster link.
bool LinkEstimator::is_sole_flow() const {
  return compute_receive_rate(sole_flow_window) >
         sole_flow_busy_fraction *
             std::min(compute_line_rate(recent_capacity_), forecast_capacity_);
}

// Batched delivery would make the rate of adjacent packets infinite, hence the bound.
double LinkEstimator::compute_line_rate(double capacity) const {
  return std::clamp(line_rates_.get_quantile(0.4), capacity, 4 * capacity);
}

// Measures from the end of the last train that was sent at least window before the newest one.
double LinkEstimator::compute_receive_rate(Duration window) const {
  if (trains_.size() < 2) return max_capacity;
  auto index = trains_.get_end_index() - 2;
  while (index > trains_.get_begin_index() &&
         trains_.back().send_time - trains_[index].send_time < window)
    --index;
  const Train& train = trains_[index];
  return compute_rate(last_arrival_.received_size - train.end_received_size,
                      to_seconds(receive_time_ - train.end_receive_time));
}

// Weighted by size, since timestamp noise matters less in a long train.
double LinkEstimator::compute_median_capacity() const {
  std::array<std::pair<double, double>, max_train_count> rates_and_sizes;
  const auto samples = std::span(rates_and_sizes).first(trains_.size());
  double remaining_size = 0;
  for (std::size_t offset = 0; offset < samples.size(); ++offset) {
    const Train& train = trains_[trains_.get_begin_index() + offset];
    samples[offset] = {compute_rate(train.size, train.seconds), train.size};
    remaining_size += train.size / 2;
  }
  std::ranges::sort(samples);
  for (const auto& [rate, size] : samples) {
    remaining_size -= size;
    if (remaining_size <= 0) return rate;
  }
  return samples.back().first;
}

// Returns the fraction of time by which trains arrived faster than the capacity allows. Jitter does
// that and a queue does not, so it measures jitter even while a queue stands.
double LinkEstimator::compute_compression() const {
  double size = 0;
  double excess_size = 0;
  for (auto index = trains_.get_begin_index(); index < trains_.get_end_index(); ++index) {
    size += trains_[index].size;
    excess_size += std::max(trains_[index].size - trains_[index].seconds * capacity_, 0.0);
  }
  return size > 0 ? excess_size / size : 0;
}

double LinkEstimator::compute_mean_capacity() const {
  double size = 0;
  double seconds = 0;
  for (auto index = trains_.get_end_index();
       seconds < to_seconds(recent_window) && index-- > trains_.get_begin_index();) {
    size += trains_[index].size;
    seconds += trains_[index].seconds;
    if (trains_.back().send_time - trains_[index].send_time >= recent_window) break;
  }
  return compute_rate(size, seconds);
}

}  // namespace voxcast
