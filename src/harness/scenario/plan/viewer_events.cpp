#include "harness/scenario/plan/allocation.h"
#include "harness/scenario/plan/audience_plan.h"

namespace voxcast {
namespace {

// previous holds the sorted targets of the last event for the same cohort.
std::vector<int> select_viewers(const Plan& plan, const EventOccurrence& event,
                                const std::vector<int>& previous) {
  const EventSpec& spec = event.spec;
  if (spec.select == TargetSelection::Previous) return previous;
  std::vector<int> targets;
  for (int index = 0; index < std::ssize(plan.viewers); ++index) {
    const ViewerPlan& viewer = plan.viewers[index];
    if (spec.cohort_index.value_or(viewer.cohort_index) == viewer.cohort_index &&
        spec.region_index.value_or(viewer.region_index) == viewer.region_index) {
      targets.push_back(index);
    }
  }
  if (spec.select == TargetSelection::All) return targets;
  const std::size_t count = get_target_count(spec.fraction.value_or(0), targets.size());
  if (spec.select == TargetSelection::Other) {
    std::erase_if(targets, [&](int index) { return std::ranges::binary_search(previous, index); });
  }
  Random(event.seed).derive_stream("targets").shuffle_range(targets);
  targets.resize(std::min(count, targets.size()));
  std::ranges::sort(targets);
  return targets;
}

bool is_link_event(EventKind kind) {
  using enum EventKind;
  return kind == LinkChange || kind == LinkOutage || kind == LinkStall || kind == Partition ||
         kind == CrossTraffic;
}

void add_link_event(Random& random, const EventSpec& spec, const Ramp& ramp, LinkPlan& link) {
  if (spec.kind == EventKind::LinkChange) {
    link.changes.push_back({.ramp = ramp, .downlink_trace = spec.link.downlink_trace});
    for (const auto& [field, range] : spec.link.fields) {
      link.changes.back().fields.emplace_back(field, draw_value(random, range));
    }
  } else if (spec.kind == EventKind::CrossTraffic) {
    link.cross_traffic.push_back({ramp.interval, spec.flow_count});
  } else if (includes_role(spec.peer_role, Role::Relay)) {
    const bool is_stall = spec.kind == EventKind::LinkStall;
    if (spec.direction != TrafficDirection::Outbound) {
      link.interruptions.push_back({ramp.interval, true, is_stall});
    }
    if (spec.direction != TrafficDirection::Inbound) {
      link.interruptions.push_back({ramp.interval, false, is_stall});
    }
  }
}

void add_stage_switch(Random& random, const EventSpec& spec, Interval interval, int stage_count,
                      ViewerPlan& viewer) {
  const int source_index = viewer.get_stage_index(interval.begin);
  int destination_index = stage_count - 1;
  if (spec.destination == StageDestination::Random && stage_count > 1) {
    destination_index = (source_index + 1 + random.draw_index(stage_count - 1)) % stage_count;
  }
  if (destination_index == source_index) return;
  viewer.events.push_back(
      {.kind = spec.kind, .ramp = {{interval.begin}}, .stage_index = destination_index});
  if (spec.duration_s) {
    viewer.events.push_back(
        {.kind = spec.kind, .ramp = {{interval.end}}, .stage_index = source_index});
  }
}

void add_event(Plan& plan, const EventOccurrence& event, const std::vector<int>& targets) {
  const EventSpec& spec = event.spec;
  int last_link_index = -1;
  for (const int viewer_index : targets) {
    ViewerPlan& viewer = plan.viewers[viewer_index];
    Random random = Random(event.seed).derive_stream(viewer_index);
    const Ramp ramp{event.draw_interval(random),
                    from_milliseconds(draw_value(random, spec.ramp_ms))};
    if (spec.kind == EventKind::StageSwitch) {
      add_stage_switch(random, spec, ramp.interval, plan.scale.stage_count, viewer);
    } else if (spec.kind == EventKind::ClockStep) {
      viewer.events.push_back({.kind = spec.kind,
                               .ramp = ramp,
                               .clock_step = from_milliseconds(draw_value(random, spec.step_ms))});
    } else if (!is_link_event(spec.kind)) {
      viewer.events.push_back({spec.kind, ramp, draw_value(random, spec.multiplier)});
    } else if (std::exchange(last_link_index, viewer.link_index) != viewer.link_index) {
      add_link_event(random, spec, ramp, plan.links[viewer.link_index]);
      auto sharer =
          std::ranges::lower_bound(plan.viewers, viewer.link_index, {}, &ViewerPlan::link_index);
      for (; sharer != plan.viewers.end() && sharer->link_index == viewer.link_index; ++sharer) {
        sharer->events.push_back({spec.kind, ramp});
      }
    }
  }
}

// A suspended viewer joins when it resumes.
void defer_paused_joins(ViewerPlan& viewer) {
  for (const ViewerEvent& event : viewer.events) {
    if (event.kind != EventKind::ViewerPause) continue;
    const Interval pause = event.ramp.interval;
    for (SessionPlan& session : viewer.sessions) {
      if (pause.contains(session.interval.begin)) session.interval.begin = pause.end;
    }
  }
  std::erase_if(viewer.sessions,
                [](const SessionPlan& session) { return session.interval.get_length() <= 0us; });
}

}  // namespace

void add_viewer_events(Plan& plan) {
  std::map<std::optional<int>, std::vector<int>> targets_by_cohort;
  for (const EventOccurrence& event : plan.events) {
    if (event.spec.role != Role::Viewer) continue;
    std::vector<int>& targets = targets_by_cohort[event.spec.cohort_index];
    targets = select_viewers(plan, event, targets);
    add_event(plan, event, targets);
  }
  const auto get_start = [](const auto& event) { return event.ramp.interval.begin; };
  for (ViewerPlan& viewer : plan.viewers) {
    std::ranges::stable_sort(viewer.events, {}, get_start);
    defer_paused_joins(viewer);
  }
  for (LinkPlan& link : plan.links) {
    std::ranges::stable_sort(link.changes, {}, get_start);
    std::ranges::stable_sort(link.cross_traffic, {},
                             [](const auto& period) { return period.interval.begin; });
  }
}

}  // namespace voxcast
