#include "rig/exposure_clock.h"

#include <algorithm>
#include <vector>

#include "calibration/median.h"

namespace voxcast {
namespace {

constexpr Duration offset_window = 4s;
constexpr int max_drift_divisor = 10'000;  // 100 ppm.
// A camera whose clock advances by this much more than the local one has stepped it.
constexpr Duration max_delay_change = 1s;
constexpr Duration max_exposure_duration = 200ms, max_min_delay = 150ms;
constexpr std::size_t max_min_delay_sample_count = 900;

Duration subtract_wrapped(std::uint32_t later_us, std::uint32_t earlier_us) {
  return Duration(static_cast<std::int32_t>(later_us - earlier_us));
}

}  // namespace

TimePoint ExposureClock::convert_time(const FrameTimestamps& frame) {
  Duration camera_time(frame.readout_time_us);
  if (!samples_.empty()) {
    const Sample& previous = samples_.back();
    const Duration step = subtract_wrapped(
        frame.readout_time_us, static_cast<std::uint32_t>(previous.camera_time.count()));
    if (step > 0us && step < frame.arrival_time - previous.arrival_time + max_delay_change) {
      camera_time = previous.camera_time + step;
    } else {
      samples_.clear();
    }
  }
  samples_.push_back({frame.arrival_time, camera_time});
  while (samples_.front().arrival_time < frame.arrival_time - offset_window) samples_.pop_front();

  TimePoint earliest_arrival = frame.arrival_time;
  for (const Sample& sample : samples_) {
    const Duration elapsed = camera_time - sample.camera_time;
    earliest_arrival =
        std::min(earliest_arrival, sample.arrival_time + elapsed + elapsed / max_drift_divisor);
  }
  std::optional<Duration> min_delay_sample;
  if (frame.reported_delay)
    min_delay_sample = *frame.reported_delay - (frame.arrival_time - earliest_arrival);
  const Duration exposure_lead = subtract_wrapped(frame.readout_time_us, frame.exposure_time_us);
  return earliest_arrival - estimate_min_delay(min_delay_sample) -
         (exposure_lead >= 0us && exposure_lead <= max_exposure_duration ? exposure_lead : 0us);
}

Duration ExposureClock::estimate_min_delay(std::optional<Duration> sample) {
  if (sample && *sample >= 0us && *sample <= max_min_delay) min_delay_samples_.push_back(*sample);
  if (min_delay_samples_.size() > max_min_delay_sample_count) min_delay_samples_.pop_front();
  std::vector<Duration::rep> delays_us(min_delay_samples_.size());
  std::ranges::transform(min_delay_samples_, delays_us.begin(), &Duration::count);
  return Duration(select_median(delays_us));
}

}  // namespace voxcast
