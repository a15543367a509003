#include "delivery/sender/in_flight_limit.h"

#include <algorithm>

#include "core/display_timing.h"

namespace voxcast {
namespace {

// The cap on bytes in flight, as the time that a frame's last packet waits at the bottleneck. The
// viewer's deadline sets it within this range, beyond one frame interval.
constexpr Duration min_queue_cap = 27ms;
constexpr Duration max_queue_cap = 77ms;
constexpr Duration deadline_margin = 15ms;
// While feedback is overdue, the link is assumed to have dropped to this rate, and its queue to
// grow by at least the stream's fraction of the capacity, within the range below.
constexpr double silent_link_rate = to_bytes_per_second(9);
constexpr double min_silent_queue_growth = 0.1;
constexpr double max_silent_queue_growth = 0.5;
// Before the first feedback, a resumed stream may be sending into a link that has just dropped.
constexpr double unmeasured_queue_growth = 2;

double compute_silent_queue_growth(const LinkEstimator& link, const StreamProfile& stream) {
  const double payload_rate = stream.frame_size / to_seconds(stream.frame_interval);
  return std::max(payload_rate / silent_link_rate - 1,
                  link.has_capacity_sample()
                      ? std::clamp(payload_rate / link.get_capacity(), min_silent_queue_growth,
                                   max_silent_queue_growth)
                      : unmeasured_queue_growth);
}

}  // namespace

// The path takes half a round trip, and the viewer's clock error at most the other half. A viewer
// that synchronized with a nearer relay has a smaller error, which its deadline_age shows.
Duration get_max_delay(const DelayEstimator& delays, Duration age, Duration deadline_age) {
  const Duration transit_time = delays.get_min_round_trip_time() / 2;
  return std::max(get_max_ready_age(transit_time), deadline_age) - transit_time - age;
}

double compute_size_limit(const BlockTransmitter& transmitter, TimePoint now, Duration age,
                          const StreamProfile& stream) {
  const LinkEstimator& link = transmitter.get_link();
  const DelayEstimator& delays = link.get_delays();
  const Duration min_arrival_age = age + delays.get_min_round_trip_time() / 2;
  // Key forms can be several times the mean size, and all viewers on a link may need them at once.
  const double capacity = std::min(link.get_safe_capacity(), stream.share_rate);
  const Duration usual_delay = delays.get_path_delay() + stream.frame_interval;
  const Duration max_delay =
      std::min(std::clamp(stream.deadline_age - deadline_margin - min_arrival_age,
                          usual_delay + min_queue_cap, usual_delay + max_queue_cap),
               get_max_delay(delays, age, stream.deadline_age));

  const double available_seconds =
      to_seconds(max_delay - transmitter.predict_delay(now, capacity)) -
      to_seconds(transmitter.get_feedback_lateness(now)) *
          compute_silent_queue_growth(link, stream);
  return payload_fraction *
         (available_seconds * capacity - static_cast<double>(transmitter.get_unsent_size()));
}

bool is_deliverable(const BlockTransmitter& transmitter, TimePoint now, Duration age,
                    Duration deadline_age, double size) {
  const LinkEstimator& link = transmitter.get_link();
  const Duration delay = transmitter.predict_delay(now, link.get_capacity());
  if (delay <= link.get_delays().get_path_delay())
    return true;  // Nothing of this stream is queued.
  const Duration transfer_time = from_seconds(size / payload_fraction / link.get_capacity());
  return delay + transfer_time <= get_max_delay(link.get_delays(), age, deadline_age);
}

}  // namespace voxcast
