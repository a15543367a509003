#pragma once

#include <algorithm>
#include <optional>

#include "codec/encoded_frame.h"

namespace voxcast {

// The state of one thread of a relay.
struct ThreadState {
  Duration busy_time{};  // Transport::get_busy_time().
  Duration cpu_time{};   // Transport::get_cpu_time().
  // Of the newest frame that the thread has read, over all stages.
  ClusterTime newest_capture_time{};
  Duration send_delay{};  // For how long the next stream has been due.
  // A stream counts by the part of its cost at full detail that it has now.
  double served_stream_count = 0;
  int layer_count = 0;  // At full detail.
};

// Keeps one thread of a relay within its CPU. A stall, in which the host runs something else, is
// no overload: shedding would not shorten it. The governor therefore measures two things.
//   - Utilization: the thread's CPU time, as a part of the time that the host offers it. This sets
//     the load and the number of streams, and permits the return of layers.
//   - Lag: how far the thread is behind its frames, apart from its longest stall. This sheds
//     layers and refuses handshakes. A CPU quota shows as lag, too.
// Layers that are shed for a stall's backlog return with the thread's idle time. If the thread
// exceeds its capacity instead, as in a failover or a join storm, they return one by one.
class CpuGovernor {
 public:
  // A frame interval: a relay works in one burst for each frame.
  static constexpr Duration min_sample_duration = 33ms;
  // Of a thread that is full. The rest is for handshakes, failovers and heavier scenes.
  static constexpr double target_utilization = 0.7;
  // A load of 1. Above it, no layer returns.
  static constexpr double full_utilization = 0.8;

  bool is_sample_due(TimePoint now) const {
    return !previous_ || now - previous_->time >= min_sample_duration;
  }
  // Call whenever is_sample_due(), and at least every 100 ms.
  void add_sample(TimePoint now, const ThreadState& state);

  // For the thread's viewers. It falls within a few frames, and returns within about 3 s.
  int get_layer_limit() const { return std::max(level_, 1); }
  // For the relays below this one. It falls only once the viewers have almost no detail left.
  int get_forwarded_layer_limit() const;
  // The part of the viewers' demand that the shed layers leave. A layer limit alone saves nothing
  // while links or decoders keep viewers below it.
  double get_rate_fraction() const { return rate_fraction_; }
  // Below 1 if even the base layer of every frame is too much.
  double get_frame_fraction() const;
  // On the scale of RelayLoad.
  double get_load() const { return load_; }
  // Returns how many streams at full detail may be added to stream_count. Most of a stream's cost
  // is paid for each frame, whatever its detail, so shedding makes no room.
  std::size_t count_spare_streams(std::size_t stream_count) const;
  // For a handshake that is not urgent. Under a CPU quota, even idle time is not free, and one
  // handshake costs as much as a base layer for dozens of viewers.
  bool admit_hello(TimePoint now);
  // True while such hellos arrive faster than a busy thread's idle time answers them.
  bool has_join_storm() const { return previous_ && previous_->time < storm_end_time_; }

 private:
  struct Sample {
    TimePoint time;
    ThreadState state;
  };

  struct Usage {
    void add_sample(const Usage& sample, double gain);
    double get_utilization() const { return work > 0 ? work / (work + idle) : 0; }

    double work = 0;  // CPU time and idle time, as fractions of all time. The rest is stalls.
    double idle = 1;
    double stream_count = 0;
  };

  Duration measure_lag(TimePoint now, const ThreadState& state);
  Duration get_tolerated_delay() const;
  void start_busy_period();
  int count_overload_steps(const ThreadState& state) const;
  bool shed_layers(int total_count, int layer_count);
  void restore_layer(TimePoint now);

  std::optional<Sample> previous_;
  Usage recent_usage_;
  Usage mean_usage_;
  double offered_fraction_ = 1;     // Work and idle time, over several seconds.
  double mean_stall_fraction_ = 0;  // Of the samples with idle time.
  Sample idle_sample_;              // The last such sample.
  Duration longest_stall_{};        // Since idle_sample_.
  Duration frame_lag_{};            // Of the last sample.
  int answered_layer_count_ = 0;    // Added to shed_layer_count_ since idle_sample_.

  int shed_layer_count_ = 0;  // The estimate of the layers that the CPU does not sustain.
  Duration increase_interval_ = min_sample_duration;
  TimePoint next_increase_time_;
  int level_ = max_layer_count;  // The layer limit, without its lower bound.
  double rate_fraction_ = 1;
  double load_ = 0;

  std::optional<Duration> hello_interval_ = 0us;  // None while all are refused.
  TimePoint last_hello_time_ = TimePoint::min();
  int hello_count_ = 0;  // Since the last sample.
  TimePoint storm_end_time_ = TimePoint::min();
};

}  // namespace voxcast
