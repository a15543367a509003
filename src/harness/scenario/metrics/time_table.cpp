#include "harness/scenario/metrics/time_table.h"

#include <unordered_map>

namespace voxcast {
namespace {

void add_phases(const RunContext& context, std::span<const TimedFrame> frames, TimeTable& table) {
  // A browser's tag is unknown, so browsers count only among all viewers.
  std::unordered_map<std::uint32_t, int> cohort_indices;
  for (const ViewerRecord& viewer : context.record.viewers) {
    const ViewerPlan& plan = context.plan.viewers[viewer.viewer_index];
    for (const SessionRecord& session : viewer.sessions)
      cohort_indices[session.viewer_tag] = plan.cohort_index;
  }
  table.cohort_phases.resize(context.plan.scenario.cohorts.size());
  for (const TimedFrame& frame : frames) {
    for (const auto& [name, relay] : frame.relays) {
      const FrameTiming* encoder = frame.find_encoder(*relay);
      (encoder ? table.sample_count : table.unmatched_sample_count) += relay->viewers.size();
      if (encoder == nullptr) continue;
      for (const ViewerTiming& viewer : relay->viewers) {
        add_viewer_phases(*encoder, *relay, viewer, table.phases);
        const auto cohort = cohort_indices.find(viewer.playback.viewer_tag);
        if (cohort != cohort_indices.end())
          add_viewer_phases(*encoder, *relay, viewer, table.cohort_phases.at(cohort->second));
      }
    }
  }
}

}  // namespace

TimeTable compute_time_table(const RunContext& context) {
  TimeTable table;
  if (context.record.timings.empty()) return table;
  const std::vector<TimedFrame> frames = join_timed_frames(context);
  add_phases(context, frames, table);
  table.arrivals = analyze_relay_arrivals(context, frames);
  for (const auto& [name, node] : context.record.timings) {
    if (node.resources.empty()) continue;
    RoleUse& role = table.roles[node.role_name];
    ++role.process_count;
    for (const ResourceRecord& resources : node.resources) role.use += resources.use;
  }
  return table;
}

}  // namespace voxcast
