#include "relay/viewers/cpu_governor.h"

#include <cmath>
#include <utility>

#include "protocol/viewer_messages.h"
#include "transport/utilization_meter.h"

// journal/shedding-by-lag.md has the effect of each rule.
namespace voxcast {
namespace {

// For each min_sample_duration, up to max_sample_weight of them: one pause of the process is no
// measure of its capacity.
constexpr double max_sample_weight = 4;
constexpr double fast_gain = 0.1;
constexpr double slow_gain = 0.033;
constexpr double stall_gain = 0.015;
constexpr double offer_gain = 0.007;

// One layer is shed for each min_sample_duration of lag, until it is restored. Beyond
// backlog_threshold, one more is shed for each lag_per_layer while the lag lasts.
constexpr Duration backlog_threshold = 25ms;
constexpr Duration lag_per_layer = 8ms;
// A thread that exceeds its capacity sheds 1, 2, 4, 7 and 11 layers in steps of this much
// work. It skips detail and handshakes to stay current, so its lag does not show the excess.
constexpr Duration overload_step_cpu_time = 60ms;
// On a host that stalls it for a tenth of the time, a thread may be busy for a tenth of this, and
// that much lag sheds layers only until the thread has caught up.
constexpr Duration stall_tolerance = 2s;
// A busy thread catches up slowly with a run of stalls, and frames without detail would be worse.
// Times its CPU use and its stalled fraction, this adds to backlog_threshold.
constexpr Duration catch_up_tolerance = 1200ms;
// The time between restored layers triples with each overload, up to this limit, and shrinks by a
// sixth each time that it passes without one. An isolated overload thus ends quickly, while a CPU
// quota, which is detectable only when exceeded, is probed slowly.
constexpr Duration max_increase_interval = 500ms;
// Any detail takes a second send for each frame. Above this utilization, the first layer probably
// does not fit, and returns only after a further delay.
constexpr double max_base_only_utilization = 0.55;
constexpr Duration base_only_probe_delay = 3s;
constexpr double reduced_frame_fraction = 2.0 / 3;
constexpr int forwarded_layers_per_viewer_layer = 5;

// A thread's fixed work would make its first streams look expensive, so the estimate starts from
// this many streams of about 5 Mbit/s.
constexpr double prior_stream_count = 200;
constexpr double prior_stream_work = 0.0007;
// Streams without frames give no measurement. A refused viewer retries once the stage is live,
// while an admitted one cannot be sent away, so each counts as about 15 Mbit/s.
constexpr double off_air_stream_work = 0.0014;
// A thread that is busy with fewer streams has other work, or lacks a CPU. It refuses viewers only
// once it has shed all detail.
constexpr double min_capacity = 100;

// The viewers that waited for the end of a lag must not cause the next one together. The interval
// between their hellos shrinks by hello_interval_factor with each sample.
constexpr Duration max_hello_interval = 150ms;
constexpr double hello_interval_factor = 0.62;
// At this many hellos a second, a thread above storm_utilization has a join storm for the next
// storm_duration.
constexpr double storm_hello_rate_hz = 500;
constexpr double storm_utilization = 0.25;
constexpr Duration storm_duration = 200ms;

}  // namespace

void CpuGovernor::add_sample(TimePoint now, const ThreadState& state) {
  const std::optional<Sample> previous = std::exchange(previous_, Sample{now, state});
  if (!previous) {
    idle_sample_ = *previous_;
    return;
  }
  const Duration duration = now - previous->time;
  const auto to_fraction = [&](Duration part) {
    return std::clamp(to_seconds(part) / to_seconds(duration), 0.0, 1.0);
  };
  const double busy_fraction = to_fraction(state.busy_time - previous->state.busy_time);
  const Usage usage{to_fraction(state.cpu_time - previous->state.cpu_time), 1 - busy_fraction,
                    state.served_stream_count};
  const double weight =
      std::min(to_seconds(duration) / to_seconds(min_sample_duration), max_sample_weight);
  recent_usage_.add_sample(usage, weight * fast_gain);
  mean_usage_.add_sample(usage, weight * slow_gain);
  offered_fraction_ = std::lerp(offered_fraction_, usage.work + usage.idle, weight * offer_gain);
  const double utilization = recent_usage_.get_utilization();

  if (busy_fraction < overload_utilization) {
    start_busy_period();
    mean_stall_fraction_ = std::lerp(mean_stall_fraction_, busy_fraction - usage.work, stall_gain);
    const bool lacks_room =
        shed_layer_count_ == state.layer_count - 1 && utilization > max_base_only_utilization;
    if (utilization <= full_utilization &&
        now >= next_increase_time_ + (lacks_room ? base_only_probe_delay : 0s))
      restore_layer(now);
  } else {
    // A host need not report a stall as such, so the whole sample counts as one.
    longest_stall_ = std::max(longest_stall_, duration);
  }
  const Duration lag = measure_lag(now, state);
  const Duration backlog = lag - backlog_threshold -
                           std::chrono::floor<Duration>(catch_up_tolerance * mean_usage_.work *
                                                        std::max(1 - offered_fraction_, 0.0));
  const auto backlog_layer_count = static_cast<int>(std::max(backlog, 0us) / lag_per_layer);
  auto lasting_layer_count = static_cast<int>((lag - get_tolerated_delay()) / min_sample_duration);
  const int step_count = count_overload_steps(state);
  if (step_count > 0) {
    lasting_layer_count =
        std::max({lasting_layer_count, backlog_layer_count, 1 + step_count * (step_count - 1) / 2});
  }
  const bool continues_overload = step_count > 0 && answered_layer_count_ > 0;
  if (shed_layers(lasting_layer_count, state.layer_count)) {
    if (!continues_overload)
      increase_interval_ = std::min(3 * increase_interval_, max_increase_interval);
    next_increase_time_ = now + increase_interval_;
  }

  const int removed_count =
      shed_layer_count_ + std::max(backlog_layer_count - answered_layer_count_, 0);
  const bool has_full_detail = removed_count == 0 || state.layer_count == 0;
  level_ = has_full_detail ? max_layer_count : state.layer_count - removed_count;
  // A sender's level follows its rate limit for longer than a backlog lasts.
  rate_fraction_ = std::pow(normal_utilization / overload_utilization, shed_layer_count_);
  const double shed_fraction =
      std::min(removed_count, state.layer_count) / std::max(state.layer_count - 1.0, 1.0);
  load_ = has_full_detail ? std::min(utilization / full_utilization, 0.99)
                          : std::lerp(1.0, RelayLoad::base_only_ratio, shed_fraction);

  if (std::exchange(hello_count_, 0) >= storm_hello_rate_hz * to_seconds(duration) &&
      utilization >= storm_utilization) {
    storm_end_time_ = now + storm_duration;
  }
  if (lag >= min_sample_duration) {
    hello_interval_.reset();
  } else if (hello_interval_) {
    hello_interval_ = std::chrono::floor<Duration>(*hello_interval_ * hello_interval_factor);
  } else if (busy_fraction < normal_utilization) {
    hello_interval_ = max_hello_interval;
  }
}

void CpuGovernor::Usage::add_sample(const Usage& sample, double gain) {
  work = std::lerp(work, sample.work, gain);
  idle = std::lerp(idle, sample.idle, gain);
  stream_count = std::lerp(stream_count, sample.stream_count, gain);
}

Duration CpuGovernor::measure_lag(TimePoint now, const ThreadState& state) {
  if (now == idle_sample_.time) return 0us;
  const Duration elapsed = now - idle_sample_.time;
  const Duration progress = state.newest_capture_time - idle_sample_.state.newest_capture_time;
  const Duration current_lag = std::max(std::min(elapsed - progress, elapsed), state.send_delay);
  // A stall that the thread has made up for must not excuse the lag that follows.
  if (current_lag < min_sample_duration && frame_lag_ < min_sample_duration &&
      longest_stall_ > max_sample_weight * min_sample_duration) {
    start_busy_period();
    return 0us;
  }
  // Right after a stall, the thread has had no chance to catch up.
  const Duration frame_lag = std::min(std::exchange(frame_lag_, current_lag), current_lag);
  // Under a quota, frames show the lag too late. An earlier sign is that a thread has lost its
  // usual idle time, unless its host also stalls it when it has time to spare.
  const double usual_idle_fraction =
      1 - std::min(mean_usage_.get_utilization(), normal_utilization);
  const auto lost_idle_time =
      std::chrono::floor<Duration>(usual_idle_fraction * (elapsed - get_tolerated_delay()));
  return std::max(frame_lag, lost_idle_time) - longest_stall_;
}

Duration CpuGovernor::get_tolerated_delay() const {
  return std::chrono::floor<Duration>(stall_tolerance * std::max(mean_stall_fraction_, 0.0));
}

void CpuGovernor::start_busy_period() {
  idle_sample_ = *previous_;
  longest_stall_ = frame_lag_ = 0us;
  answered_layer_count_ = 0;
}

// A thread that catches up after a stall has no idle time either, but its frames need less CPU time
// than the host offers.
int CpuGovernor::count_overload_steps(const ThreadState& state) const {
  const Duration cpu_time = state.cpu_time - idle_sample_.state.cpu_time;
  const Duration progress =
      state.newest_capture_time - idle_sample_.state.newest_capture_time - state.send_delay;
  if (cpu_time < overload_utilization * offered_fraction_ * progress) return 0;
  // A host may report a stall as CPU time.
  const Duration stall = std::max(longest_stall_ - 2 * min_sample_duration, 0us);
  return static_cast<int>(
      std::clamp<Duration::rep>((cpu_time - stall) / overload_step_cpu_time, 0, max_layer_count));
}

// total_count includes the layers that have been shed since idle_sample_. Returns true if it is
// more than that.
bool CpuGovernor::shed_layers(int total_count, int layer_count) {
  const int count = total_count - answered_layer_count_;
  if (count <= 0 || layer_count == 0) return false;
  const int new_count = std::min(shed_layer_count_ + count, layer_count - 1);
  answered_layer_count_ += std::max(new_count - std::exchange(shed_layer_count_, new_count), 0);
  return true;
}

void CpuGovernor::restore_layer(TimePoint now) {
  shed_layer_count_ = std::max(shed_layer_count_ - 1, 0);
  increase_interval_ = std::max(increase_interval_ * 5 / 6, min_sample_duration);
  next_increase_time_ = now + increase_interval_;
}

int CpuGovernor::get_forwarded_layer_limit() const {
  return std::min(1 + (get_layer_limit() - 1) * forwarded_layers_per_viewer_layer, max_layer_count);
}

double CpuGovernor::get_frame_fraction() const { return level_ < 1 ? reduced_frame_fraction : 1; }

std::size_t CpuGovernor::count_spare_streams(std::size_t stream_count) const {
  const auto [work, idle, served_count] = mean_usage_;
  const bool is_off_air = recent_usage_.stream_count < static_cast<double>(stream_count) / 10;
  const double prior_work = is_off_air ? off_air_stream_work : prior_stream_work;
  const double stream_work =
      (work + prior_stream_count * prior_work) / (served_count + prior_stream_count);
  // A crowd would fill whatever one second without stalls offers.
  const double spare_work = target_utilization * std::min(work + idle, offered_fraction_) - work;
  const double capacity = served_count + spare_work / stream_work;
  return static_cast<std::size_t>(
      std::max(std::max(capacity, min_capacity) - static_cast<double>(stream_count), 0.0));
}

bool CpuGovernor::admit_hello(TimePoint now) {
  ++hello_count_;
  if (!hello_interval_ || now - *hello_interval_ < last_hello_time_) return false;
  last_hello_time_ = now;
  return true;
}

}  // namespace voxcast
