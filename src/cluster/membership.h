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

// A part of a stage whose detail matters more to every viewer.
struct StagePriorityBox {
  std::array<double, 3> from_m{}, to_m{};  // Opposite corners: x, y and z.
  int priority = 4;                        // A factor on the squared errors within it.
  bool operator==(const StagePriorityBox&) const = default;
};

struct StageRecord {
  StageName name;
  StageState state = StageState::Live;
  // A lower bound of when the command in force was given. While state is Live, the audience
  // receives only what was captured at or after this time.
  ClusterTime state_change_time;
  double frame_rate_hz = 30;
  std::array<double, 3> volume_m = {4, 4, 3};  // Width (x), depth (z) and height (y).
  double voxel_size_m = 0.004;
  double base_layer_cap_mbps = 1;  // On the wire, without audio.
  bool is_removed = false;         // A tombstone.
  ShowBoundary show;               // As log defines it.
  int color_quality = 60;          // Of the top layer, as in FrameEncoderOptions.
  SharedStageLog log;              // See apply_stage_commands().
  std::vector<StagePriorityBox> priority_boxes;
  bool allows_rewind = false;  // A ticket also grants the latest show's recording.
  double max_viewer_mbps = 0;  // Limits each viewer's detail, on the wire; 0 for no limit.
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
