#pragma once

#include <cstddef>

#include "transport/utilization_meter.h"

namespace voxcast {

// Estimates how many streams one thread of a relay can serve at full detail. Most of a stream's
// cost is paid for each frame, whatever its detail, so shedding cannot make room for more viewers.
class CpuCapacity {
 public:
  // Just under normal_utilization, so that the layers return after a stall.
  static constexpr double target_utilization = 0.65;

  // Call at least every 100 ms. busy_time is Transport::get_busy_time().
  void update_cost(TimePoint now, Duration busy_time, std::size_t stream_count, bool is_shedding);
  // Returns how many streams may be added to stream_count.
  std::size_t count_spare_streams(std::size_t stream_count) const;

 private:
  UtilizationMeter meter_{100ms};
  double mean_utilization_ = 0;
  double mean_stream_count_ = 0;  // Over the same time.
};

}  // namespace voxcast
