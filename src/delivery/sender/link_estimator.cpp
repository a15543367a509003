#include "delivery/sender/link_estimator.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "delivery/wire/media_feedback.h"

namespace voxcast {
namespace {

constexpr Duration interval_duration = 25ms;  // One frame at 30 fps.
constexpr Duration standing_window = 90ms;
constexpr Duration capacity_window = 400ms;
// Within this time, every viewer on a link has backed off from a queue, which then drains.
constexpr Duration persistent_window = 1s;
// The minimum transit time rises by one part in this many, which exceeds any clock's drift.
constexpr int clock_drift_divisor = 2000;

constexpr Duration jitter_per_compression = 250ms;

}  // namespace

void LinkEstimator::add_packet(const AcknowledgedPacket& packet) {
  const Duration gap(
      std::max(0, subtract_wrapped(packet.receive_time_us, last_packet_.receive_time_us)));
  receive_time_ += gap;
  const Duration transit_time = receive_time_ - packet.send_time.time_since_epoch();
  const Duration drift = (packet.send_time - last_packet_.send_time) / clock_drift_divisor;
  min_transit_time_ =
      intervals_.empty() ? transit_time : std::min(transit_time, min_transit_time_ + drift);
  state_.last_delay = transit_time - min_transit_time_;

  if (intervals_.empty() ||
      packet.send_time - intervals_.back().first_packet.send_time >= interval_duration) {
    if (std::ssize(intervals_) > persistent_window / interval_duration) intervals_.pop_front();
    intervals_.push_back({packet, receive_time_, transit_time});
  }
  Interval& interval = intervals_.back();
  interval.min_transit_time = std::min(interval.min_transit_time, transit_time);
  const auto size = static_cast<double>(packet.delivered_size - last_packet_.delivered_size);
  if (packet.train_id == last_packet_.train_id) {
    interval.train_size += size;
    interval.train_seconds += to_seconds(gap);
    forecast_.add_delivery(size, gap, gap);
  } else {
    // A standing queue may be another flow's, so only the wait beyond it counts.
    const Duration wait = state_.last_delay - state_.standing_delay -
                          forecast_.get_excused_wait(state_.jitter, state_.send_rate);
    forecast_.add_delivery(size, gap, std::clamp(wait, Duration{}, gap));
  }
  // A receiver that was suspended reads its backlog at once, which says nothing about the link.
  if (state_.last_delay > max_frame_age / 2) {
    interval.train_seconds =
        std::max(interval.train_seconds, interval.train_size / state_.capacity);
  }
  last_packet_ = packet;
}

void LinkEstimator::update_state(Duration round_trip_time, std::uint32_t packet_interval_ns) {
  state_.round_trip_time = round_trip_time;
  state_.min_round_trip_time = min_round_trip_time_ =
      std::min(min_round_trip_time_, round_trip_time);
  // No queue is longer than the round trip through it, so the receiver's clock has stepped.
  if (state_.last_delay > round_trip_time + max_feedback_delay) {
    const Duration delay = round_trip_time - min_round_trip_time_;
    min_transit_time_ += std::exchange(state_.last_delay, delay) - delay;
  }
  const std::uint64_t first_index = find_window_start(standing_window);
  state_.standing_delay = find_min_delay(first_index);
  state_.persistent_delay =
      std::min(find_min_delay(find_window_start(persistent_window)), max_frame_age);
  update_capacity();
  update_rates(first_index);
  // A paced stream has few trains, so the median may be one that jitter has stretched.
  state_.capacity = std::max(state_.capacity, std::min(state_.send_rate, state_.receive_rate));
  update_safe_capacity(packet_interval_ns);
  update_forecast();
}

void LinkEstimator::update_forecast() {
  forecast_.set_train_capacity(receive_time_, state_.capacity);
  state_.sustainable_rate = forecast_.get_sustainable_rate();
  state_.low_rate = forecast_.get_low_rate();
  // Where the capacity varies, what looks like jitter may be the start of a fade.
  const Duration jitter =
      from_seconds(to_seconds(state_.jitter) * (1 - forecast_.get_variability()));
  state_.last_queue_delay = std::max(state_.last_delay - jitter, state_.standing_delay);
}

// Returns the last interval that started to arrive at least window ago. In receive time, a jitter
// spike is an instant, while a growing queue soon fills a window.
std::uint64_t LinkEstimator::find_window_start(Duration window) const {
  std::uint64_t index = intervals_.get_end_index() - 1;
  while (index > intervals_.get_begin_index() &&
         intervals_.back().receive_time - intervals_[index].receive_time < window) {
    --index;
  }
  return index;
}

Duration LinkEstimator::find_min_delay(std::uint64_t first_index) const {
  Duration delay = state_.last_delay;
  for (auto index = first_index; index < intervals_.get_end_index(); ++index) {
    delay = std::min(delay, intervals_[index].min_transit_time - min_transit_time_);
  }
  return std::max(delay, Duration{});
}

// The median is weighted by size, since timestamp noise matters less in a long train.
void LinkEstimator::update_capacity() {
  std::array<std::pair<double, double>, capacity_window / interval_duration> rates_and_sizes;
  std::size_t count = 0;
  double total_size = 0;
  for (auto index = intervals_.get_end_index();
       count < rates_and_sizes.size() && index-- > intervals_.get_begin_index();) {
    const Interval& interval = intervals_[index];
    if (std::max(last_packet_.send_time - interval.first_packet.send_time,
                 intervals_.back().receive_time - interval.receive_time) > capacity_window)
      break;
    if (interval.train_size == 0) continue;
    rates_and_sizes[count++] = {compute_rate(interval.train_size, interval.train_seconds),
                                interval.train_size};
    total_size += interval.train_size;
  }
  if (count == 0) return;
  const auto samples = std::span(rates_and_sizes).first(count);
  std::ranges::sort(samples);
  // Jitter lets trains arrive faster than the capacity allows and a queue does not, so their
  // compression measures jitter even while a queue stands.
  double slower_size = 0;
  double compression = 0;
  for (const auto& [rate, size] : samples) {
    if (slower_size < total_size / 2) state_.capacity = rate;
    slower_size += size;
    compression += (1 - state_.capacity / rate) * size / total_size;
  }
  state_.jitter = from_seconds(
      std::lerp(to_seconds(state_.jitter), compression * to_seconds(jitter_per_compression),
                to_seconds(interval_duration) / to_seconds(persistent_window)));
}

void LinkEstimator::update_rates(std::uint64_t first_index) {
  const Interval &first = intervals_[first_index], &last = intervals_.back();
  if (&first == &last) return;
  const AcknowledgedPacket &begin = first.first_packet, &end = last.first_packet;
  state_.send_rate = compute_rate(static_cast<double>(end.sent_size - begin.sent_size),
                                  to_seconds(end.send_time - begin.send_time));
  state_.receive_rate = compute_rate(static_cast<double>(end.delivered_size - begin.delivered_size),
                                     to_seconds(last.receive_time - first.receive_time));
  double size = 0;
  double seconds = 0;
  for (auto index = first_index; index + 1 < intervals_.get_end_index(); ++index) {
    size += intervals_[index].train_size;
    seconds += intervals_[index].train_seconds;
  }
  state_.train_rate = size > 0 ? compute_rate(size, seconds) : state_.capacity;
}

// Feedback is a round trip old when the next frame reaches the bottleneck. While a link fades, that
// is long enough to queue several frames, so a decline beyond the headroom is extrapolated. On a
// link whose rate often changes, a decline predicts nothing.
void LinkEstimator::update_safe_capacity(std::uint32_t packet_interval_ns) {
  const Duration elapsed = std::max(receive_time_ - packet_rate_time_, interval_duration / 2);
  if (packet_interval_ns > 0) {
    const double rate =
        std::min(state_.capacity, compute_rate(full_packet_size, packet_interval_ns * 1e-9));
    const double previous_rate =
        std::clamp(std::exchange(packet_rate_, rate), rate, state_.capacity);
    packet_rate_time_ = receive_time_;
    recent_decline_ *= std::exp(-to_seconds(elapsed) / to_seconds(link_memory));
    if (rate < max_link_share * state_.capacity) {
      const double slope = (previous_rate - rate) / to_seconds(elapsed) *
                           std::exp(-recent_decline_ * recent_decline_);
      const double extrapolated_rate =
          rate - slope * to_seconds(state_.min_round_trip_time + standing_window);
      // Two equal samples do not prove that the fade has ended.
      forecast_rate_ = std::max(std::min(extrapolated_rate, forecast_rate_ / max_link_share),
                                std::min(rate, min_forecast_rate));
      recent_decline_ += 1 - rate / previous_rate;
    } else {
      forecast_rate_ = max_link_capacity;
    }
  } else if (elapsed > standing_window) {
    forecast_rate_ = max_link_capacity;
  }
  // Without a queue, a slow train is jitter.
  const bool has_queue =
      state_.standing_delay > state_.persistent_delay + state_.jitter + interval_duration;
  state_.safe_capacity = std::min(
      {state_.capacity, forecast_rate_, has_queue ? state_.train_rate : max_link_capacity});
}

void LinkEstimator::update_loss(std::uint64_t reported_packet_count,
                                std::uint64_t lost_packet_count) {
  const std::uint64_t packet_count = reported_packet_count - reported_packet_count_;
  // One lost packet must not make a sample congested.
  if (static_cast<double>(packet_count) * congestion_loss_threshold < 1 ||
      abs(last_packet_.send_time - loss_sample_time_) < interval_duration)
    return;
  const std::uint64_t lost_count =
      lost_packet_count - std::exchange(lost_packet_count_, lost_packet_count);
  if (loss_fractions_.size() == 0) loss_fractions_.add_sample(0);
  loss_fractions_.add_sample(static_cast<double>(lost_count) / static_cast<double>(packet_count));
  // A full buffer drops the end of each burst, so one sample among them may have no loss at all.
  const double second_least_loss = loss_fractions_.size() < loss_sample_count
                                       ? 0
                                       : loss_fractions_.get_quantile(1.5 / loss_sample_count);
  state_.standing_loss = std::max(loss_fractions_.get_quantile(0), second_least_loss / 2);
  reported_packet_count_ = reported_packet_count;
  loss_sample_time_ = last_packet_.send_time;
}

}  // namespace voxcast
