#pragma once

#include "harness/scenario/metrics/viewer_timeline.h"

// The two metrics that depend on when events happen: the checkers of promises P3 and P5.
namespace voxcast {

struct Recovery {
  RunTime fault_time{};
  Duration duration{};  // 0 if the fault caused no freeze.
};

// Returns one entry for each encoder, relay or control fault and each of the viewer's address
// changes.
std::vector<Recovery> measure_recoveries(const ViewerTimeline& timeline);

// Returns the playback time that is not within 2 s after the start or revert of an event that can
// affect the viewer.
IntervalSet get_steady_intervals(const ViewerTimeline& timeline);

// Returns the lowest rate of base-quality frames in any 2 s of interval; nothing if it is shorter.
std::optional<double> get_min_base_frame_rate(const ViewerTimeline& timeline, Interval interval);

}  // namespace voxcast
