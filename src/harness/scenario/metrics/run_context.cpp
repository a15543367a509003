#include "harness/scenario/metrics/run_context.h"

#include <atomic>

#include <tbb/parallel_for_each.h>

#include "harness/scenario/plan/upstream_nodes.h"
#include "harness/scenario/record/prior_frames.h"

namespace voxcast {
namespace {

constexpr int paths_per_relay = 2;
// A relay may stay with a fallback parent for this long after its preferred one has returned.
constexpr Duration max_path_return_delay = 10s;

// A partition from other roles, such as of relays from control nodes, leaves the show's path
// intact.
bool makes_unreachable(const EventSpec& spec) {
  if (spec.kind != EventKind::Partition)
    return stops_node(spec.kind) || spec.kind == EventKind::Pause;
  const auto cuts_off = [&](Role role) { return includes_role(spec.peer_role, role); };
  if (spec.role == Role::Encoder) return cuts_off(Role::Rig) || cuts_off(Role::Relay);
  if (spec.role == Role::Relay) return cuts_off(Role::Encoder) || cuts_off(Role::Viewer);
  return true;
}

}  // namespace

RunContext::RunContext(const Plan& plan, const RunRecord& record, const QualityModel& quality)
    : plan(plan),
      record(record),
      quality(quality),
      frame_interval(from_seconds(1 / plan.scenario.capture.frame_rate_hz)) {
  count_relay_viewers();
  for (const ArchivedFrameRecord& frame : record.archived_frames) {
    if (frame.is_reported && !frame.is_mismatched) archived_times_.push_back(frame.capture_time);
  }
  std::ranges::sort(archived_times_);
  for (int index = 0; index < std::ssize(plan.stages); ++index) find_affected_nodes(index);
  for (const FaultRecord& fault : record.faults) {
    if (plan.events[fault.event_index].spec.kind == EventKind::EgressLimit) {
      egress_limits_.push_back(&fault);
    }
  }
  for (const Role role : {Role::Encoder, Role::Relay, Role::Control}) {
    outages_[role] = find_outages(role);
  }
  for (int cycle_index = 0; cycle_index < plan.scale.cycle_count; ++cycle_index) {
    for (const SceneSegment& segment : plan.scenario.scene) {
      // The return to the start of the timeline is a cut too.
      if ((!segment.scene_cut && segment.at_s > 0) || segment.at_s >= plan.scenario.duration_s) {
        continue;
      }
      const double time_s = cycle_index * plan.scenario.duration_s + segment.at_s;
      cut_frame_indices_.push_back(std::ceil(time_s * plan.scenario.capture.frame_rate_hz - 1e-6));
    }
  }
}

void RunContext::count_relay_viewers() {
  const std::int64_t second_count = plan.duration / 1s + 1;
  viewer_counts_.assign(plan.nodes.size(), std::vector<int>(second_count));
  tbb::parallel_for_each(record.viewers, [&](const ViewerRecord& viewer) {
    std::int64_t last_second = -1;
    for (const DisplayRecord& frame : viewer.frames.decode_records()) {
      const std::int64_t second = frame.display_time / 1s;
      if (second <= last_second || second >= second_count) continue;
      last_second = second;
      ++std::atomic_ref(viewer_counts_.at(frame.relay_node_index)[second]);
    }
  });
}

// A relay's parents are its candidates up to the paths_per_relay-th one that no other fault has
// hit.
void RunContext::find_affected_nodes(int stage_index) {
  std::map<int, std::vector<int>> upstream_nodes;
  for (const int relay : plan.get_node_indices(Role::Relay)) {
    upstream_nodes[relay] = list_upstream_nodes(plan, stage_index, relay);
  }
  auto& affected_by_fault = affected_nodes_.emplace_back();
  for (const FaultRecord& fault : record.faults) {
    std::vector<bool>& is_affected = affected_by_fault.emplace_back(plan.nodes.size());
    std::vector<bool> is_faulty(plan.nodes.size());
    for (const int node_index : fault.node_indices) is_affected[node_index] = true;
    for (const FaultRecord& other : record.faults) {
      if (plan.events[other.event_index].spec.kind == EventKind::CpuStall ||
          !other.interval.overlaps(
              {fault.interval.begin - max_path_return_delay, fault.interval.end}))
        continue;
      for (const int node_index : other.node_indices) is_faulty[node_index] = true;
    }
    const auto has_affected_parent = [&](const std::vector<int>& candidates) {
      int path_count = 0;
      for (const int candidate : candidates) {
        if (is_affected[candidate]) return true;
        if (!is_faulty[candidate] && ++path_count == paths_per_relay) break;
      }
      return false;
    };
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (const auto& [relay, candidates] : upstream_nodes) {
        if (!is_affected[relay] && has_affected_parent(candidates))
          is_affected[relay] = has_changed = true;
      }
    }
  }
}

IntervalSet RunContext::find_outages(Role role) const {
  IntervalSet outages = {Interval{}};
  for (const int node_index : plan.get_node_indices(role)) {
    IntervalSet reachable = {Interval{}};
    for (const FaultRecord& fault : record.faults) {
      const EventOccurrence& event = plan.events[fault.event_index];
      if (makes_unreachable(event.spec) && std::ranges::count(fault.node_indices, node_index) > 0) {
        remove_interval(reachable, event.interval);
      }
    }
    for (const Interval& interval : reachable) remove_interval(outages, interval);
  }
  return outages;
}

const CaptureRecord* RunContext::find_capture(const DisplayRecord& frame) const {
  if (frame.stage_index >= std::ssize(record.captures)) return nullptr;
  return find_frame_capture(record.captures[frame.stage_index], frame.frame_id, frame_interval,
                            frame_interval / 2);
}

double RunContext::get_min_relay_share_mbps(int node_index, Interval interval) const {
  const std::vector<int>& counts = viewer_counts_[node_index];
  int max_viewer_count = 1;
  for (std::int64_t second = std::max<std::int64_t>(0, interval.begin / 1s);
       second <= interval.end / 1s && second < std::ssize(counts); ++second) {
    max_viewer_count = std::max(max_viewer_count, counts[second]);
  }
  double multiplier = 1;
  for (const FaultRecord* fault : egress_limits_) {
    if (fault->interval.overlaps(interval) &&
        std::ranges::count(fault->node_indices, node_index) > 0) {
      const EventOccurrence& event = plan.events[fault->event_index];
      multiplier = std::min(multiplier, event.draw_node_value(node_index, event.spec.multiplier));
    }
  }
  return plan.scale.relay_egress_mbps * multiplier / max_viewer_count;
}

RunTime RunContext::get_reachable_time(Role role, RunTime time) const {
  for (const Interval& outage : outages_.at(role)) {
    if (outage.contains(time)) return outage.end;
  }
  return time;
}

bool RunContext::has_scene_cut(std::int64_t earlier_frame_index,
                               std::int64_t later_frame_index) const {
  const auto cut = std::ranges::upper_bound(cut_frame_indices_, earlier_frame_index);
  return cut != cut_frame_indices_.end() && *cut <= later_frame_index;
}

}  // namespace voxcast
