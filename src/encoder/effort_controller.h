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

  // Returns the effort for the frame. socket_delay is RigSubscriber::get_socket_delay().
  const EncodingEffort& start_frame(TimePoint now, ClusterTime capture_time, Duration socket_delay);
  void finish_frame(TimePoint now, ClusterTime capture_time);
  // Call this periodically, since a severe overload finishes few frames or none.
  void check_backlog(TimePoint now, Duration socket_delay);

 private:
  void record_delay(TimePoint now, Duration delay);
  bool is_overloaded(TimePoint now, Duration delay) const;

  Duration max_delay_;
  std::map<ClusterTime, TimePoint> arrival_times_;  // Of the frames in the pipeline.
  int level_ = 0;                                   // 0 is the full effort.

  // The time with a delay above max_delay_, less the time without, since the effort last fell.
  Duration overload_duration_{};
  Duration initial_delay_{};  // When overload_duration_ was last 0.
  Duration last_delay_{};
  TimePoint last_record_time_;

  TimePoint next_probe_time_ = TimePoint::min();
  TimePoint probe_end_time_ = TimePoint::min();
};

}  // namespace voxcast
