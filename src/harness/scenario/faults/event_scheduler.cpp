#include "harness/scenario/faults/event_scheduler.h"

#include <algorithm>

#include "harness/scenario/plan/allocation.h"
#include "harness/scenario/plan/upstream_nodes.h"

namespace voxcast {
namespace {

constexpr Duration activity_window = 250ms;

bool is_network_fault(EventKind kind) {
  return kind == EventKind::Partition || kind == EventKind::BackboneLoss ||
         kind == EventKind::NodeDelay;
}

bool selects_by_activity(const EventSpec& spec) {
  return spec.select == TargetSelection::Busiest || spec.select == TargetSelection::Other ||
         spec.select == TargetSelection::Root;
}

// Returns whether the relay's first parent for the first stage is an encoder.
bool is_root_relay(const Plan& plan, int node_index) {
  return plan.nodes[list_upstream_nodes(plan, 0, node_index).front()].role == Role::Encoder;
}

bool contains_node(const std::vector<int>& node_indices, int node_index) {
  return std::ranges::count(node_indices, node_index) > 0;
}

void add_effect(NodeConditions& conditions, const EventOccurrence& event, int node_index) {
  const double multiplier = event.draw_node_value(node_index, event.spec.multiplier);
  switch (event.spec.kind) {
    case EventKind::Pause:
      conditions.is_paused = true;
      break;
    case EventKind::DiskStall:
      conditions.is_disk_stalled = true;
      break;
    case EventKind::DiskFull:
      conditions.is_disk_full = true;
      break;
    case EventKind::CpuLimit:
      conditions.cpu_multiplier = multiplier;
      break;
    case EventKind::CpuStall:
      conditions.cpu_stalls.push_back(
          {event.interval.begin, event.draw_node_value(node_index, event.spec.stall_fraction),
           Random(event.seed).derive_stream("bursts").derive_stream(node_index).draw_bits()});
      break;
    case EventKind::EgressLimit:
      conditions.egress_multiplier = multiplier;
      break;
    case EventKind::RigOutage:
      conditions.is_rig_stopped = true;
      break;
    case EventKind::RigDelay:
      conditions.rig_delay =
          from_milliseconds(event.draw_node_value(node_index, event.spec.delay_ms));
      break;
    default:
      break;
  }
}

}  // namespace

EventScheduler::EventScheduler(const Plan& plan, FaultInjector& injector)
    : plan_(plan), injector_(injector), conditions_(plan.nodes.size()), network_faults_(plan) {
  for (int index = 0; index < std::ssize(plan.events); ++index) {
    const EventOccurrence& event = plan.events[index];
    if (event.spec.role == Role::Viewer) continue;
    if (selects_by_activity(event.spec)) {
      steps_.push_back({event.interval.begin - activity_window, StepKind::SampleActivity, index});
    }
    steps_.push_back({event.interval.begin, StepKind::Apply, index});
    if (event.spec.duration_s) steps_.push_back({event.interval.end, StepKind::Revert, index});
  }
  std::ranges::stable_sort(steps_, {}, &Step::time);
}

RunTime EventScheduler::get_next_time() const {
  return next_step_index_ < steps_.size() ? steps_[next_step_index_].time : infinite_run_time;
}

void EventScheduler::advance_to(RunTime now) {
  while (next_step_index_ < steps_.size() && get_next_time() <= now) {
    const Step step = steps_[next_step_index_++];
    if (step.kind == StepKind::Apply) {
      apply_event(step.event_index, now);
    } else if (step.kind == StepKind::Revert) {
      revert_event(step.event_index);
    } else {
      for (const int node_index : get_candidates(plan_.events[step.event_index].spec)) {
        activity_samples_[step.event_index][node_index] = injector_.get_activity_size(node_index);
      }
    }
  }
}

void EventScheduler::revert_all_events() {
  next_step_index_ = steps_.size();
  while (!active_targets_.empty()) revert_event(active_targets_.begin()->first);
}

std::vector<int> EventScheduler::get_candidates(const EventSpec& spec) const {
  if (!spec.role) return {};
  std::vector<int> candidates = plan_.get_node_indices(*spec.role);
  std::erase_if(candidates, [&](int node_index) {
    return (spec.region_index && plan_.nodes[node_index].region_index != *spec.region_index) ||
           (spec.select == TargetSelection::Root && !is_root_relay(plan_, node_index));
  });
  return candidates;
}

std::vector<int> EventScheduler::select_targets(int event_index) {
  const EventOccurrence& event = plan_.events[event_index];
  const EventSpec& spec = event.spec;
  std::vector<int> targets = get_candidates(spec);
  if (targets.empty()) return targets;
  const std::vector<int>& previous = previous_targets_[*spec.role];
  if (spec.select == TargetSelection::Previous) return previous;

  std::size_t count = targets.size();
  if (spec.select != TargetSelection::All) {
    count = get_target_count(spec.fraction.value_or(0), count);
  }
  if (spec.rig_count) count = *spec.rig_count;
  std::erase_if(targets, [&](int node_index) {
    NodeConditions conditions = conditions_[node_index];
    conditions.cpu_stalls.clear();  // They are no fault.
    const bool is_affected = is_stopped(node_index) || conditions != NodeConditions{};
    return (spec.select == TargetSelection::Other && contains_node(previous, node_index)) ||
           (spec.rig_count && is_affected);
  });

  Random(event.seed).derive_stream("targets").shuffle_range(targets);
  std::map<int, std::uint64_t> activity = std::move(activity_samples_[event_index]);
  activity_samples_.erase(event_index);
  for (auto& [node_index, size] : activity) size = injector_.get_activity_size(node_index) - size;
  std::ranges::stable_sort(targets, std::greater(), [&](int node_index) {
    return std::pair(!is_stopped(node_index), activity[node_index]);
  });
  targets.resize(std::min(count, targets.size()));
  std::ranges::sort(targets);
  return targets;
}

void EventScheduler::apply_event(int event_index, RunTime now) {
  const EventOccurrence& event = plan_.events[event_index];
  const EventKind kind = event.spec.kind;
  const std::vector<int> targets = select_targets(event_index);
  active_targets_[event_index] = targets;
  if (event.spec.role) previous_targets_[*event.spec.role] = targets;
  records_.push_back({event_index, {now, std::max(now, event.interval.end)}, targets});

  for (const int node_index : targets) {
    if (stops_node(kind)) injector_.stop_node(node_index, kind);
    update_conditions(node_index);
  }
  if (is_network_fault(kind)) {
    network_faults_.add_fault(event, targets);
    injector_.set_network_faults(network_faults_);
  } else if (kind == EventKind::ClockStep) {
    step_clocks(event, targets, 1);
  } else if (kind == EventKind::Replay) {
    injector_.start_replay(event.spec.reader_count, event.interval.end, event.seed);
  }
}

void EventScheduler::revert_event(int event_index) {
  const EventOccurrence& event = plan_.events[event_index];
  const EventKind kind = event.spec.kind;
  const std::vector<int> targets = std::move(active_targets_.extract(event_index).mapped());
  for (const int node_index : targets) {
    if (stops_node(kind) && !is_stopped(node_index)) injector_.start_node(node_index);
    update_conditions(node_index);
  }
  if (is_network_fault(kind)) {
    network_faults_.remove_fault(event);
    injector_.set_network_faults(network_faults_);
  } else if (kind == EventKind::ClockStep) {
    step_clocks(event, targets, -1);
  }
}

void EventScheduler::step_clocks(const EventOccurrence& event, const std::vector<int>& targets,
                                 int sign) {
  for (const int node_index : targets) {
    injector_.step_wall_clock(node_index, sign * from_milliseconds(event.draw_node_value(
                                                     node_index, event.spec.step_ms)));
  }
}

void EventScheduler::update_conditions(int node_index) {
  NodeConditions conditions;
  for (const auto& [event_index, targets] : active_targets_) {
    if (contains_node(targets, node_index)) {
      add_effect(conditions, plan_.events[event_index], node_index);
    }
  }
  if (std::exchange(conditions_[node_index], conditions) != conditions) {
    injector_.set_node_conditions(node_index, conditions);
  }
}

bool EventScheduler::is_stopped(int node_index) const {
  return std::ranges::any_of(active_targets_, [&](const auto& entry) {
    return stops_node(plan_.events[entry.first].spec.kind) &&
           contains_node(entry.second, node_index);
  });
}

}  // namespace voxcast
