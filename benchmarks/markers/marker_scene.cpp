#include "markers/marker_scene.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include <Eigen/Geometry>

#include "core/random.h"

namespace voxcast {
namespace {

using Eigen::AngleAxisd;
using Eigen::Isometry3d;
using Eigen::Vector3d;
using PoseMatrix = Eigen::Matrix<float, 3, 4, Eigen::RowMajor>;

constexpr double pi = std::numbers::pi;
constexpr double board_thickness_m = 0.01;
constexpr double lift_duration_s = 2;
constexpr double color_noise = 4;
constexpr double hole_probability = 0.005;
constexpr double black_luma = 35, white_luma = 215;

Isometry3d to_isometry(const std::array<float, 12>& pose) {
  Isometry3d result = Isometry3d::Identity();
  result.affine() = PoseMatrix(pose.data()).cast<double>();
  return result;
}

// Has a standard deviation of 1, and is quicker than a normal distribution.
double draw_noise(Random& random) {
  const std::uint64_t bits = random.draw_bits();
  return (static_cast<double>((bits & 0xffff) + (bits >> 16 & 0xffff) + (bits >> 32 & 0xffff)) /
              32768 -
          3);
}

// The print is in the plane y = 0, and faces +y.
Isometry3d get_board_pose(double time_s, double stage_radius_m) {
  const double lift = std::clamp(time_s / lift_duration_s, 0.0, 1.0);
  const double walk_s = std::max(time_s, 0.0);
  // At up to 0.8 m/s.
  const Vector3d position(0.75 * stage_radius_m * std::sin(0.7 * walk_s / stage_radius_m),
                          1.2 + 0.5 * std::sin(0.9 * walk_s),
                          0.75 * stage_radius_m * std::sin(0.45 * walk_s / stage_radius_m * 1.7));
  return Eigen::Translation3d(lift * position + Vector3d(0, board_thickness_m, 0)) *
         AngleAxisd(0.8 * walk_s, Vector3d::UnitY()) *
         AngleAxisd(lift * (1.3 + 0.3 * std::sin(1.3 * walk_s)), Vector3d::UnitX()) *
         AngleAxisd(lift * 0.3 * std::sin(0.7 * walk_s), Vector3d::UnitY());
}

Vector3d get_ray(const CameraCalibration& camera, double column, double row) {
  return {(column - camera.center_x) / camera.focal_x, (row - camera.center_y) / camera.focal_y, 1};
}

struct Sensor {
  void write_sample(int column, int row, double depth_m, double luma) {
    const std::size_t index = static_cast<std::size_t>(row) * camera.calibration.width + column;
    const double measured_m =
        depth_m - camera.depth_offset_m + draw_noise(random) * noise_m * depth_m / 3;
    const bool is_hole = random.draw_bernoulli(hole_probability) || depth_m <= 0;
    depths[index] =
        is_hole
            ? 0
            : static_cast<std::uint16_t>(std::lround(measured_m / camera.calibration.depth_unit_m));
    const auto value =
        static_cast<std::uint8_t>(std::clamp(luma + color_noise * draw_noise(random), 0.0, 255.0));
    colors[index] = {value, value, value};
  }

  const SceneCamera& camera;
  double noise_m;
  Random random;
  std::vector<std::uint16_t>& depths;
  std::vector<Color>& colors;
};

}  // namespace

PoseError measure_pose_error(const std::array<float, 12>& first,
                             const std::array<float, 12>& second) {
  const Isometry3d difference = to_isometry(first).inverse() * to_isometry(second);
  return {difference.translation().norm(), AngleAxisd(difference.linear()).angle() * 180 / pi};
}

MarkerScene::MarkerScene(const MarkerSceneOptions& options) : options_(options) {
  Random random(options.seed);
  for (int index = 0; index < options.camera_count; ++index) {
    const double azimuth = 2 * pi * (index + random.draw_uniform(-0.3, 0.3)) / options.camera_count;
    const double radius_m = options.stage_radius_m + random.draw_uniform(1.3, 1.9);
    const double height_m =
        (0.3 + 0.25 * options.stage_radius_m) * (1 + index % 3) + random.draw_uniform(0, 0.5);
    const Vector3d position(radius_m * std::sin(azimuth), height_m, radius_m * std::cos(azimuth));
    const Vector3d target(random.draw_uniform(-0.5, 0.5), random.draw_uniform(0.6, 1.2),
                          random.draw_uniform(-0.5, 0.5));
    const Vector3d forward = (target - position).normalized();
    const Vector3d right = forward.cross(Vector3d::UnitY()).normalized();
    Eigen::Matrix3d rotation;
    rotation << right, forward.cross(right), forward;
    // Some cameras are mounted on their side, or upside down.
    rotation *=
        AngleAxisd(pi / 2 * static_cast<double>(random.draw_index(4)) + random.draw_normal(0, 0.1),
                   Vector3d::UnitZ())
            .toRotationMatrix();
    const auto focal_length_px =
        static_cast<float>(options.width * random.draw_uniform(0.77, 0.81));
    CameraCalibration camera{CameraModel::Pinhole,
                             options.width,
                             options.height,
                             focal_length_px,
                             focal_length_px,
                             static_cast<float>(options.width / 2.0 + random.draw_normal(0, 4)),
                             static_cast<float>(options.height / 2.0 + random.draw_normal(0, 4))};
    Eigen::Map<PoseMatrix>(camera.camera_to_stage.data()) << rotation.cast<float>(),
        position.cast<float>();
    cameras_.push_back({camera, random.draw_normal(0, options.depth_offset_m),
                        random.draw_normal(0, options.time_offset_s)});
  }
}

void MarkerScene::draw_floor(int camera_index, std::vector<std::uint16_t>& depths,
                             std::vector<Color>& colors) const {
  const CameraCalibration& camera = cameras_[camera_index].calibration;
  const Isometry3d pose = to_isometry(camera.camera_to_stage);
  Sensor sensor{cameras_[camera_index], options_.depth_noise_m,
                Random(options_.seed).derive_stream(camera_index), depths, colors};
  for (int row = 0; row < camera.height; ++row) {
    for (int column = 0; column < camera.width; ++column) {
      const Vector3d direction = pose.linear() * get_ray(camera, column, row);
      const double depth_m = -pose.translation().y() / direction.y();
      const Vector3d position = pose.translation() + depth_m * direction;
      if (depth_m <= 0 || position.norm() > options_.stage_radius_m + 2) continue;
      // Floorboards.
      sensor.write_sample(column, row, depth_m,
                          90 + 30 * (static_cast<int>(5 * position.x() + 100) % 2));
    }
  }
}

void MarkerScene::draw_board(int camera_index, double time_s, std::vector<std::uint16_t>& depths,
                             std::vector<Color>& colors) const {
  const SceneCamera& scene_camera = cameras_[camera_index];
  const CameraCalibration& camera = scene_camera.calibration;
  const double cell_size_m = marker_cell_size_m * options_.print_scale;
  const Isometry3d camera_to_board =
      get_board_pose(time_s + scene_camera.time_offset_s, options_.stage_radius_m).inverse() *
      to_isometry(camera.camera_to_stage);
  const Vector3d origin = camera_to_board.translation() / cell_size_m;
  const Eigen::Matrix3d rotation = camera_to_board.linear();
  if (origin.y() <= 0) return;
  // In cells, with the page's margin.
  const double half_width = cells_[0].size() / 2.0, half_height = cells_.size() / 2.0, margin = 0.6;
  Eigen::AlignedBox2d bounds;
  for (int corner = 0; corner < 4; ++corner) {
    const Vector3d position =
        camera_to_board.inverse() *
        Vector3d(cell_size_m * (corner % 2 ? 1 : -1) * (half_width + margin), 0,
                 cell_size_m * (corner / 2 ? 1 : -1) * (half_height + margin));
    if (position.z() < 0.3) return;
    bounds.extend(Eigen::Vector2d(camera.center_x + camera.focal_x * position.x() / position.z(),
                                  camera.center_y + camera.focal_y * position.y() / position.z()));
  }
  // The carrier's arm, which sweeps over the board.
  const double arm_x = 2 * half_width * std::sin(3 * time_s + camera_index);
  Sensor sensor{
      scene_camera, options_.depth_noise_m,
      Random(options_.seed).derive_stream(camera_index).derive_stream(std::llround(1e6 * time_s)),
      depths, colors};
  const auto intersect_board = [&](double column, double row) {
    const Vector3d direction = rotation * get_ray(camera, column, row);
    const double distance = -origin.y() / direction.y();
    return Vector3d(origin.x() + distance * direction.x(), distance * cell_size_m,
                    origin.z() + distance * direction.z());
  };
  const auto is_black = [&](const Vector3d& hit) {
    return std::abs(hit.x()) < half_width && std::abs(hit.z()) < half_height &&
           cells_[static_cast<int>(hit.z() + half_height)][static_cast<int>(hit.x() + half_width)];
  };
  // A rotated grid of samples in each pixel.
  constexpr std::array<std::array<double, 2>, 5> offsets = {
      {{0, 0}, {0.2, 0.4}, {0.4, -0.2}, {-0.2, -0.4}, {-0.4, 0.2}}};
  for (int row = std::max<int>(0, bounds.min().y());
       row < std::min<double>(camera.height, bounds.max().y()); ++row) {
    for (int column = std::max<int>(0, bounds.min().x());
         column < std::min<double>(camera.width, bounds.max().x()); ++column) {
      const Vector3d hit = intersect_board(column, row);
      if (std::abs(hit.x()) > half_width + margin || std::abs(hit.z()) > half_height + margin)
        continue;
      if (time_s > lift_duration_s && std::abs(hit.x() - arm_x) < 1 && hit.z() > -3) {
        sensor.write_sample(column, row, hit.y() - 0.1, 140);
        continue;
      }
      double luma = 0;
      for (const auto& [x, y] : offsets)
        luma += (is_black(options_.is_point_sampled ? hit : intersect_board(column + x, row + y))
                     ? black_luma
                     : white_luma) /
                offsets.size();
      sensor.write_sample(column, row, options_.has_black_holes && luma < 100 ? 0 : hit.y(), luma);
    }
  }
}

RigImage MarkerScene::render_image(int camera_index, double time_s, bool has_floor) const {
  std::vector<std::uint16_t> depths(static_cast<std::size_t>(options_.width) * options_.height);
  thread_local std::vector<Color> colors;
  colors.resize(depths.size());
  if (has_floor) draw_floor(camera_index, depths, colors);
  draw_board(camera_index, time_s, depths, colors);
  CameraCalibration calibration = cameras_[camera_index].calibration;
  calibration.camera_to_stage = CameraCalibration().camera_to_stage;
  return *make_rig_image(calibration, depths, colors);
}

}  // namespace voxcast
