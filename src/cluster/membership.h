#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/address.h"
#include "core/identity.h"
#include "core/stage_state.h"
#include "core/time.h"

namespace voxcast {

struct NodeRecord {
  NodeName name;
  Role role = Role::Relay;
  std::string region;
  Address address;          // What other nodes and headsets connect to.
  std::string web_url;      // Relay: the origin that browsers connect to.
  StageName stage;          // Rig: the stage that it captures.
  bool has_images = false;  // Rig: serves depth and color images.
  bool has_audio = false;   // Rig: serves audio.
  bool operator==(const NodeRecord&) const = default;
};

// In ascending order of precedence, when two copies of a change merge.
enum class TimeAccuracy : std::uint8_t {
  Exact,
  Estimated,   // No node had the cluster time. The change occurred at or after its time.
  Superseded,  // Estimated, and the change occurred after the entry that follows it.
};

// One entry of a stage's history. A removal is recorded as Ended.
struct StageStateChange {
  ClusterTime time;
  StageState state = StageState::Ended;
  bool follows_gap = false;  // Changes that directly precede this one may be missing.
  TimeAccuracy accuracy = TimeAccuracy::Exact;
  std::int64_t command_id = 0;  // Distinguishes commands with the same estimated time.
  bool operator==(const StageStateChange&) const = default;
};

// A part of a stage whose detail matters more to every viewer.
struct StagePriorityBox {
  std::array<double, 3> from_m{}, to_m{};  // Opposite corners: x, y and z.
  int priority = 4;                        // A factor on the squared errors within it.
  bool operator==(const StagePriorityBox&) const = default;
};

struct StageRecord {
  StageName name;
  StageState state = StageState::Live;
  // When the operator last set state; it must increase with each change. While state is Live, the
  // audience receives only what was captured at or after this time.
  ClusterTime state_change_time;
  double frame_rate_hz = 30;
  std::array<double, 3> volume_m = {4, 4, 3};  // Width (x), depth (z) and height (y).
  double voxel_size_m = 0.004;
  double base_layer_cap_mbps = 1;  // On the wire, without audio.
  bool is_removed = false;         // A tombstone.
  ShowBoundary show;               // Set by the control nodes.
  int color_quality = 60;          // Of the top layer, as in FrameEncoderOptions.
  // In ascending order of time. Read it with list_state_changes().
  std::vector<StageStateChange> state_changes;
  ClusterTime settings_change_time;  // Orders copies of the settings that lack a command version.
  // No node had the cluster time, so state_change_time may be too early.
  bool has_estimated_time = false;
  // Of the last commands that set the state and the settings, or 0. See make_command_version().
  std::int64_t state_command_version = 0;
  std::int64_t settings_command_version = 0;
  SharedStageLog log;  // See apply_stage_commands().
  std::vector<StagePriorityBox> priority_boxes;
  bool operator==(const StageRecord&) const = default;
};

// One node's view of the cluster. Views may differ, be stale and list dead nodes: liveness is
// judged from the frames that arrive, never from this list.
struct Membership {
  std::vector<NodeRecord> nodes;    // Sorted by name.
  std::vector<StageRecord> stages;  // Sorted by name.
  // Tombstones, sorted by name. A MembershipSnapshot holds them in stages instead.
  std::vector<StageRecord> removed_stages;
  bool operator==(const Membership&) const = default;
};

}  // namespace voxcast
