#pragma once

#include <array>
#include <optional>
#include <vector>

#include "backbone/backbone_status.h"
#include "protocol/viewer_messages.h"

// What relays report to the dashboard. Counters run from the node's start.
namespace voxcast {

// The viewers of one stage on one relay.
struct AudienceStatus {
  std::size_t viewer_count = 0;
  std::size_t standby_count = 0;
  std::size_t time_shifted_count = 0;  // They are not part of viewer_count.
  std::size_t late_viewer_count = 0;   // Those whose frames arrive too old to be displayed.
  // Indexed by the layer count on screen; 0 until a viewer reports.
  std::array<std::size_t, max_layer_count + 1> viewer_count_by_layer_count{};
  Duration max_frame_age{};  // On screen, among the viewers' latest reports.
  std::uint64_t freeze_count = 0;
  double budget_mbps = 0;  // The sum of what rate control allows each viewer.
  std::size_t congested_viewer_count = 0;
  Duration max_queue_delay{};
  int usable_layer_count = 0;  // No viewer can be sent more for now.
};

struct RelayStageStatus {
  StageName name;
  StageStateVersion state;
  SubscriberStatus subscriber;
  std::vector<DownstreamStatus> children;
  AudienceStatus audience;
};

struct AdmissionStatus {
  std::size_t viewer_count = 0;
  double reserved_mbps = 0;
  // For viewers of a stage with the default base-layer cap.
  std::size_t spare_viewer_count = 0;
  std::size_t spare_failover_count = 0;  // Includes spare_viewer_count.
};

struct SessionCounters {
  std::uint64_t admitted_count = 0;  // Includes resumed_count.
  std::uint64_t resumed_count = 0;
  std::uint64_t refused_count = 0;       // Temporary refusals.
  std::uint64_t unauthorized_count = 0;  // Permanent refusals.
  std::uint64_t proven_hello_count = 0;  // With a valid proof, including repetitions.
  std::uint64_t rate_limited_message_count = 0;
  std::uint64_t sent_size = 0;  // Media bytes on the wire.
  // As in MediaSenderStatus.
  std::uint64_t cut_frame_count = 0;
  std::uint64_t skipped_frame_count = 0;
  std::uint64_t repair_packet_count = 0;
};

struct RelayStatus {
  bool is_synchronized = false;
  bool has_started = false;  // It admits new viewers, as far as its capacity allows.
  bool is_draining = false;
  RelayLoad load;          // Of the busiest shard.
  double egress_mbps = 0;  // Toward viewers.
  AdmissionStatus admission;
  SessionCounters sessions;
  std::vector<RelayStageStatus> stages;  // Sorted by name.
};

}  // namespace voxcast
