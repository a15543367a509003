#include "harness/scenario/file/event_reader.h"

#include "harness/scenario/file/link_reader.h"

namespace voxcast::scenario_file {
namespace {

constexpr std::string_view role_names[] = {"viewer", "rig",     "encoder",
                                           "relay",  "archive", "control"};
constexpr std::string_view peer_group_names[] = {"viewer",  "rig",     "encoder", "relay",
                                                 "archive", "control", "servers", "all"};
constexpr std::string_view selection_names[] = {"all",      "random", "busiest",
                                                "previous", "other",  "root"};
constexpr std::string_view direction_names[] = {"inbound", "outbound", "both"};
constexpr std::string_view destination_names[] = {"random", "least_popular"};

enum class TargetType { Nodes, Viewers, NodesOrViewers, Rigs, None };

TargetType get_target_type(EventKind kind) {
  using enum EventKind;
  switch (kind) {
    case LinkChange:
    case DecoderChange:
    case LinkOutage:
    case LinkStall:
    case AddressChange:
    case CrossTraffic:
    case ViewerPause:
    case StageSwitch:
      return TargetType::Viewers;
    case Partition:
    case ClockStep:
      return TargetType::NodesOrViewers;
    case RigOutage:
    case RigDelay:
      return TargetType::Rigs;
    case BackboneLoss:
    case Replay:
    case StageHold:
      return TargetType::None;
    default:
      return TargetType::Nodes;
  }
}

void read_target(TableReader& reader, const Scenario& scenario, EventSpec& event) {
  reader.read_optional("role", event.role, role_names);
  reader.read_optional("cohort", event.cohort_index, collect_names(scenario.cohorts));
  reader.read_optional("region", event.region_index, collect_names(scenario.regions));
  const TargetType type = get_target_type(event.kind);
  if (reader.read_optional("fraction", event.fraction, fraction_limits) ||
      type == TargetType::Rigs) {
    event.select = TargetSelection::Random;
  }
  reader.read_value("seed", event.seed);
  reader.read_value("select", event.select, selection_names);

  const bool accepts_viewers = type == TargetType::Viewers || type == TargetType::NodesOrViewers;
  if (!event.role && accepts_viewers) event.role = Role::Viewer;
  if (!event.role && type == TargetType::Rigs) event.role = Role::Rig;
  if (type == TargetType::Nodes) reader.require_key("role");
  const bool has_viewers = event.role == Role::Viewer;
  if ((has_viewers && !accepts_viewers) || (type == TargetType::Viewers && !has_viewers) ||
      (type == TargetType::Rigs && event.role != Role::Rig)) {
    reader.reject_value("role", "this kind of event cannot address this role");
  }
  if (event.select == TargetSelection::Root && event.role != Role::Relay) {
    reader.reject_value("select", "only role relay has roots");
  }
  if (event.cohort_index && !has_viewers) {
    reader.reject_value("cohort", "this event addresses nodes, not viewers");
  }
}

void read_parameters(TableReader& reader, const std::string& scenario_path, EventSpec& event) {
  using enum EventKind;
  const auto read_required = [&](std::string_view key, auto& output, Limits limits) {
    reader.require_key(key);
    reader.read_value(key, output, limits);
  };
  const EventKind kind = event.kind;
  if (kind == Partition) reader.read_value("peer_role", event.peer_role, peer_group_names);
  if (kind == Partition && event.role != Role::Viewer) reader.read_optional("side", event.side);
  if (kind == Partition || kind == NodeDelay || kind == LinkOutage || kind == LinkStall) {
    reader.read_value("direction", event.direction, direction_names);
  }
  if (kind == CpuLimit || kind == EgressLimit || kind == DecoderChange) {
    read_required("multiplier", event.multiplier, {1e-6, 1e6});
  }
  if (kind == LinkChange || kind == DecoderChange) reader.read_value("ramp_ms", event.ramp_ms);
  if (kind == LinkChange) event.link = read_link(reader, scenario_path);
  if (kind == CrossTraffic) reader.read_value("flow_count", event.flow_count, Limits{0, 1000});
  if (kind == BackboneLoss) read_required("loss_percent", event.loss_percent, percent_limits);
  if (kind == ClockStep) read_required("step_ms", event.step_ms, signed_limits);
  if (event.role == Role::Rig) reader.read_optional("rig_count", event.rig_count);
  if (get_target_type(kind) == TargetType::Rigs && !event.fraction && !reader.has_key("select")) {
    event.rig_count = event.rig_count.value_or(1);
  }
  if (kind == RigDelay) read_required("delay_ms", event.delay_ms, {});
  if (kind == NodeDelay) read_required("delay_ms", event.delay_ms, {0, 60'000});
  if (kind == StageSwitch) reader.read_value("destination", event.destination, destination_names);
  if (kind == CpuStall) read_required("stall_fraction", event.stall_fraction, fraction_limits);
  if (kind == Replay) reader.read_value("reader_count", event.reader_count, Limits{0, 10'000});
}

}  // namespace

EventSpec read_event(TableReader& reader, const Scenario& scenario,
                     const std::string& scenario_path) {
  EventSpec event;
  reader.require_key("kind");
  reader.read_value("kind", event.kind, event_kind_names);
  reader.read_value("at_s", event.at_s, Limits{0, scenario.duration_s});
  reader.read_optional("duration_s", event.duration_s);
  reader.read_value("repeat_count", event.repeat_count, Limits{0, 100'000});
  if (event.repeat_count > 1) reader.require_key("repeat_interval_s");
  reader.read_value("repeat_interval_s", event.repeat_interval_s);
  read_target(reader, scenario, event);
  read_parameters(reader, scenario_path, event);
  reader.reject_unknown_keys();
  return event;
}

}  // namespace voxcast::scenario_file
