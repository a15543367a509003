#include "harness/scenario/metrics/timed_frames.h"

namespace voxcast {

std::vector<TimedFrame> join_timed_frames(const RunContext& context) {
  const Plan& plan = context.plan;
  std::map<std::pair<ClusterTime, int>, TimedFrame> frames;
  for (const auto& [name, node] : context.record.timings) {
    for (const FrameTiming& timing : node.frames) {
      const auto stage = std::ranges::find(plan.stages, timing.stage, &StagePlan::name);
      if (stage == plan.stages.end()) continue;
      const auto stage_index = static_cast<int>(stage - plan.stages.begin());
      const CaptureRecord* capture =
          find_nearest_capture(context.record.captures[stage_index], timing.frame_id.capture_time,
                               context.frame_interval / 2);
      if (capture == nullptr || !Interval{0us, plan.duration}.contains(capture->time)) continue;
      TimedFrame& frame = frames[{timing.frame_id.capture_time, stage_index}];
      frame.stage_index = stage_index;
      frame.capture_time = capture->time;
      if (node.role_name == get_role_name(Role::Encoder)) {
        frame.encoders[timing.frame_id.stream_id] = &timing;
      } else {
        frame.relays[name] = &timing;
      }
    }
  }
  std::vector<TimedFrame> sorted_frames;
  sorted_frames.reserve(frames.size());
  for (auto& [key, frame] : frames) sorted_frames.push_back(std::move(frame));
  return sorted_frames;
}

}  // namespace voxcast
