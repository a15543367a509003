#pragma once

#include "core/identity.h"
#include "protocol/message_codec.h"

// The timebase's messages between nodes. A node ignores them from a viewer.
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
struct NodeTimeReading {
  bool is_synchronized = false;
  // The time of sending if is_synchronized; otherwise the node's persisted time, or zero.
  ClusterTime time;
  Duration queuing_error{};        // As in TimebaseClock.
  ClusterTime wall_time;           // Only until is_synchronized.
  std::optional<TimeClaim> claim;  // Only if is_synchronized.
  static auto get_fields(auto& self) {
    return std::tie(self.is_synchronized, self.time, self.queuing_error, self.wall_time,
                    self.claim);
  }
};

struct NodeTimeRequest {
  static constexpr MessageType type = MessageType::TimebaseRequest;
  TimePoint send_time;
  NodeTimeReading reading;
  static auto get_fields(auto& self) { return std::tie(self.send_time, self.reading); }
};

struct NodeTimeResponse {
  static constexpr MessageType type = MessageType::TimebaseResponse;
  TimePoint request_send_time;
  NodeTimeReading reading;
  static auto get_fields(auto& self) { return std::tie(self.request_send_time, self.reading); }
};

}  // namespace voxcast
