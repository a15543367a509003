#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/random.h"
#include "core/result.h"
#include "harness/scenario/link/link_plan.h"
#include "harness/scenario/scenario.h"
#include "scene/head_locator.h"
#include "scene/scene_generator.h"

namespace voxcast {

inline double draw_value(Random& random, UniformRange range) {
  return range.low == range.high ? range.low : random.draw_uniform(range.low, range.high);
}

struct NodePlan {
  NodeName name;
  Role role = Role::Relay;
  int role_index = 0;  // Among the nodes of this role; for a rig, among those of its stage.
  // Nodes other than relays are at the stage, and count as part of the region nearest to it.
  int region_index = 0;
  std::uint64_t seed = 0;
  int stage_index = 0;         // Rigs only.
  Duration sensor_latency{};   // Rigs only.
  double clock_drift_ppm = 0;  // Rigs only.
  bool has_audio = false;      // Rigs only.
  CameraErrors camera_errors;  // Rigs only.
};

struct StagePlan {
  StageName name;
  SceneDescription scene;
  Duration sensor_latency{};  // Of the slowest rig: no frame is complete earlier.
  HeadLocator heads;
};

struct SessionPlan {
  Interval interval;  // From the join request to the leave.
  bool is_leave_silent = false;
};

// An event's occurrence for one viewer. Link events are also in the viewer's LinkPlan.
struct ViewerEvent {
  EventKind kind = EventKind::LinkChange;
  Ramp ramp;
  double multiplier = 1;  // decoder_change only.
  int stage_index = 0;    // stage_switch only; its revert is an event of its own.
  Duration clock_step{};  // clock_step only.
};

// The draws from a ViewSpec. ViewPath turns them into head poses.
struct ViewPlan {
  double distance_m = 1;
  float field_of_view_rad = 0;
  float pixels_per_radian = 0;
  std::optional<double> mean_dwell_s;
  double turn_rate_rad_s = 0;
};

struct SeekPlan {
  RunTime time{};
  double position_fraction = 0;  // Of what is recorded by then.
};

struct ViewerPlan {
  int cohort_index = 0;
  int region_index = 0;
  int link_index = 0;   // Viewers that share a link are adjacent in Plan::viewers.
  int stage_index = 0;  // Until the first stage_switch.
  std::uint64_t seed = 0;
  std::vector<int> contact_node_indices;  // The relays that it knows; first contact first.
  bool is_decoding = false;
  bool is_browser = false;  // These follow the others in Plan::viewers, each on a link of its own.
  double decoder_slowdown = 1;
  int decoder_thread_count = 1;
  std::uint32_t max_point_count = 0;  // 0: no limit.
  double display_rate_hz = 90;
  Duration display_phase{};
  Duration clock_offset{};
  double clock_drift_ppm = 0;
  Duration retry_interval = 1s;
  std::vector<SessionPlan> sessions;
  std::vector<ViewerEvent> events;  // Ordered by start.
  std::optional<ViewPlan> view;
  std::optional<Duration> rewind;  // How far behind live each session starts. Absent: live.
  std::vector<SeekPlan> seeks;     // In order of time.

  // Includes decoder_change events.
  double get_decoder_slowdown(RunTime time) const;
  int get_stage_index(RunTime time) const;
  Duration get_wall_clock_error(RunTime time) const;
  // Returns the first display tick at or after time. The display runs on the viewer's clock.
  RunTime get_next_display_tick(RunTime time) const;
};

// One occurrence of an event, in one cycle.
struct EventOccurrence {
  EventSpec spec;  // After the first cycle, disk_loss has become power_loss.
  Interval interval;
  std::uint64_t seed = 0;
  Duration time_offset{};  // Of the cycle and the repetition; added to at_s.

  // at_s and duration_s may be ranges, from which each viewer draws its own interval.
  Interval draw_interval(Random& random) const;
  // Returns the same value on every call.
  double draw_node_value(int node_index, UniformRange range) const;
};

// A scenario at one scale with every random draw made. Both engines execute the same plan; only the
// targets of node events depend on the run.
struct Plan {
  Scenario scenario;
  std::string scale_name;
  ScaleSpec scale;
  std::uint64_t seed = 0;
  Duration cycle_duration{};
  Duration duration{};  // Of all cycles.
  // Where the cluster timebase should be at time 0. Frames carry no index: a frame's number is its
  // timestamp times the frame rate, so first_frame_index also sets this.
  ClusterTime first_timestamp;
  std::vector<StagePlan> stages;
  std::vector<NodePlan> nodes;  // With the three etcd members, whose role is Control.
  std::vector<ViewerPlan> viewers;
  std::vector<LinkPlan> links;
  std::vector<EventOccurrence> events;  // Ordered by start.

  std::vector<int> get_node_indices(Role role) const;
  std::optional<int> find_node_index(std::string_view name) const;
  // Returns the one-way backbone delay; 0 within a region or within the stage's site.
  Duration get_node_delay(int node_index, int other_node_index) const;
  bool has_event(EventKind kind) const;
  Duration get_region_delay(int region_index, int other_region_index) const;
};

// seed replaces the scenario's. Unless runs_browsers, browser_viewer_count is taken as 0.
Result<Plan> make_plan(Scenario scenario, const std::string& scale_name,
                       std::optional<std::uint64_t> seed = {}, bool runs_browsers = false);

}  // namespace voxcast
