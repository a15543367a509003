#include "calibration/markers/marker_survey.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <ranges>

#include "calibration/markers/bundle_adjustment.h"
#include "calibration/markers/floor_finder.h"

namespace voxcast {
namespace {

using Eigen::Vector3d;

constexpr int rest_instant_count = 6, min_rest_sighting_count = 3;
constexpr double max_rest_motion_m = 0.015;
constexpr double min_depth_m = 0.1, max_distance_m = 100;
constexpr double max_residual_px = 0.6, max_residual_m = 0.03;
constexpr double precise_position_deviation_m = 0.002 / 3, precise_rotation_deviation_deg = 0.1 / 3;
constexpr double usable_position_deviation_m = 0.01, usable_rotation_deviation_deg = 0.3;
// A camera with fewer shared points has too few residuals for an estimate of its noise.
constexpr int min_shared_point_count = 30;

Vector3d to_vector(const Position3& position) { return {position[0], position[1], position[2]}; }

bool is_plausible(const MarkerSighting& sighting) {
  return sighting.marker_id >= 0 && sighting.marker_id < marker_count &&
         sighting.instant_index >= 0 && sighting.position_m[2] >= min_depth_m &&
         to_vector(sighting.position_m).norm() < max_distance_m &&
         to_vector(sighting.velocity_m_per_s).norm() < max_distance_m;
}

// Returns the mean positions of the markers that were at rest up to the instant last_index.
BoardPoints find_resting_markers(const std::vector<MarkerSighting>& sightings,
                                 std::int64_t last_index) {
  std::array<std::vector<Vector3d>, marker_count> tracks;
  for (const MarkerSighting& sighting : sightings) {
    if (sighting.instant_index <= last_index &&
        sighting.instant_index > last_index - rest_instant_count)
      tracks[sighting.marker_id].push_back(to_vector(sighting.position_m));
  }
  BoardPoints board;
  for (int id = 0; id < marker_count; ++id) {
    if (std::ssize(tracks[id]) < min_rest_sighting_count) continue;
    Vector3d mean = Vector3d::Zero();
    for (const Vector3d& position : tracks[id])
      mean += position / static_cast<double>(tracks[id].size());
    if (std::ranges::all_of(tracks[id], [&](const Vector3d& position) {
          return (position - mean).norm() < max_rest_motion_m;
        }))
      board[id] = mean;
  }
  return board;
}

// The first marker_count points are those of the board on the floor.
std::vector<BundlePoint> collect_points(const std::vector<MarkerReport>& cameras,
                                        std::int64_t rest_index) {
  std::vector<BundlePoint> points(marker_count);
  std::map<std::pair<std::int64_t, int>, BundlePoint> moving_points;
  for (int index = 0; index < std::ssize(cameras); ++index) {
    BoardPoints previous = find_resting_markers(cameras[index].sightings, rest_index);
    for (int id = 0; id < marker_count; ++id) {
      if (previous[id]) points[id].observations.push_back({index, *previous[id], Vector3d::Zero()});
    }
    for (const auto& [instant_index, id, position, velocity] : cameras[index].sightings) {
      // Skips the sightings of a board at rest, whose errors are correlated but would count as
      // independent.
      if (previous[id] && (to_vector(position) - *previous[id]).norm() < max_rest_motion_m)
        continue;
      previous[id] = to_vector(position);
      moving_points[{instant_index, id}].observations.push_back(
          {index, to_vector(position), to_vector(velocity)});
    }
  }
  for (BundlePoint& point : std::views::values(moving_points)) points.push_back(std::move(point));
  return points;
}

PoseQuality rate_pose(const SurveyedCamera& camera, int shared_point_count) {
  if (shared_point_count < min_shared_point_count) return PoseQuality::Coarse;
  if (!(camera.residual_px <= max_residual_px && camera.residual_m <= max_residual_m))
    return PoseQuality::Inconsistent;
  if (camera.position_deviation_m <= precise_position_deviation_m &&
      camera.rotation_deviation_deg <= precise_rotation_deviation_deg)
    return PoseQuality::Precise;
  return camera.position_deviation_m <= usable_position_deviation_m &&
                 camera.rotation_deviation_deg <= usable_rotation_deviation_deg
             ? PoseQuality::Usable
             : PoseQuality::Coarse;
}

}  // namespace

void MarkerSurvey::add_report(std::size_t camera_index, const MarkerReport& report) {
  if (!(report.focal_length_px > 0)) return;
  MarkerReport& camera = cameras_[camera_index];
  camera.focal_length_px = report.focal_length_px;
  std::ranges::copy_if(report.sightings, std::back_inserter(camera.sightings), is_plausible);
  if (origin_ && !camera.surface_samples.empty()) return;
  camera.surface_samples = report.surface_samples;
  if (origin_ || camera.sightings.empty()) return;
  const std::int64_t last_index = camera.sightings.back().instant_index;
  if (last_index - camera.sightings.front().instant_index < rest_instant_count - 1) return;
  std::vector<Vector3d> samples(camera.surface_samples.size());
  std::ranges::transform(camera.surface_samples, samples.begin(), to_vector);
  if (find_stage_transform(find_resting_markers(camera.sightings, last_index), samples))
    origin_ = {camera_index, last_index};
}

std::vector<SurveyedCamera> MarkerSurvey::solve_poses() const {
  std::vector<SurveyedCamera> results(cameras_.size());
  std::vector<BundleCamera> cameras(cameras_.size());
  for (std::size_t index = 0; index < cameras_.size(); ++index) {
    results[index].sighting_count = static_cast<int>(cameras_[index].sightings.size());
    cameras[index].focal_length_px = cameras_[index].focal_length_px;
  }
  if (!origin_) return results;
  std::vector<BundlePoint> points = collect_points(cameras_, origin_->last_instant_index);
  adjust_bundle(cameras, points, static_cast<int>(origin_->camera_index));

  BoardPoints board;
  for (int id = 0; id < marker_count; ++id) {
    if (points[id].is_placed) board[id] = points[id].position_m;
  }
  std::vector<Vector3d> samples;
  for (std::size_t index = 0; index < cameras.size(); ++index) {
    if (!cameras[index].is_placed) continue;
    for (const Position3& sample : cameras_[index].surface_samples)
      samples.push_back(cameras[index].camera_to_world *
                        cameras[index].correct_depth(to_vector(sample)));
  }
  const std::optional<Eigen::Isometry3d> world_to_stage = find_stage_transform(board, samples);

  for (std::size_t index = 0; index < cameras.size(); ++index) {
    const BundleCamera& camera = cameras[index];
    if (!camera.is_placed) continue;
    SurveyedCamera& result = results[index];
    result.residual_m = camera.residual_m;
    result.residual_px = camera.residual_px;
    result.position_deviation_m = camera.position_deviation_m;
    result.rotation_deviation_deg = camera.rotation_deviation_rad * 180 / std::numbers::pi;
    if (!world_to_stage) {
      result.quality = PoseQuality::Inconsistent;
      continue;
    }
    result.quality =
        cameras.size() == 1 ? PoseQuality::Precise : rate_pose(result, camera.shared_point_count);
    Eigen::Map<Eigen::Matrix<float, 3, 4, Eigen::RowMajor>>(result.pose.camera_to_stage.data()) =
        (*world_to_stage * camera.camera_to_world).affine().cast<float>();
    result.pose.depth_offset_m = static_cast<float>(camera.depth_offset_m);
    result.pose.depth_scale_error = static_cast<float>(camera.depth_scale_error);
  }
  return results;
}

}  // namespace voxcast
