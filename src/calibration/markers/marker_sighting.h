#pragma once

#include <cstdint>
#include <vector>

#include "calibration/markers/marker_detector.h"
#include "core/time.h"

// Every camera states where the markers were at the same instants, which are multiples of
// marker_instant_interval on the cluster timebase. It interpolates between the two images around an
// instant, so the cameras need no genlock.
namespace voxcast {

inline constexpr Duration marker_instant_interval = 200ms;

// In camera coordinates.
struct MarkerSighting {
  std::int64_t instant_index = 0;
  int marker_id = 0;
  Position3 position_m{}, velocity_m_per_s{};
};

// What a camera has seen since its previous report.
struct MarkerReport {
  float focal_length_px = 0;  // 0 until the camera has delivered an image.
  std::vector<MarkerSighting> sightings;
  std::vector<Position3> surface_samples;  // Spread over a recent image, for finding the floor.
};

// True if an instant lies between two consecutive images, and they are close enough to interpolate.
bool encloses_marker_instant(ClusterTime first_time, ClusterTime second_time);
// The times must enclose an instant.
std::vector<MarkerSighting> find_sightings(MarkerDetector& detector, ClusterTime first_time,
                                           const RigImage& first_image, ClusterTime second_time,
                                           const RigImage& second_image);
std::vector<Position3> sample_surface(const RigImage& image);

}  // namespace voxcast
