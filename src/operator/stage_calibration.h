#pragma once

#include "calibration/set_finder.h"
#include "operator/operator_client.h"

namespace voxcast {

struct EmptyStageReport {
  std::size_t camera_count = 0;
  std::vector<SetObject> objects;  // Of all cameras together.
};

// Makes each camera of the stage capture its background, except what stands in kept_areas. Refuses
// a live stage.
Result<EmptyStageReport> capture_empty_stage(OperatorClient& client, const StageName& name,
                                             const std::vector<StageArea>& kept_areas);

struct RigCalibrationReport {
  NodeName name;
  std::string health;
  std::optional<double> surface_distance_m;  // Absent if the rig's view overlaps no other.
};

// Makes the stage's encoders estimate the rigs' errors anew, and waits until one has converged.
Result<std::vector<RigCalibrationReport>> calibrate_stage(OperatorClient& client,
                                                          const StageName& name);

}  // namespace voxcast
