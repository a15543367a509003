#include "delivery/sender/backbone_rate_limit.h"

#include <cmath>
#include <utility>

namespace voxcast {
namespace {

constexpr Duration max_queue_delay = 25ms;
// The limit, as a fraction of the rate that arrives through a queue.
constexpr double drain_factor = 0.7;
// The logarithm of the rate grows by this much in a second, times 1 + uncongested_seconds_^2.
constexpr double growth_per_second = 0.2;
// The rate has grown over 10,000-fold by then.
constexpr double max_limited_seconds = 5;
// One sample after a feedback outage must not cause a large step.
constexpr Duration max_update_interval = 150ms;
// Neither unused rate nor a debt is carried for longer.
constexpr double max_burst_seconds = 0.05;

}  // namespace

void BackboneRateLimit::update_rate(TimePoint now, const LinkState& link, Duration max_read_delay) {
  const double seconds =
      to_seconds(std::min(now - std::exchange(update_time_, now), max_update_interval));
  // A subscriber that lacks CPU lowers its own subscription, if that helps.
  const Duration path_delay = std::min(link.standing_delay, link.last_delay - max_read_delay);
  // A delay that outlasts the decrease is a longer route or another flow's queue.
  if (path_delay - link.persistent_delay - link.jitter > max_queue_delay) {
    const double rate = std::max(drain_factor * link.receive_rate, fixed_overhead_rate);
    // Once the limit applies, receive_rate follows it and not the link.
    if (!rate_ || link.receive_rate < link.send_rate) rate_ = std::min(rate_.value_or(rate), rate);
    uncongested_seconds_ = 0;
  } else if (rate_) {
    uncongested_seconds_ += seconds;
    *rate_ *=
        std::exp(growth_per_second * (1 + uncongested_seconds_ * uncongested_seconds_) * seconds);
    if (uncongested_seconds_ > max_limited_seconds) rate_.reset();
  }
}

bool BackboneRateLimit::admit_detail(TimePoint now, double size, double sent_size) {
  if (!rate_) return true;
  const double burst_size = *rate_ * max_burst_seconds;
  allowed_size_ =
      std::clamp(allowed_size_ + *rate_ * to_seconds(now - std::exchange(allowance_time_, now)),
                 sent_size - burst_size, sent_size + burst_size);
  return sent_size + size <= allowed_size_;
}

}  // namespace voxcast
