#pragma once

#include <optional>

#include "client/display_gate.h"
#include "protocol/playback_timing.h"
#include "timing/layer_age_log.h"

namespace voxcast {

// Follows the timed frames from their arrival to the display, for PlaybackReport::timing.
class PlaybackTimer {
 public:
  explicit PlaybackTimer(std::uint64_t seed);

  std::uint32_t get_viewer_tag() const { return viewer_tag_; }
  // Each of these ignores a frame that is not timed.
  void record_layer(ClusterTime cluster_now, ClusterTime capture_time, int layer_index);
  void record_decode(TimePoint now, const ScheduledFrame& frame, Duration decode_duration);
  void record_display(ClusterTime capture_time, Duration age);

  // Returns the last frame displayed since the previous call.
  std::optional<PlaybackTiming> take_timing();

 private:
  std::uint32_t viewer_tag_;
  LayerAgeLog arrival_ages_;
  std::vector<PlaybackTiming> decoded_frames_;  // By capture time.
  std::optional<PlaybackTiming> displayed_frame_;
};

}  // namespace voxcast
