#pragma once

#include <nlohmann/json.hpp>

#include "calibration/markers/marker_survey.h"

namespace voxcast {

// On a camera's rig, for operators. Body: a MarkerRequest. Returns a MarkerReport. The rig looks
// for markers only while these requests continue.
inline constexpr const char* markers_route = "/markers";
// On a camera's rig, for operators. Body: a MarkerPose to store, or null to remove the stored one.
inline constexpr const char* marker_pose_route = "/marker-pose";

struct MarkerRequest {
  std::int64_t first_instant_index = 0;
  bool needs_surface_samples = false;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MarkerRequest, first_instant_index, needs_surface_samples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MarkerSighting, instant_index, marker_id, position_m,
                                   velocity_m_per_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MarkerReport, focal_length_px, sightings, surface_samples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MarkerPose, camera_to_stage, depth_offset_m, depth_scale_error)

}  // namespace voxcast
