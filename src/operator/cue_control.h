#pragma once

#include <optional>
#include <vector>

#include "codec/cues/cue.h"
#include "operator/operator_client.h"

namespace voxcast {

struct CueRequest {
  StageName stage;
  std::string channel = "subtitles";
  std::string text;
  double duration_s = 5;
  double delay_s = 0;                       // From now.
  std::optional<ClusterTime> capture_time;  // In place of delay_s.
};

// Gives the cue to each rig of the stage among nodes, and returns it once one of them holds it. It
// does not need etcd. A cue for the present has been captured by then.
Task<Result<Cue>> send_cue(OperatorClient& client, std::vector<NodeRecord> nodes,
                           CueRequest request);

}  // namespace voxcast
