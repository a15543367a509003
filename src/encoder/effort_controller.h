#pragma once

#include <map>
#include <vector>

#include "codec/frame_encoder.h"
#include "rig/captured_frame.h"
#include "rig/image_subsampling.h"

namespace voxcast {

// Level 0 is the full effort. This is the first without fusion, and the last with any fine layer.
inline constexpr int max_common_effort_level = 4;

// Chooses the highest effort at which a stage's frames do not queue. A frame's delay is the time
// that its images waited in the sockets plus its time in the pipeline. A delay that stays above the
// limit without falling lowers the effort, and the level that failed is tried again after an
// exponential backoff. A slow frame or a stall leaves a falling delay, and so changes nothing.
class EffortController {
 public:
  EffortController();

  // For a stage with tiles: encodes only the base layer from now on, from subsampled images.
  void restrict_to_base_layer();
  bool is_restricted() const { return min_level_ > max_common_effort_level; }
  // For a tile: its effort stays at or below level, at most max_common_effort_level.
  void set_min_level(int level);
  // Returns to the highest effort that is allowed, and forgets the failures so far.
  void restore_effort();

  int get_level() const { return level_; }
  bool is_overloaded() const { return level_ > min_level_; }
  bool has_full_effort() const { return level_ == 0; }
  // False at the level that omits only the delta forms.
  bool omits_layers() const;
  // The sample counts are those of all rigs together.
  ImageLimits get_image_limits() const;

  // Call this before start_frame(). The first frame with over max_sample_count samples ends fusion
  // for one backoff. It would otherwise block the base layer for many
  // frames before any delay is measured.
  void check_frame_size(TimePoint now, const CapturedFrame& frame, std::size_t max_sample_count);
  // Returns the parameters for frame: at most requested_layer_count layers, at the current effort.
  // socket_delay is that of the RigSubscriber.
  FrameParameters start_frame(TimePoint now, const CapturedFrame& frame, int requested_layer_count,
                              Duration socket_delay);
  // Behind a short backlog, limits the result of start_frame() to the cheapest level with fusion.
  // That drains the backlog before frames lose all fine layers, which viewers notice far more.
  // Returns the level that shows the load: that of the frame, unless the backlog arose at level 0,
  // as after a stall.
  int reduce_delayed_frame(TimePoint now, Duration socket_delay, FrameParameters& parameters) const;
  // Returns the age of the oldest frame in the pipeline.
  Duration get_pipeline_delay(TimePoint now) const;
  void record_layer(TimePoint now, const EncodedLayer& layer, Duration socket_delay);
  // Call this periodically, since a severe overload finishes few frames or none.
  void check_backlog(TimePoint now, Duration socket_delay);

 private:
  struct PendingFrame {
    TimePoint start_time;
    bool has_fine_layers = false;
  };

  struct Backoff {
    Duration duration{};
    TimePoint end_time = TimePoint::min();
    Duration prior_delay{};  // mean_delay_ when the level was last entered from below.
  };

  void check_base_layer_expiry(TimePoint now, ClusterTime capture_time);
  void check_layer_timeout(TimePoint now);
  void record_delay(TimePoint now, Duration socket_delay, Duration pipeline_delay);
  int choose_lower_level(Duration socket_delay, Duration delay) const;
  void lower_effort(TimePoint now, Duration socket_delay, Duration delay);
  void try_raise_effort(TimePoint now);
  bool has_failed_recently(TimePoint now) const;

  int level_ = 0;
  int min_level_ = 0;
  std::vector<Backoff> backoffs_;  // By level.
  std::map<ClusterTime, PendingFrame> pending_frames_;
  ClusterTime expired_capture_time_ =
      ClusterTime::min();                       // Of the last frame that was pending too long.
  std::optional<TimePoint> expiry_start_time_;  // Every base layer since then was of such a frame.
  Duration layer_wait_{};  // For how long frames have started since the last layer.
  TimePoint last_start_time_ = TimePoint::min();
  bool is_frame_too_large_ = false;  // The last one with whole images.
  int requested_layer_count_ = max_layer_count;
  int full_layer_count_ = max_layer_count;
  std::uint32_t base_point_count_ = 0;

  // The time with a delay that is above the limit and not falling, less the time below the limit.
  Duration overload_duration_{};
  Duration last_delay_{}, mean_delay_{};
  TimePoint last_record_time_, failure_time_;
  TimePoint next_raise_time_ = TimePoint::min(), retry_end_time_ = TimePoint::min();
};

}  // namespace voxcast
