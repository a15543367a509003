#pragma once

#include "protocol/node_messages.h"

namespace voxcast {

// Between an encoder and a rig, in both directions: after connecting, and after each change. An
// encoder that is partitioned from the other nodes learns of a hold from its rigs.
struct RigStageState {
  static constexpr MessageType type = MessageType::RigStageState;
  StageName stage;
  StageStateVersion state;
  static auto get_fields(auto& self) { return std::tie(self.stage, self.state); }
};

}  // namespace voxcast
