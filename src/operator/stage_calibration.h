#pragma once

#include <functional>

#include "calibration/markers/marker_survey.h"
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

struct MarkerSurveyState {
  bool has_origin = false;  // The board has been seen on the floor, and may be picked up.
  std::vector<NodeName> names;
  std::vector<SurveyedCamera> cameras;
  std::vector<std::string> errors;  // Why each rig's last report is missing, or empty.
};

// Finds the poses of the stage's cameras from the marker board, until all are precise or timeout
// has passed. It calls handle_progress about once a second. Refuses a live stage.
Result<MarkerSurveyState> survey_markers(
    OperatorClient& client, const StageName& name, Duration timeout,
    const std::function<void(const MarkerSurveyState&)>& handle_progress);
// Stores each camera's pose on its rig. Without survey, removes the stored poses. Refuses a live
// stage.
Status store_marker_poses(OperatorClient& client, const StageName& name,
                          const MarkerSurveyState* survey);

struct RigCalibrationReport {
  NodeName name;
  std::string health;
  std::optional<double> surface_distance_m;  // Absent if the rig's view overlaps no other.
};

// Makes the stage's encoders estimate the rigs' errors anew, and waits until one has converged.
Result<std::vector<RigCalibrationReport>> calibrate_stage(OperatorClient& client,
                                                          const StageName& name);

}  // namespace voxcast
