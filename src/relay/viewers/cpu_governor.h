#pragma once

#include <algorithm>

#include "codec/encoded_frame.h"
#include "transport/utilization_meter.h"

namespace voxcast {

// Limits the layers that one thread of a relay handles while its event loop is never idle. The
// limit falls within a few frames, and returns within about 3 s.
class CpuGovernor {
 public:
  CpuGovernor();

  // Call at least every 100 ms. busy_time is Transport::get_busy_time(), and layer_count is the
  // number of layers at full detail.
  void update_layer_limit(TimePoint now, Duration busy_time, int layer_count);

  int get_layer_limit() const { return std::max(level_, 1); }
  // On the scale of RelayLoad.
  double get_load() const { return load_; }
  // The part of the viewers' demand that the shed layers leave. A layer limit alone saves nothing
  // while links or decoders keep viewers below it.
  double get_rate_fraction() const { return rate_fraction_; }
  // Below 1 if even the base layer of every frame is too much.
  double get_frame_fraction() const;

 private:
  void shed_layers(TimePoint now, Duration sample_duration, int layer_count);
  void restore_layer(TimePoint now);

  UtilizationMeter meter_;
  double mean_utilization_ = 0;
  double load_ = 0;
  double rate_fraction_ = 1;
  Duration overload_duration_{};  // Up to the last sample.
  int shed_layer_count_ = 0;      // The estimate of the layers that the CPU does not sustain.
  Duration increase_interval_;
  TimePoint next_increase_time_;
  int level_ = max_layer_count;  // The layer limit, without its lower bound.
};

}  // namespace voxcast
