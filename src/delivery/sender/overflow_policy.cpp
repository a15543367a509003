#include "delivery/sender/overflow_policy.h"

#include <cmath>
#include <utility>

namespace voxcast {
namespace {

// A shorter queue is not the reason that frames are late.
constexpr Duration min_queue_delay = 100ms;
// A queue of base layers drains, or grows faster than a download's in congestion avoidance.
constexpr Duration steady_duration = 200ms;
constexpr Duration max_delay_decrease = 10ms;
constexpr Duration max_delay_increase = 20ms;
// Of the capacity. A faster stream may be the cause of the queue.
constexpr double max_stream_share = 0.25;
// All streams of a link see the same delay, and their bursts add up. So only one that recently had
// this share of the capacity sends any. Every stream may have that share of a capacity that dips,
// so its rate of that time must also be that share of the current capacity.
constexpr double min_peak_share = 0.3;
constexpr Duration share_smoothing_time = 1s, peak_share_decay_time = 120s;
// Frames that reach the sender late, as after its pause, do not make the queue too long.
constexpr Duration max_delay_decay_time = 5s;
// A burst occupies the link for this long, and overflows a buffer that has less room.
constexpr Duration burst_duration = 180ms;
constexpr double max_burst_size = 256.0 * full_packet_size;
// A link on which max_burst_size lasts less than this gets none, since it would rarely overflow.
constexpr Duration min_burst_duration = 80ms;
// A burst has succeeded once the queue has fallen to this fraction. CUBIC keeps 0.7 of its window.
constexpr double drained_fraction = 0.8;
// The interval doubles after each burst that has not, as on a longer route or in a deep buffer.
constexpr Duration max_burst_interval = 64s;

}  // namespace

std::uint32_t OverflowPolicy::poll_padding_count(TimePoint now, const LinkState& link,
                                                 Duration max_delay, double spare_rate) {
  const Duration delay = link.standing_delay;
  const double elapsed_s = to_seconds(now - std::exchange(poll_time_, now).value_or(now));
  const auto get_decay = [&](Duration time) { return std::exp(-elapsed_s / to_seconds(time)); };
  const double rate = std::min(link.send_rate, link.capacity);
  dominant_rate_ = std::lerp(rate > max_stream_share * link.capacity ? rate : 0.0, dominant_rate_,
                             get_decay(share_smoothing_time));
  peak_dominant_rate_ =
      std::max(dominant_rate_, peak_dominant_rate_ * get_decay(peak_share_decay_time));
  peak_max_delay_ = std::max(
      max_delay, from_seconds(to_seconds(peak_max_delay_) * get_decay(max_delay_decay_time)));
  if (delay < drained_fraction * burst_delay_) {
    next_burst_time_ = std::min(next_burst_time_, now + min_burst_interval);
    burst_interval_ = min_burst_interval;
  }
  if (!steady_start_ || delay < steady_start_->delay - max_delay_decrease ||
      delay > steady_start_->delay + max_delay_increase ||
      link.send_rate > max_stream_share * link.capacity) {
    steady_start_ = {now, delay};
  }
  const double size = std::min(link.capacity * to_seconds(burst_duration), max_burst_size);
  if (size < link.capacity * to_seconds(min_burst_duration) ||
      size > spare_rate * to_seconds(min_burst_interval) ||
      delay <= std::max(peak_max_delay_, min_queue_delay) ||
      peak_dominant_rate_ < min_peak_share * link.capacity ||
      now < std::max(steady_start_->time + steady_duration, next_burst_time_)) {
    return 0;
  }
  burst_delay_ = delay;
  next_burst_time_ = now + burst_interval_;
  burst_interval_ = std::min(2 * burst_interval_, max_burst_interval);
  return static_cast<std::uint32_t>(size / full_packet_size);
}

}  // namespace voxcast
