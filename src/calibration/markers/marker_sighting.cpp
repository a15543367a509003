#include "calibration/markers/marker_sighting.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr Duration max_image_interval = 120ms;
constexpr std::size_t max_surface_sample_count = 2000;

std::int64_t get_last_instant_index(ClusterTime time) {
  return time.time_since_epoch() / marker_instant_interval;
}

}  // namespace

bool encloses_marker_instant(ClusterTime first_time, ClusterTime second_time) {
  return get_last_instant_index(first_time) < get_last_instant_index(second_time) &&
         second_time - first_time <= max_image_interval;
}

std::vector<MarkerSighting> find_sightings(MarkerDetector& detector, ClusterTime first_time,
                                           const RigImage& first_image, ClusterTime second_time,
                                           const RigImage& second_image) {
  std::vector<MarkerSighting> sightings;
  const MarkerPositions first = detector.detect_markers(first_image);
  if (first == MarkerPositions()) return sightings;
  const MarkerPositions second = detector.detect_markers(second_image);
  const std::int64_t instant_index = get_last_instant_index(second_time);
  const auto interval_s = static_cast<float>(to_seconds(second_time - first_time));
  const auto offset_s = static_cast<float>(
      to_seconds(instant_index * marker_instant_interval - first_time.time_since_epoch()));
  for (int id = 0; id < marker_count; ++id) {
    if (!first[id] || !second[id]) continue;
    MarkerSighting& sighting = sightings.emplace_back(MarkerSighting{instant_index, id});
    for (int axis = 0; axis < 3; ++axis) {
      sighting.velocity_m_per_s[axis] = ((*second[id])[axis] - (*first[id])[axis]) / interval_s;
      sighting.position_m[axis] = (*first[id])[axis] + offset_s * sighting.velocity_m_per_s[axis];
    }
  }
  return sightings;
}

std::vector<Position3> sample_surface(const RigImage& image) {
  // An odd stride rarely divides the image's width, which would leave only a few columns.
  const std::size_t stride = (image.depths.size() / max_surface_sample_count + 1) | 1;
  std::vector<Position3> samples;
  visit_sample_rays(image, [&](std::size_t index, PixelRay ray) {
    if (index % stride == 0)
      samples.push_back(ray.get_position(image.depths[index] * image.calibration.depth_unit_m));
  });
  return samples;
}

}  // namespace voxcast
