#pragma once

#include <map>
#include <memory>
#include <variant>

#include "cluster/membership.h"
#include "cluster/timebase_clock.h"
#include "control/log/command.h"
#include "core/audio_packet.h"
#include "protocol/seat_messages.h"
#include "protocol/viewer_messages.h"
#include "relay/relay_status.h"
#include "timing/frame_timing.h"

// The values that a RelayBackbone and its ViewerShards exchange, possibly between threads.
namespace voxcast {

class RevocationSet;

// Identifies a stage within one relay process; never reused.
using StageId = std::uint32_t;

struct ShardStage {
  StageId id = 0;
  StageName name;
  StageStateVersion state;
  SourceState source_state = SourceState::Idle;
  double base_layer_cap_mbps = 0;
  double max_viewer_mbps = 0;  // As in StageRecord, like the next.
  double frame_rate_hz = 30;
  bool operator==(const ShardStage&) const = default;
};

// All that a shard knows apart from media. Sent whole whenever a part changes.
struct ShardConfiguration {
  std::optional<TimebaseClock> clock;
  bool is_draining = false;
  std::vector<ShardStage> stages;  // Sorted by name.
  std::shared_ptr<const Membership> membership;
  const RevocationSet* revocations = nullptr;  // Optional.
  std::optional<OffsetSample> utc_offset;      // Confirmed.
  // For each of stages, as in CaptureClockResponse. Their changes need no check of the sessions.
  std::vector<Duration> provable_frame_ages;
  bool operator==(const ShardConfiguration&) const = default;

  // stage is an element of stages. Returns zero if the age is unknown.
  Duration get_provable_frame_age(const ShardStage& stage) const {
    const auto index = static_cast<std::size_t>(&stage - stages.data());
    return index < provable_frame_ages.size() ? provable_frame_ages[index] : 0us;
  }
};

struct ShardLayer {
  StageId stage_id = 0;
  SharedLayer layer;
};

struct ShardAudio {
  StageId stage_id = 0;
  AudioPacket packet;
};

// A shard also checks the access of all its sessions.
struct ShardEvictions {
  std::vector<SeatVerdict> evictions;
};

// Replaces the stage's earlier ones; see SourceCensus::get_candidates().
struct ShardSourceCandidates {
  StageId stage_id = 0;
  std::vector<RelayContact> relays;
};

// Every shard must get every update, in order.
using ShardUpdate =
    std::variant<ShardConfiguration, ShardLayer, ShardAudio, ShardEvictions, ShardSourceCandidates>;

// Sent a few times a second, and at once when a stage's demand rises or layer_limit changes.
struct ShardReport {
  std::size_t shard_index = 0;
  std::map<StageId, AudienceStatus> audiences;
  SessionCounters sessions;
  // From the StageProofs that arrived since the last report. Their signatures are unverified.
  std::map<StageName, CommandBatch> forwarded_commands;
  std::vector<std::pair<StageId, ViewerTiming>> viewer_timings;  // Since the last report.
  double egress_mbps = 0;
  RelayLoad load;
  // These three are as in CpuGovernor.
  std::size_t spare_stream_count = 0;
  int layer_limit = max_layer_count;
  int forwarded_layer_limit = max_layer_count;
};

}  // namespace voxcast
