#include "harness/scenario/plan/plan.h"

#include <fmt/core.h>

#include "harness/scenario/plan/allocation.h"
#include "harness/scenario/plan/audience_plan.h"

namespace voxcast {
namespace {

constexpr int control_node_count = 3;
constexpr int audio_source_count = 2;  // For each stage, so that one stands by.
constexpr double max_first_timestamp_s = 1e12;

constexpr Duration max_subregion_delay = 5ms;  // One way, between two parts of one region.

ClusterTime get_first_timestamp(const CaptureSpec& capture) {
  if (capture.first_timestamp_us > 0) return ClusterTime(Duration(capture.first_timestamp_us));
  return ClusterTime(from_seconds(
      std::min(capture.first_frame_index / capture.frame_rate_hz, max_first_timestamp_s)));
}

int find_nearest_region(const std::vector<RegionSpec>& regions) {
  return static_cast<int>(std::ranges::min_element(regions, {}, &RegionSpec::backbone_delay_ms) -
                          regions.begin());
}

NodePlan& add_node(Plan& plan, Role role, int role_index) {
  const int number = static_cast<int>(std::ranges::count(plan.nodes, role, &NodePlan::role)) + 1;
  const NodeName name = fmt::format("{}-{}", get_role_name(role), number);
  plan.nodes.push_back({.name = name,
                        .role = role,
                        .role_index = role_index,
                        .region_index = find_nearest_region(plan.scenario.regions),
                        .seed = Random(plan.seed).derive_stream(name).draw_bits()});
  return plan.nodes.back();
}

SensorModel draw_sensor(Random& random, const CaptureSpec& capture) {
  return {.depth_noise_mm = draw_value(random, capture.depth_noise_mm),
          .color_noise_levels = draw_value(random, capture.color_noise_levels),
          .dropout_fraction = draw_value(random, capture.dropout_fraction),
          .outlier_fraction = draw_value(random, capture.outlier_fraction),
          .calibration_error_mm = draw_value(random, capture.calibration_error_mm)};
}

void add_stage(Plan& plan, int stage_index) {
  const CaptureSpec& capture = plan.scenario.capture;
  Random random = Random(plan.seed).derive_stream("stage").derive_stream(stage_index);
  StagePlan stage{.name = fmt::format("stage-{}", stage_index + 1),
                  .scene = {.seed = random.draw_bits(),
                            .segments = plan.scenario.scene,
                            .loop_duration_s = plan.scenario.duration_s,
                            .rig_count = plan.scale.rigs_per_stage,
                            .points_per_frame = plan.scale.points_per_frame,
                            .volume_m = capture.volume_m,
                            .sensor = draw_sensor(random, capture)}};
  for (int rig_index = 0; rig_index < plan.scale.rigs_per_stage; ++rig_index) {
    NodePlan& rig = add_node(plan, Role::Rig, rig_index);
    rig.stage_index = stage_index;
    rig.has_audio = rig_index < audio_source_count;
    stage.scene.rig_sensors.push_back(draw_sensor(random, capture));
    rig.sensor_latency = from_milliseconds(draw_value(random, capture.sensor_latency_ms));
    rig.clock_drift_ppm = draw_value(random, capture.rig_clock_drift_ppm);
    Random error_random(rig.seed);
    rig.camera_errors = {capture.has_floor, draw_value(error_random, capture.depth_bias_mm),
                         draw_value(error_random, capture.color_gain_error)};
    stage.sensor_latency = std::max(stage.sensor_latency, rig.sensor_latency);
  }
  stage.heads = HeadLocator(stage.scene);
  plan.stages.push_back(std::move(stage));
}

void add_nodes(Plan& plan) {
  for (int index = 0; index < control_node_count; ++index) add_node(plan, Role::Control, index);
  for (int index = 0; index < plan.scale.stage_count; ++index) add_stage(plan, index);
  for (int index = 0; index < plan.scale.encoder_count; ++index) {
    add_node(plan, Role::Encoder, index);
  }
  const std::vector<int> region_indices = allocate_proportionally(
      collect_weights(plan.scenario.regions, &RegionSpec::relay_fraction), plan.scale.relay_count);
  for (int index = 0; index < plan.scale.relay_count; ++index) {
    add_node(plan, Role::Relay, index).region_index = region_indices[index];
  }
  for (int index = 0; index < plan.scale.archive_count; ++index) {
    add_node(plan, Role::Archive, index);
  }
}

void expand_events(Plan& plan) {
  Random random = Random(plan.seed).derive_stream("events");
  for (int cycle_index = 0; cycle_index < plan.scale.cycle_count; ++cycle_index) {
    for (EventSpec spec : plan.scenario.events) {
      if (cycle_index > 0 && spec.kind == EventKind::DiskLoss) spec.kind = EventKind::PowerLoss;
      for (int repeat_index = 0; repeat_index < spec.repeat_count; ++repeat_index) {
        EventOccurrence event{.spec = spec, .seed = random.draw_bits() ^ spec.seed};
        event.time_offset =
            cycle_index * plan.cycle_duration + from_seconds(repeat_index * spec.repeat_interval_s);
        event.interval = event.draw_interval(random);
        if (event.interval.begin < plan.duration) plan.events.push_back(std::move(event));
      }
    }
  }
  std::ranges::stable_sort(plan.events, {}, [](const auto& event) { return event.interval.begin; });
}

}  // namespace

double ViewerPlan::get_decoder_slowdown(RunTime time) const {
  double slowdown = decoder_slowdown;
  for (const ViewerEvent& event : events) {
    if (event.kind == EventKind::DecoderChange) {
      slowdown *= std::lerp(1, event.multiplier, event.ramp.get_weight(time));
    }
  }
  return slowdown;
}

Duration ViewerPlan::get_wall_clock_error(RunTime time) const {
  Duration error = clock_offset;
  for (const ViewerEvent& event : events) {
    if (event.ramp.interval.contains(time)) error += event.clock_step;
  }
  return error;
}

int ViewerPlan::get_stage_index(RunTime time) const {
  int index = stage_index;
  for (const ViewerEvent& event : events) {
    if (event.kind == EventKind::StageSwitch && event.ramp.interval.begin <= time) {
      index = event.stage_index;
    }
  }
  return index;
}

RunTime ViewerPlan::get_next_display_tick(RunTime time) const {
  const double period_us = 1e6 / (display_rate_hz * (1 + clock_drift_ppm * 1e-6));
  // Ticks are rounded to whole microseconds.
  const double tick_index = std::floor(((time - display_phase).count() - 0.5) / period_us) + 1;
  return display_phase + Duration(std::llround(tick_index * period_us));
}

Interval EventOccurrence::draw_interval(Random& random) const {
  Interval result{.begin = time_offset + from_seconds(draw_value(random, spec.at_s))};
  if (spec.duration_s) {
    result.end = result.begin + from_seconds(draw_value(random, *spec.duration_s));
  }
  return result;
}

double EventOccurrence::draw_node_value(int node_index, UniformRange range) const {
  Random random = Random(seed).derive_stream(node_index);
  return draw_value(random, range);
}

std::vector<int> Plan::get_node_indices(Role role) const {
  std::vector<int> indices;
  for (int index = 0; index < std::ssize(nodes); ++index) {
    if (nodes[index].role == role) indices.push_back(index);
  }
  return indices;
}

std::optional<int> Plan::find_node_index(std::string_view name) const {
  const auto node = std::ranges::find(nodes, name, &NodePlan::name);
  if (node == nodes.end()) return std::nullopt;
  return node - nodes.begin();
}

bool Plan::has_event(EventKind kind) const {
  return std::ranges::any_of(events,
                             [&](const EventOccurrence& event) { return event.spec.kind == kind; });
}

Duration Plan::get_node_delay(int node_index, int other_node_index) const {
  const NodePlan& node = nodes[node_index];
  const NodePlan& other = nodes[other_node_index];
  if (node.role != Role::Relay && other.role != Role::Relay) return {};
  if (node.role == other.role) return get_region_delay(node.region_index, other.region_index);
  const NodePlan& relay = node.role == Role::Relay ? node : other;
  return from_milliseconds(scenario.regions[relay.region_index].backbone_delay_ms);
}

Duration Plan::get_region_delay(int region_index, int other_region_index) const {
  if (region_index == other_region_index) return {};
  const RegionSpec &region = scenario.regions[region_index],
                   &other = scenario.regions[other_region_index];
  const Duration delay = from_milliseconds(region.backbone_delay_ms + other.backbone_delay_ms);
  const auto get_top_region = [](std::string_view name) { return name.substr(0, name.find('/')); };
  return get_top_region(region.name) == get_top_region(other.name)
             ? std::min<Duration>(delay, max_subregion_delay)
             : delay;
}

Result<Plan> make_plan(Scenario scenario, const std::string& scale_name,
                       std::optional<std::uint64_t> seed, bool runs_browsers) {
  if (!scenario.scales.contains(scale_name)) {
    std::string message =
        fmt::format("scenario {} has no scale \"{}\"; its scales are:", scenario.name, scale_name);
    for (const auto& [name, scale] : scenario.scales) message += " " + name;
    return make_error(ErrorCode::InvalidInput, message);
  }
  Plan plan{.scenario = std::move(scenario), .scale_name = scale_name};
  plan.scale = plan.scenario.scales.at(scale_name);
  if (!runs_browsers) plan.scale.browser_viewer_count = 0;
  if (plan.scale.browser_viewer_count > 0 &&
      std::ranges::count(plan.scenario.cohorts, browser_cohort_name, &CohortSpec::name) > 0) {
    return make_error(ErrorCode::InvalidInput,
                      "with a browser_viewer_count above 0, no cohort may be named \"browser\"");
  }
  plan.seed = seed.value_or(plan.scenario.seed);
  plan.cycle_duration = from_seconds(plan.scenario.duration_s);
  plan.duration = plan.scale.cycle_count * plan.cycle_duration;
  plan.first_timestamp = get_first_timestamp(plan.scenario.capture);
  add_nodes(plan);
  expand_events(plan);
  add_audience(plan);
  add_viewer_events(plan);
  return plan;
}

}  // namespace voxcast
