#pragma once

#include "harness/scenario/metrics/timed_frames.h"

namespace voxcast {

// When half, 90% and all of the parts of some work were done, by nearest rank.
struct CompletionTimes {
  Duration half{};
  Duration ninety_percent{};
  Duration all{};
};

// durations is not empty.
CompletionTimes compute_completion_times(std::vector<Duration> durations);

// Why a relay was the last one to have a frame. The first that applies counts.
enum class LagCause : std::uint8_t {
  DepthOrDistance,  // Its path took about its usual time.
  Fault,            // Of the scenario, on the relay or upstream of it.
  LateParent,       // An earlier hop lost more time than the last one.
  CpuWait,          // It or its parent waited for a CPU in that second.
  MoreWork,         // The frame was large, or the relay computed much more than usual.
  Unknown,
};

inline constexpr std::string_view lag_cause_names[] = {
    "depth_or_distance", "fault", "late_parent", "cpu_wait", "more_work", "unknown"};

// How one frame spread through the relays that received it. A relay's lag runs from the publication
// of the last layer that it received to that layer's arrival.
struct FrameArrival {
  int stage_index = 0;
  RunTime capture_time{};
  int relay_count = 0;
  int complete_relay_count = 0;  // Those that received every layer of full detail.
  CompletionTimes lags;
  NodeName last_relay;
  int last_relay_depth = 0;  // 1 for the child of an encoder.
  LagCause cause = LagCause::Unknown;
};

std::vector<FrameArrival> analyze_relay_arrivals(const RunContext& context,
                                                 std::span<const TimedFrame> frames);

}  // namespace voxcast
