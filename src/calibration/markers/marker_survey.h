#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "calibration/markers/marker_sighting.h"

namespace voxcast {

// What a rig stores, and uses instead of its driver's pose.
struct MarkerPose {
  std::array<float, 12> camera_to_stage{};
  // The true depth is the measured one times 1 + depth_scale_error, plus depth_offset_m.
  float depth_offset_m = 0, depth_scale_error = 0;
};

// In the order of progress.
enum class PoseQuality : std::uint8_t {
  Unlinked,      // No chain of shared sightings leads to a camera that saw the board on the floor.
  Inconsistent,  // The sightings fit no pose: the camera has moved, or its intrinsics are wrong.
  Coarse,
  Usable,   // The encoders' calibration can correct the rest.
  Precise,  // Three standard deviations are within 2 mm and 0.1 degrees.
};

struct SurveyedCamera {
  PoseQuality quality = PoseQuality::Unlinked;
  MarkerPose pose;
  int sighting_count = 0;
  // The median distances of its markers from where all cameras together put them.
  double residual_m = 0, residual_px = 0;
  double position_deviation_m = 0, rotation_deviation_deg = 0;  // Standard deviations of the pose.
};

// Finds the poses of a stage's cameras. The marker board first lies at the center of the floor,
// which defines the stage's coordinates, and is then carried about, which links the cameras.
class MarkerSurvey {
 public:
  explicit MarkerSurvey(std::size_t camera_count) : cameras_(camera_count) {}

  // Ignores a sighting with an impossible value.
  void add_report(std::size_t camera_index, const MarkerReport& report);
  // True once a camera has seen the board at rest on the floor. Later surface samples are ignored.
  bool has_origin() const { return origin_.has_value(); }
  std::vector<SurveyedCamera> solve_poses() const;

 private:
  struct Origin {
    std::size_t camera_index;
    std::int64_t last_instant_index;
  };

  std::vector<MarkerReport> cameras_;  // Each has all sightings so far.
  std::optional<Origin> origin_;
};

}  // namespace voxcast
