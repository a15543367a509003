#pragma once

#include <map>

#include "codec/frame_encoder.h"
#include "rig/rig_messages.h"

namespace voxcast {

// Chooses the highest effort at which a stage's frames are not delayed. A frame's delay is
// the time that its images waited in the sockets plus its time in the pipeline. As in CoDel, only a
// delay that persists counts, so a slow frame or a stall of the process changes nothing.
class EffortController {
 public:
  explicit EffortController(double frame_rate_hz);

  bool has_full_effort() const { return level_ == 0; }
  // Returns the number of samples that the rigs together should send, or unlimited_sample_count.
  std::uint32_t get_max_sample_count() const;

  // Returns requested, reduced to the current effort.
  FrameParameters start_frame(TimePoint now, FrameParameters requested);
  // socket_delay is that of the RigSubscriber.
  void record_layer(TimePoint now, const EncodedLayer& layer, Duration socket_delay);
  // Call this periodically, since a severe overload finishes few frames or none.
  void check_backlog(TimePoint now, Duration socket_delay);

 private:
  void record_delay(TimePoint now, Duration delay);
  bool is_overloaded(TimePoint now, Duration delay) const;
  void lower_effort(TimePoint now, Duration delay);
  void raise_effort(TimePoint now);

  Duration max_delay_;
  std::map<ClusterTime, TimePoint> start_times_;  // Of the frames in the pipeline.
  int level_ = 0;                                 // 0 is the full effort.
  int requested_layer_count_ = max_layer_count;
  std::uint32_t base_point_count_ = 0;
  double samples_per_base_point_ = 0;  // At the last level.

  // The time with a delay above max_delay_, less the time without, since the effort last fell.
  Duration overload_duration_{};
  Duration initial_delay_{};  // When overload_duration_ was last 0.
  Duration last_delay_{}, socket_delay_{};
  TimePoint last_record_time_;

  TimePoint next_probe_time_ = TimePoint::min();
  TimePoint probe_end_time_ = TimePoint::min();
};

}  // namespace voxcast
