#pragma once

#include <optional>
#include <vector>

#include "codec/encoded_frame.h"
#include "protocol/node_messages.h"

// What a node reports of its backbone links. Counters run from the node's start.
namespace voxcast {

struct UpstreamStatus {
  NodeName name;
  Role role = Role::Relay;
  SubscriptionLevel level = SubscriptionLevel::None;
  bool is_active = false;  // The parent in the tree; the others are second paths or probes.
  bool is_delivering = false;
};

struct SubscriberStatus {
  SubscriptionLevel level = SubscriptionLevel::None;
  SourceState source_state = SourceState::Idle;
  std::vector<UpstreamStatus> upstreams;
  std::size_t silent_tile_encoder_count = 0;  // Listed by a base encoder, but not connected.
  std::optional<FrameId> newest_frame_id;
  Duration frame_age{};  // Of that frame's base layer when it arrived.
  std::uint64_t frame_count = 0;
  std::uint64_t late_frame_count = 0;  // Too old on arrival for any viewer to display.
  std::uint64_t failover_count = 0;
  std::uint64_t future_timestamp_count = 0;
};

struct DownstreamStatus {
  NodeName name;
  Role role = Role::Relay;
  SubscriptionLevel level = SubscriptionLevel::Base;
};

}  // namespace voxcast
