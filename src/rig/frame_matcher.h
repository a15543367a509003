#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "rig/captured_frame.h"

namespace voxcast {

// Groups the images of a stage's rigs into frames by capture time.
//
// A frame is complete when every awaited rig has delivered, or max_rig_wait after a quarter of the
// rigs have. A rig that misses several frames in a row is no longer awaited, until several of its
// images in a row are on time. Frame times follow the rigs' median, so rigs may drift or lack
// genlock.
class FrameMatcher {
 public:
  FrameMatcher(double frame_rate_hz, Duration max_rig_wait);

  // Returns false, and drops the image, if its frame was already completed. Of a camera that
  // is faster than the stage, only the image nearest to each frame is used.
  bool add_image(TimePoint now, const NodeName& rig_name, ClusterTime capture_time, RigImage image,
                 TimePoint send_time = {}, std::optional<ClusterTime> crop_time = {});
  // Tells whether add_image() would skip the image, since its camera has one nearer to the frame.
  bool is_between_frames(const NodeName& rig_name, ClusterTime capture_time) const;
  // Stops waiting for a dead rig.
  void remove_rig(const NodeName& rig_name) { rigs_.erase(rig_name); }

  // Returns the oldest frame if it is complete. Capture times strictly increase.
  std::optional<CapturedFrame> poll_frame(TimePoint now);
  TimePoint get_next_timeout() const;
  // Returns the median capture time of the last frame.
  ClusterTime get_frame_time() const { return last_frame_.value_or(FrameTiming()).nominal_time; }

 private:
  struct TimedImage {
    ClusterTime capture_time;
    Duration camera_interval;
    RigImage image;
    TimePoint send_time;
    std::optional<ClusterTime> crop_time;
  };
  // The first image of an exposure decides for all genlocked cameras whether it is used.
  struct Exposure {
    ClusterTime capture_time;
    bool is_between_frames;
  };
  struct FrameTiming {
    ClusterTime nominal_time;
    TimePoint deadline;
  };
  struct PendingFrame {
    FrameTiming timing;
    // The rigs were unknown when the frame started, so only its deadline completes it.
    bool is_discovering_rigs = false;
    std::map<NodeName, TimedImage> images;
  };
  struct RigState {
    bool is_awaited = true;
    // Consecutive frames that contradict is_awaited: missed if it is true, on time if it is false.
    int streak_length = 0;
    ClusterTime last_capture_time;
    std::deque<Duration> recent_intervals;
    Duration camera_interval{};  // Their lower quartile, which dropped images do not change.

    void record_capture(ClusterTime capture_time);
    void record_frame(bool is_on_time);
  };

  const Exposure* find_exposure(ClusterTime capture_time) const;
  std::optional<ClusterTime> find_slowest_camera_time(const PendingFrame& frame) const;
  PendingFrame* find_or_add_frame(TimePoint now, ClusterTime capture_time);
  bool has_quorum(const PendingFrame& frame) const;
  bool is_complete(const PendingFrame& frame) const;
  CapturedFrame take_oldest_frame();

  Duration frame_interval_;
  Duration max_rig_wait_;
  std::map<NodeName, RigState> rigs_;
  std::vector<PendingFrame> pending_frames_;  // Sorted by nominal time.
  std::optional<FrameTiming> last_frame_;
  ClusterTime phase_time_;  // In last_frame_. Faster cameras' images are selected around its phase.
  std::deque<Exposure> recent_exposures_;
  ClusterTime last_capture_time_ = ClusterTime::min();
};

}  // namespace voxcast
