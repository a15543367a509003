#pragma once

#include <deque>

#include "timing/frame_timing.h"

namespace voxcast {

// The timed frames that an encoder or relay has handled in the last seconds, of all its stages.
// Each method that records ignores a frame that is not timed.
class FrameTimingLog {
 public:
  // A frame's viewers have reported it by this age.
  static constexpr Duration settled_age = 1500ms;
  static constexpr Duration retention_duration = 10s;
  static constexpr std::size_t max_frame_count = 1024;
  static constexpr std::size_t max_viewer_count = 16;  // Of one frame.

  void record_match(ClusterTime cluster_now, const StageName& stage, ClusterTime capture_time,
                    Duration sensor_age);
  void record_fusion(ClusterTime cluster_now, const StageName& stage, ClusterTime capture_time);
  // Returns the frame, which is valid until the next call, or null if it is not timed.
  FrameTiming* record_layer(ClusterTime cluster_now, const StageName& stage,
                            const EncodedLayer& layer);
  // Ignores a frame without layers.
  void record_viewer(const StageName& stage, ViewerTiming viewer);

  // Returns the frames with layers whose capture time is in [begin_time, end_time).
  std::vector<FrameTiming> list_frames(ClusterTime begin_time, ClusterTime end_time) const;

 private:
  FrameTiming* find_frame(const StageName& stage, ClusterTime capture_time);
  FrameTiming* find_or_add_frame(ClusterTime cluster_now, const StageName& stage,
                                 ClusterTime capture_time);

  std::deque<FrameTiming> frames_;  // In the order of their first record.
};

}  // namespace voxcast
