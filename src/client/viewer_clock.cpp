#include "client/viewer_clock.h"

#include <algorithm>

namespace voxcast {
namespace {

// Between the earliest arrival of a base layer and its deadline: for jitter, detail and decoding.
constexpr Duration min_playout_slack = 70ms;
constexpr Duration min_probe_gain = 15ms;

}  // namespace

void ViewerClock::add_sample(TimePoint now, const ClockSample& sample) {
  estimator_.add_sample(now, sample);
  path_round_trip_time_ = std::clamp(now - sample.request_send_time, 0us, path_round_trip_time_);
}

Duration ViewerClock::get_error_bound(TimePoint now) const {
  return compute_error_bound(now, path_round_trip_time_);
}

bool ViewerClock::needs_path_probe(TimePoint now, Duration round_trip_time) const {
  const Duration error_bound = compute_error_bound(now, round_trip_time);
  return error_bound + min_probe_gain < get_error_bound(now) &&
         arrival_ages_.get_quantile(0) < get_max_ready_age(error_bound);
}

Duration ViewerClock::compute_error_bound(TimePoint now, Duration path_round_trip_time) const {
  const Duration strict_bound = estimator_.get_error_bound(now);
  const Duration assumed_bound =
      max_path_asymmetry / 2 + std::max(strict_bound - path_round_trip_time / 2, 0us);
  const Duration tolerable_error =
      get_max_ready_age(0ms) - min_playout_slack - arrival_ages_.get_quantile(0);
  return std::min(strict_bound, std::max(assumed_bound, tolerable_error));
}

}  // namespace voxcast
