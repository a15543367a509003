#pragma once

#include <nlohmann/json_fwd.hpp>

#include "client/native/viewer.h"

namespace voxcast {

// Measures what a viewer displays during one interval.
class PlaybackMeter {
 public:
  explicit PlaybackMeter(TimePoint start_time) : start_time_(start_time) {}

  void add_frame(TimePoint now, const DisplayedFrame& frame);
  // Returns the object that `voxcast watch --json` prints for the interval up to now.
  nlohmann::json make_report(TimePoint now, const ViewerStatus& status) const;
  // Returns a meter for the interval that follows, in which an open freeze continues.
  PlaybackMeter start_next_interval(TimePoint now, const ViewerStatus& status) const;

 private:
  TimePoint start_time_;
  std::uint64_t start_received_size_ = 0;
  ClusterTime capture_time_;  // Of the last frame.
  std::optional<TimePoint> last_frame_time_;
  std::int64_t frame_count_ = 0;
  Duration age_sum_{};
  Duration max_age_{};
  Duration max_freeze_{};
  int layer_count_ = 0;  // Of the last frame, like point_count_.
  std::size_t point_count_ = 0;
};

// Returns one line of text for a report of PlaybackMeter.
std::string format_playback_report(const nlohmann::json& report);

}  // namespace voxcast
