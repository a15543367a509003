#pragma once

#include <map>

#include "codec/encoded_frame.h"
#include "rig/rig_messages.h"

namespace voxcast {

// How much work an encoder spends on each frame of a stage.
struct EncodingEffort {
  int layer_limit = max_layer_count;
  bool key_only = false;
  std::uint32_t max_sample_count = unlimited_sample_count;  // Of all rigs together.
  bool operator==(const EncodingEffort&) const = default;
};

// Chooses the highest EncodingEffort at which a stage's frames are not delayed. A frame's delay is
// the time that its images waited in the sockets plus its time in the pipeline. As in CoDel, only a
// delay that persists counts, so a slow frame or a stall of the process changes nothing.
class EffortController {
 public:
  explicit EffortController(double frame_rate_hz);

  const EncodingEffort& get_effort() const;

  // socket_delay is RigSubscriber::get_socket_delay().
  void record_frame_start(TimePoint now, ClusterTime capture_time, Duration socket_delay);
  void record_frame_end(TimePoint now, ClusterTime capture_time);
  // Call this periodically, since no frame starts while its images expire in the sockets.
  void record_socket_delay(TimePoint now, Duration socket_delay);

 private:
  void record_delay(TimePoint now, Duration delay);

  Duration max_delay_;
  std::map<ClusterTime, TimePoint> arrival_times_;  // Of the frames in the pipeline.
  int level_ = 0;                                   // 0 is the full effort.
  // The time with a delay above max_delay_, less the time without, since level_ last rose.
  Duration overload_duration_{};
  std::optional<TimePoint> last_record_time_;
  TimePoint next_probe_time_ = TimePoint::min();
  TimePoint probe_end_time_ = TimePoint::min();
};

}  // namespace voxcast
