#pragma once

#include <algorithm>

#include "harness/scenario/record/run_record.h"

// The frames that the archive holds before time 0, with ScaleSpec::prior_show_s. They repeat a
// sample: the scene's first seconds, encoded with capture times that start at 0.
namespace voxcast {

inline constexpr StreamId prior_stream_id = 0x7072696f72;
inline constexpr std::chrono::seconds prior_sample_duration{4};

inline bool is_prior_frame(const FrameId& id) { return id.stream_id == prior_stream_id; }

// Returns the frame of the sample that id repeats, or id if it is a live frame.
inline FrameId get_original_frame_id(const FrameId& id) {
  if (!is_prior_frame(id)) return id;
  return {id.stream_id, ClusterTime(id.capture_time.time_since_epoch() % prior_sample_duration)};
}

// As find_nearest_capture(). For a prior frame, returns the run's capture of the same scene frame.
inline const CaptureRecord* find_frame_capture(std::span<const CaptureRecord> captures,
                                               const FrameId& id, Duration frame_interval,
                                               Duration max_distance) {
  if (!is_prior_frame(id)) return find_nearest_capture(captures, id.capture_time, max_distance);
  const std::int64_t frame_index =
      (get_original_frame_id(id).capture_time.time_since_epoch() + frame_interval / 2) /
      frame_interval;
  const auto capture =
      std::ranges::lower_bound(captures, frame_index, {}, &CaptureRecord::frame_index);
  return capture != captures.end() && capture->frame_index == frame_index ? &*capture : nullptr;
}

}  // namespace voxcast
