#pragma once

#include "operator/operator_client.h"

namespace voxcast {

// Makes each camera of the stage capture its background, and returns their count. Refuses a live
// stage.
Result<std::size_t> capture_empty_stage(OperatorClient& client, const StageName& name);

struct RigCalibrationReport {
  NodeName name;
  std::string health;
  std::optional<double> surface_distance_m;  // Absent if the rig's view overlaps no other.
};

// Makes the stage's encoders estimate the rigs' errors anew, and waits until one has converged.
Result<std::vector<RigCalibrationReport>> calibrate_stage(OperatorClient& client,
                                                          const StageName& name);

}  // namespace voxcast
