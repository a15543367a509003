#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/identity.h"
#include "harness/scenario/link/link_parameters.h"
#include "harness/scenario/metrics/metric.h"
#include "harness/scenario/run_time.h"
#include "scene/scene_description.h"

// The contents of a scenario file (docs/scenarios.md). Members have the names of their keys, and
// their initial values are the defaults.
namespace voxcast {

// A uniform draw for each viewer or rig; a constant if low equals high.
struct UniformRange {
  double low = 0;
  double high = low;
  bool operator==(const UniformRange&) const = default;
};

inline constexpr int max_browser_viewer_count = 256;
inline constexpr const char* browser_cohort_name = "browser";

struct ScaleSpec {
  int cycle_count = 1;
  int stage_count = 1;
  int rigs_per_stage = 12;
  int points_per_frame = 300'000;
  int encoder_count = 2;
  int relay_count = 3;
  int archive_count = 3;
  int viewer_count = 10;
  int decoding_viewer_count = 1;
  int browser_viewer_count = 0;  // In addition to viewer_count.
  double relay_egress_mbps = 10'000;
  std::optional<int> encoder_core_count;  // For each node. Absent: unlimited.
  std::optional<int> relay_core_count;
  int prior_show_s = 0;  // How much of the first stage's show is archived before time 0.
};

struct CaptureSpec {
  double frame_rate_hz = 30;
  std::array<double, 3> volume_m = {4, 4, 3};
  double voxel_size_mm = 4;
  UniformRange sensor_latency_ms;
  UniformRange depth_noise_mm;
  UniformRange color_noise_levels;
  UniformRange dropout_fraction;
  UniformRange outlier_fraction;
  UniformRange calibration_error_mm;
  bool has_floor = false;
  UniformRange depth_bias_mm;
  UniformRange color_gain_error;
  UniformRange rig_clock_drift_ppm;
  std::uint64_t first_frame_index = 0;
  std::int64_t first_timestamp_us = 0;
};

struct RegionSpec {
  std::string name = "local";
  double backbone_delay_ms = 0;
  double relay_fraction = 1;
  double viewer_fraction = 1;
};

struct AudienceSpec {
  UniformRange display_rate_hz{90};
  double stage_zipf_exponent = 0;
  double relay_zipf_exponent = 0;
  int initially_unwatched_stage_count = 0;
  UniformRange clock_offset_ms;
  UniformRange clock_drift_ppm;
  UniformRange retry_interval_ms{1000};
};

// The link fields that a cohort or a link_change event sets.
struct LinkSpec {
  std::vector<std::pair<LinkField, UniformRange>> fields;
  std::shared_ptr<const CapacityTrace> downlink_trace;
};

// The head pose of a cohort's viewers.
struct ViewSpec {
  UniformRange distance_m;
  UniformRange field_of_view_deg{100};
  UniformRange pixels_per_degree{20};
  std::optional<UniformRange> mean_dwell_s;  // Absent: the viewer turns only at scene cuts.
  UniformRange turn_rate_deg_s{120};
};

struct CohortSpec {
  std::string name = "viewers";
  double fraction = 1;
  UniformRange decoder_slowdown{1};
  UniformRange decoder_thread_count{1};  // Integers.
  UniformRange max_point_count{0};       // 0: no limit.
  UniformRange join_window_s;
  std::optional<UniformRange> leave_window_s;
  std::optional<UniformRange> mean_session_s;
  std::optional<UniformRange> rejoin_delay_s;  // Absent: a viewer that left does not return.
  double silent_leave_fraction = 0;
  LinkSpec link;
  int viewers_per_link = 1;
  std::optional<ViewSpec> view;
  std::optional<UniformRange> rewind_s;              // Absent: the viewers are live.
  std::optional<UniformRange> mean_seek_interval_s;  // Absent: they never seek.
};

// clang-format off
enum class EventKind : std::uint8_t {
  Crash, Pause, PowerLoss, DiskLoss, DiskStall, DiskFull, Partition, CpuLimit, EgressLimit,
  LinkChange, DecoderChange, LinkOutage, LinkStall, AddressChange, CrossTraffic, BackboneLoss,
  ViewerPause, ClockStep, RigOutage, RigDelay, StageSwitch, Replay, NodeDelay, StageHold,
  CpuStall,
};
inline constexpr std::string_view event_kind_names[] = {
  "crash", "pause", "power_loss", "disk_loss", "disk_stall", "disk_full", "partition", "cpu_limit",
  "egress_limit", "link_change", "decoder_change", "link_outage", "link_stall", "address_change",
  "cross_traffic", "backbone_loss", "viewer_pause", "clock_step", "rig_outage", "rig_delay",
  "stage_switch", "replay", "node_delay", "stage_hold", "cpu_stall",
};
// clang-format on

inline std::string_view get_event_kind_name(EventKind kind) {
  return event_kind_names[static_cast<int>(kind)];
}

inline bool stops_node(EventKind kind) {
  return kind == EventKind::Crash || kind == EventKind::PowerLoss || kind == EventKind::DiskLoss;
}

enum class TargetSelection : std::uint8_t { All, Random, Busiest, Previous, Other, Root };
enum class TrafficDirection : std::uint8_t { Inbound, Outbound, Both };  // Relative to the target.
enum class StageDestination : std::uint8_t { Random, LeastPopular };

// The peers that a partition cuts off. The first six have the values of Role.
enum class PeerGroup : std::uint8_t { Viewer, Rig, Encoder, Relay, Archive, Control, Servers, All };

inline bool includes_role(PeerGroup group, Role role) {
  return group == PeerGroup::All || (group == PeerGroup::Servers && role != Role::Viewer) ||
         group == static_cast<PeerGroup>(role);
}

struct EventSpec {
  EventKind kind = EventKind::Crash;
  UniformRange at_s;
  std::optional<UniformRange> duration_s;  // Absent: never reverted.
  int repeat_count = 1;
  double repeat_interval_s = 0;

  std::optional<Role> role;  // Viewer for an event that addresses viewers; absent if no target.
  std::optional<int> cohort_index;
  std::optional<int> region_index;
  TargetSelection select = TargetSelection::All;
  std::optional<double> fraction;
  std::uint64_t seed = 0;  // Combined with the scenario's seed.

  PeerGroup peer_role = PeerGroup::All;
  std::optional<int> side;  // The targets of partitions with the same side reach each other.
  TrafficDirection direction = TrafficDirection::Both;
  UniformRange multiplier{1};
  UniformRange ramp_ms;
  LinkSpec link;
  int flow_count = 1;
  double loss_percent = 0;
  UniformRange step_ms;
  std::optional<int> rig_count;
  UniformRange delay_ms;
  StageDestination destination = StageDestination::Random;
  int reader_count = 1;
  UniformRange stall_fraction;  // A draw for each node.
};

enum class CriterionLevel : std::uint8_t { Required, Target };
inline constexpr std::string_view criterion_level_names[] = {"required", "target"};

struct Criterion {
  CriterionLevel level = CriterionLevel::Required;
  std::string source;
  Metric metric = Metric::GoodSecondFraction;
  std::optional<double> min;
  std::optional<double> max;
  std::vector<int> cohort_indices;  // Empty: all viewers, pooled.
  std::optional<Interval> window;   // Relative to the start of each cycle.
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 0;
  double duration_s = 60;
  double time_service_error_ms = 2;  // Infinite: servers have no time service.
  std::map<std::string, ScaleSpec> scales;
  CaptureSpec capture;
  std::vector<SceneSegment> scene;  // Never empty, like regions and cohorts.
  std::vector<RegionSpec> regions;
  AudienceSpec audience;
  std::vector<CohortSpec> cohorts;
  std::vector<EventSpec> events;
  std::vector<Criterion> criteria;

  bool has_rewind() const {
    return std::ranges::any_of(cohorts,
                               [](const auto& cohort) { return cohort.rewind_s.has_value(); });
  }
  bool has_views() const {
    return std::ranges::any_of(cohorts, [](const auto& cohort) { return cohort.view.has_value(); });
  }

  // The index after the last cohort stands for the browser viewers of all cohorts.
  std::string get_cohort_name(std::size_t index) const {
    return index < cohorts.size() ? cohorts[index].name : browser_cohort_name;
  }
};

}  // namespace voxcast
