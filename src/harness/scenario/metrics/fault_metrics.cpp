#include "harness/scenario/metrics/fault_metrics.h"

#include <set>

namespace voxcast {
namespace {

constexpr double min_recovery_freeze_ms = 183;
constexpr Duration freeze_attribution_window = 2s;
constexpr Duration frame_rate_window = 2s;

struct Fault {
  RunTime time;
  Role recovering_role;
  bool is_clock_step = false;  // It stops nothing, so the previous fault's window stays open.
};

bool is_recovering_role(std::optional<Role> role) {
  return role == Role::Encoder || role == Role::Relay || role == Role::Control;
}

// Considers the relay of the last frame that was sent before each edge of the fault, and every
// relay that the viewer moves to before that edge has settled.
bool is_on_media_path(const ViewerTimeline& timeline, const FaultRecord& fault) {
  const auto fault_index = static_cast<int>(&fault - timeline.context.record.faults.data());
  return std::ranges::any_of(
      std::array{fault.interval.begin, fault.interval.end}, [&](RunTime edge) {
        if (edge >= timeline.context.plan.duration) return false;
        const std::span<const ScoredFrame> earlier_frames = timeline.get_frames({0us, edge});
        const RunTime begin = earlier_frames.empty() ? edge : earlier_frames.back().display_time;
        return std::ranges::any_of(timeline.get_frames({begin, edge + settling_duration}),
                                   [&](const ScoredFrame& frame) {
                                     return timeline.context.is_fault_upstream(
                                         fault_index, frame.stage_index, frame.relay_node_index);
                                   });
      });
}

bool can_affect_viewer(const ViewerTimeline& timeline, const FaultRecord& fault) {
  const Plan& plan = timeline.context.plan;
  const EventSpec& spec = plan.events[fault.event_index].spec;
  // No live frame depends on a wall clock or a disk.
  if (spec.kind == EventKind::ClockStep || spec.kind == EventKind::DiskStall ||
      spec.kind == EventKind::DiskFull) {
    return false;
  }
  if (spec.kind == EventKind::CpuStall) return false;  // It is a condition, not a fault.
  if (spec.kind == EventKind::BackboneLoss) {
    return spec.region_index.value_or(timeline.plan.region_index) == timeline.plan.region_index;
  }
  if (spec.role == Role::Encoder || spec.role == Role::Relay)
    return is_on_media_path(timeline, fault);
  if (spec.role != Role::Rig) return false;
  return std::ranges::any_of(fault.node_indices, [&](int node_index) {
    const int stage_index = plan.nodes[node_index].stage_index;
    return stage_index == timeline.plan.get_stage_index(fault.interval.begin) ||
           stage_index == timeline.plan.get_stage_index(fault.interval.end);
  });
}

// Returns whether an event that can withhold images is in effect on every rig of the viewer's
// stage.
bool are_all_rigs_faulty(const ViewerTimeline& timeline, RunTime time) {
  const Plan& plan = timeline.context.plan;
  std::set<int> faulty_rigs;
  for (const FaultRecord& fault : timeline.context.record.faults) {
    const EventOccurrence& event = plan.events[fault.event_index];
    if (event.spec.role != Role::Rig || event.spec.kind == EventKind::ClockStep ||
        event.spec.kind == EventKind::CpuStall || !event.interval.contains(time)) {
      continue;
    }
    faulty_rigs.insert(fault.node_indices.begin(), fault.node_indices.end());
  }
  const int stage_index = timeline.plan.get_stage_index(time);
  return std::ranges::count(faulty_rigs, stage_index, [&](int node_index) {
           return plan.nodes[node_index].stage_index;
         }) == plan.scale.rigs_per_stage;
}

// Uses the planned times, at which simultaneous faults are exactly equal.
std::vector<Fault> collect_faults(const ViewerTimeline& timeline) {
  std::vector<Fault> faults;
  for (const FaultRecord& fault : timeline.context.record.faults) {
    const EventOccurrence& event = timeline.context.plan.events[fault.event_index];
    if (!is_recovering_role(event.spec.role) || event.spec.kind == EventKind::CpuStall) continue;
    faults.push_back(
        {event.interval.begin, *event.spec.role, event.spec.kind == EventKind::ClockStep});
  }
  for (const ViewerEvent& event : timeline.plan.events) {
    if (event.kind == EventKind::AddressChange)
      faults.push_back({event.ramp.interval.begin, Role::Relay});
  }
  std::ranges::stable_sort(faults, {}, &Fault::time);
  return faults;
}

// Returns the intervals, ordered by start, in which no encoder or relay could bring the viewer a
// frame: its link or region is cut off, or its stage has no healthy rig.
std::vector<Interval> collect_disconnections(const ViewerTimeline& timeline) {
  using enum EventKind;
  std::vector<Interval> intervals;
  for (const FaultRecord& fault : timeline.context.record.faults) {
    const EventOccurrence& event = timeline.context.plan.events[fault.event_index];
    const bool is_total =
        event.spec.kind == BackboneLoss
            ? event.spec.loss_percent >= 100
            : event.spec.role == Role::Rig && are_all_rigs_faulty(timeline, event.interval.begin);
    if (is_total && can_affect_viewer(timeline, fault)) intervals.push_back(event.interval);
  }
  for (const ViewerEvent& event : timeline.plan.events) {
    if (event.kind == LinkOutage || event.kind == LinkStall || event.kind == Partition) {
      intervals.push_back(event.ramp.interval);
    }
  }
  std::ranges::sort(intervals, {}, &Interval::begin);
  return intervals;
}

// Returns when the cluster could first have ended freeze: at the fault, or once the viewer and some
// node of each necessary role were reachable again.
RunTime find_recovery_origin(const ViewerTimeline& timeline, const Fault& fault, Interval freeze,
                             std::span<const Interval> disconnections) {
  RunTime origin = fault.time;
  for (const Interval& disconnection : disconnections) {
    const RunTime latest_begin = origin == fault.time ? freeze.begin : freeze.end;
    if (disconnection.begin > fault.time && disconnection.begin <= latest_begin) {
      origin = std::max(origin, disconnection.end);
    }
  }
  for (const Role role : {fault.recovering_role, Role::Encoder, Role::Relay}) {
    origin = timeline.context.get_reachable_time(role, origin);
  }
  return origin;
}

std::vector<Interval> collect_freezes(const ViewerTimeline& timeline) {
  std::vector<Interval> freezes;
  for (const Interval& playback : timeline.playback_intervals) {
    for (const Interval& gap : timeline.get_gaps(playback)) {
      // A freeze starts when the next frame is due.
      if (get_gap_length_ms(gap) > min_recovery_freeze_ms) {
        freezes.push_back({gap.begin + timeline.context.frame_interval, gap.end});
      }
    }
  }
  return freezes;
}

// Playback metrics exclude the viewer's pauses, so a recovery is timed in the intervals between
// them.
IntervalSet get_unpaused_intervals(const ViewerPlan& viewer) {
  IntervalSet intervals = {Interval{}};
  for (const ViewerEvent& event : viewer.events) {
    if (event.kind == EventKind::ViewerPause) remove_interval(intervals, event.ramp.interval);
  }
  return intervals;
}

Duration compute_overlap(const IntervalSet& intervals, Interval window) {
  Duration total{};
  for (const Interval& overlap : intersect_intervals(intervals, window))
    total += overlap.get_length();
  return total;
}

}  // namespace

std::vector<Recovery> measure_recoveries(const ViewerTimeline& timeline) {
  const std::vector<Fault> faults = collect_faults(timeline);
  const std::vector<Interval> freezes = collect_freezes(timeline);
  const IntervalSet unpaused = get_unpaused_intervals(timeline.plan);
  const std::vector<Interval> disconnections = collect_disconnections(timeline);
  // A recovery is suspended while no encoder or no relay is reachable, and then continues.
  IntervalSet recoverable = unpaused;
  for (const Role role : {Role::Encoder, Role::Relay}) {
    for (const Interval& outage : timeline.context.get_outages(role))
      remove_interval(recoverable, outage);
  }
  std::vector<Recovery> recoveries;
  for (const Fault& fault : faults) {
    Interval window{fault.time};
    const auto next_fault = std::ranges::find_if(faults, [&](const Fault& other) {
      return other.time > fault.time && !other.is_clock_step;
    });
    if (next_fault != faults.end()) window.end = next_fault->time;
    Recovery& recovery = recoveries.emplace_back(fault.time);
    for (const Interval& freeze : freezes) {
      if (!window.contains(freeze.begin)) continue;
      const RunTime earliest_origin = find_recovery_origin(timeline, fault, freeze, {});
      if (compute_overlap(unpaused, {earliest_origin, freeze.begin}) >= freeze_attribution_window)
        continue;
      const RunTime origin = find_recovery_origin(timeline, fault, freeze, disconnections);
      recovery.duration =
          std::max(recovery.duration, compute_overlap(recoverable, {origin, freeze.end}));
    }
  }
  return recoveries;
}

IntervalSet get_steady_intervals(const ViewerTimeline& timeline) {
  IntervalSet intervals = timeline.playback_intervals;
  const auto exclude_edges = [&](Interval event) {
    for (const RunTime edge : {event.begin, event.end}) {
      remove_interval(intervals, {edge, edge + settling_duration});
    }
  };
  for (const FaultRecord& fault : timeline.context.record.faults) {
    if (can_affect_viewer(timeline, fault)) exclude_edges(fault.interval);
  }
  for (const ViewerEvent& event : timeline.plan.events) {
    if (event.kind != EventKind::ClockStep) exclude_edges(event.ramp.interval);
  }
  return intervals;
}

std::optional<double> get_min_base_frame_rate(const ViewerTimeline& timeline, Interval interval) {
  if (interval.get_length() < frame_rate_window) return std::nullopt;
  // The count is lowest in a window that starts with the interval or just after a frame.
  std::vector<RunTime> times = {interval.begin - 1us};
  for (const ScoredFrame& frame : timeline.get_frames(interval)) {
    if (frame.has_base_quality) times.push_back(frame.display_time);
  }
  std::ptrdiff_t min_count = std::ssize(times);
  auto end = times.begin();
  for (auto start = times.begin();
       start != times.end() && *start + frame_rate_window < interval.end; ++start) {
    while (end != times.end() && *end <= *start + frame_rate_window) ++end;
    min_count = std::min(min_count, end - start - 1);
  }
  return min_count / to_seconds(frame_rate_window);
}

}  // namespace voxcast
