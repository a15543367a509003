#pragma once

#include <utility>
#include <vector>

#include "core/identity.h"
#include "protocol/message_codec.h"
#include "protocol/offset_range.h"
#include "protocol/tile_layer_limits.h"

// Control messages between nodes. A node ignores them from a viewer.
namespace voxcast {

// One node's statement that it persisted a time far ahead of the running timebase.
struct TimeClaim {
  NodeName node_name;
  ClusterTime persisted_time;
  ClusterTime expiry_time;
  static auto get_fields(auto& self) {
    return std::tie(self.node_name, self.persisted_time, self.expiry_time);
  }
};

// What a node knows about the cluster timebase.
struct TimebaseReading {
  bool is_synchronized = false;
  // The time of sending if is_synchronized; otherwise the node's persisted time, or zero.
  ClusterTime time;
  ClusterTime wall_time;           // Only until is_synchronized.
  std::optional<TimeClaim> claim;  // Only if is_synchronized.
  ClusterTime run_start_time;      // Likewise. See Timebase::get_run_start_time().
  static auto get_fields(auto& self) {
    return std::tie(self.is_synchronized, self.time, self.wall_time, self.claim,
                    self.run_start_time);
  }
};

struct TimebaseRequest {
  static constexpr MessageType type = MessageType::TimebaseRequest;
  TimePoint send_time;
  TimebaseReading reading;
  static auto get_fields(auto& self) { return std::tie(self.send_time, self.reading); }
};

struct TimebaseResponse {
  static constexpr MessageType type = MessageType::TimebaseResponse;
  TimePoint request_send_time;
  TimebaseReading reading;
  static auto get_fields(auto& self) { return std::tie(self.request_send_time, self.reading); }
};

struct TimeServiceRequest {
  static constexpr MessageType type = MessageType::TimeServiceRequest;
  TimePoint send_time;
  static auto get_fields(auto& self) { return std::tie(self.send_time); }
};

// What the sender's own time service states, unconfirmed. See cluster/time_service.h.
struct TimeServiceResponse {
  static constexpr MessageType type = MessageType::TimeServiceResponse;
  TimePoint request_send_time;
  TimePoint monotonic_time;
  std::uint64_t clock_id = 0;
  std::optional<OffsetRange> utc_offset;
  static auto get_fields(auto& self) {
    return std::tie(self.request_send_time, self.monotonic_time, self.clock_id, self.utc_offset);
  }
};

// A stage's state, as one node's log defines it. A peer learns only state and command_id.
struct StageStateVersion {
  StageState state = StageState::Live;
  StageCommandId command_id = 0;  // Of the command in force, if there is one.
  ClusterTime change_time;
  ShowBoundary show;
  SharedStageLog log;
  bool operator==(const StageStateVersion&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.state, self.command_id); }

  // Returns the stamp of a capture, whose command_id is 0 if it precedes the command in force. An
  // off-air command whose time is from another timebase takes effect at once.
  StageStamp make_stamp(ClusterTime capture_time) const {
    const bool is_in_force =
        capture_time >= change_time ||
        (state != StageState::Live && change_time > capture_time + max_command_lead);
    return {is_in_force ? command_id : 0, capture_time};
  }
};

// None keeps a connection ready without media. Base is the base layer and audio.
enum class SubscriptionLevel : std::uint8_t { None, Base, AllLayers };
constexpr SubscriptionLevel get_max_value(SubscriptionLevel) {
  return SubscriptionLevel::AllLayers;
}

// From a relay or archive node to a relay or encoder, repeated for as long as the subscription
// should last. A connection carries one stage.
struct SubscribeRequest {
  static constexpr MessageType type = MessageType::SubscribeRequest;
  std::uint32_t sequence_number = 0;
  StageName stage;
  SubscriptionLevel level = SubscriptionLevel::None;
  StageStateVersion stage_state;
  // No other path delivers frames to the subscriber.
  bool is_only_source = false;
  // 0 if the tree assigns the subscriber to this publisher. Otherwise the subscriber is bypassing
  // failed nodes; a publisher serves a few of those for each region, lowest value first.
  std::uint32_t fallback_priority = 0;
  std::string region;
  std::uint8_t layer_limit = UINT8_MAX;  // Lower while the subscriber cannot use every layer.
  // To an encoder: send nothing and do not start the stage, but report the RigContact.
  bool is_probe = false;
  // The tiles to send, whatever the level. A tile encoder gets SubscriptionLevel::None, which does
  // not start the base stream. At other levels, a relay announces the other tiles.
  std::uint64_t sent_tiles = 0;  // Bit N stands for tile id N.
  TileLayerLimits tile_layer_limits{};
  static auto get_fields(auto& self) {
    return std::tie(self.sequence_number, self.stage, self.level, self.stage_state,
                    self.is_only_source, self.fallback_priority, self.region, self.layer_limit,
                    self.is_probe, self.sent_tiles, self.tile_layer_limits);
  }

  bool is_tile_only() const { return level == SubscriptionLevel::None && sent_tiles != 0; }
};

// While a stage has tiles, a base encoder adds this to its answer to each SubscribeRequest, and
// sends it at once when it changes. The size does not depend on the length of the nodes' names.
struct TileEncoderList {
  static constexpr MessageType type = MessageType::TileEncoderList;
  // compute_rank() for the stage of each encoder in the TilePlan, spares included.
  std::vector<std::uint64_t> encoder_ranks;
  bool operator==(const TileEncoderList&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.encoder_ranks); }
};

enum class SourceState : std::uint8_t {
  Disconnected,  // No path to an encoder works.
  Idle,          // A path works, but nothing is being captured or nothing was requested.
  Streaming,
  Isolated,  // Disconnected, and no upstream node answers: the fault is probably local.
};
constexpr SourceState get_max_value(SourceState) { return SourceState::Isolated; }
constexpr bool is_disconnected(SourceState state) {
  return state == SourceState::Disconnected || state == SourceState::Isolated;
}

// Whether a publisher is connected to any of the stage's cameras.
enum class RigContact : std::uint8_t {
  Unneeded,  // It is a relay, or knows of no camera.
  Missing,
  Present,
};
constexpr RigContact get_max_value(RigContact) { return RigContact::Present; }

// Answers each SubscribeRequest, and is sent at once when a field changes.
struct PublisherStatus {
  static constexpr MessageType type = MessageType::PublisherStatus;
  std::uint32_t sequence_number = 0;
  std::uint32_t request_sequence_number = 0;  // Of the newest request.
  bool is_accepted = false;
  bool is_draining = false;    // Media continues, but the subscriber should move.
  bool is_overloaded = false;  // The publisher is shedding layers for lack of CPU.
  SourceState source_state = SourceState::Disconnected;
  StageStateVersion stage_state;
  RigContact rig_contact = RigContact::Unneeded;
  // From an encoder: more layers would slow it or its machine, so a subscriber that has them from
  // another encoder should stay there.
  bool is_busy = false;
  static auto get_fields(auto& self) {
    return std::tie(self.sequence_number, self.request_sequence_number, self.is_accepted,
                    self.is_draining, self.is_overloaded, self.source_state, self.stage_state,
                    self.rig_contact, self.is_busy);
  }
};

// An encoder adds this to its answer to each SubscribeRequest while it lacks some of the rigs.
struct MissingRigReport {
  static constexpr MessageType type = MessageType::MissingRigReport;
  std::uint32_t missing_rig_count = 0;
  std::uint32_t dead_rig_count = 0;  // Of those. The others may be in some frames.
  auto operator<=>(const MissingRigReport&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.missing_rig_count, self.dead_rig_count);
  }
};

}  // namespace voxcast
