#pragma once

#include "protocol/message_codec.h"

// How an encoder fetches a rig's CaptureBacklog. A RigBacklogMedia message is its type, followed by
// a RigImage or RigAudio message.
namespace voxcast {

// Discards the captures before release_time, and asks for those in [start_time, end_time).
struct RigBacklogRequest {
  static constexpr MessageType type = MessageType::RigBacklogRequest;
  ClusterTime release_time;
  ClusterTime start_time;
  ClusterTime end_time;
  static auto get_fields(auto& self) {
    return std::tie(self.release_time, self.start_time, self.end_time);
  }
};

// Follows the media of a request. A rig also sends it without end_time, to offer its backlog.
struct RigBacklogStatus {
  static constexpr MessageType type = MessageType::RigBacklogStatus;
  std::optional<ClusterTime> end_time;
  std::optional<ClusterTime> next_time;  // Of the first capture from end_time on.
  static auto get_fields(auto& self) { return std::tie(self.end_time, self.next_time); }
};

}  // namespace voxcast
