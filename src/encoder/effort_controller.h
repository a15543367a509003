#pragma once

#include <map>

#include "codec/frame_encoder.h"
#include "rig/captured_frame.h"
#include "rig/image_subsampling.h"

namespace voxcast {

// Chooses the highest effort at which a stage's frames are not delayed. A frame's delay is
// the time that its images waited in the sockets plus its time in the pipeline. As in CoDel, only a
// delay that persists changes the level, so a slow frame or a stall of the process does not.
class EffortController {
 public:
  explicit EffortController(double frame_rate_hz);

  bool has_full_effort() const { return level_ == 0; }
  // The sample counts are those of all rigs together.
  ImageLimits get_image_limits() const;

  // Returns the parameters for frame: at most requested_layer_count layers, at the current effort.
  // socket_delay is that of the RigSubscriber.
  FrameParameters start_frame(TimePoint now, const CapturedFrame& frame, int requested_layer_count,
                              Duration socket_delay);
  void record_layer(TimePoint now, const EncodedLayer& layer, Duration socket_delay);
  // Call this periodically, since a severe overload finishes few frames or none.
  void check_backlog(TimePoint now, Duration socket_delay);

 private:
  // After a failed probe, the effort stays at most that of level until end_time.
  struct Backoff {
    int level = 0;
    std::uint32_t base_point_count = 0;  // When the probe failed.
    TimePoint end_time = TimePoint::min();
    Duration duration{};
    Duration steady_delay{};  // Before the probe.
  };

  int get_min_level(TimePoint now) const;
  bool has_fewest_samples() const;
  Duration get_max_delay() const;
  void record_delay(TimePoint now, Duration delay);
  Duration get_pipeline_delay(TimePoint now) const;
  int choose_lower_level(Duration delay, bool is_probing) const;
  bool is_severe(Duration delay) const;
  bool is_overloaded(TimePoint now, Duration delay) const;
  void lower_effort(TimePoint now, Duration delay);
  void raise_effort(TimePoint now);

  double frame_rate_hz_;
  std::map<ClusterTime, TimePoint> start_times_;  // Of the frames in the pipeline.
  int level_ = 0;                                 // 0 is the full effort.
  int requested_layer_count_ = max_layer_count;
  bool is_input_subsampled_ = false;
  std::uint32_t base_point_count_ = 0;
  double samples_per_base_point_;  // From subsampled_level on.

  // The time with a delay above get_max_delay(), less the time without, since the effort last fell.
  Duration overload_duration_{};
  Duration initial_delay_{};  // When overload_duration_ was last 0.
  Duration last_delay_{}, socket_delay_{};
  TimePoint last_record_time_;
  TimePoint last_delay_time_ = TimePoint::min();  // Of a delay above get_max_delay().

  TimePoint change_time_;                    // When the effort last rose or fell.
  TimePoint raise_time_ = TimePoint::min();  // When level_ last fell.
  Duration mean_delay_{}, mean_delay_before_raise_{};
  TimePoint next_probe_time_ = TimePoint::min();
  TimePoint probe_end_time_ = TimePoint::min();
  Backoff backoff_;
};

}  // namespace voxcast
