#include "calibration/set_finder.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <tuple>

#include <Eigen/Geometry>

#include "calibration/camera_geometry.h"
#include "core/random.h"

namespace voxcast {
namespace {

using Vector3 = Eigen::Vector3f;
using Plane = Eigen::Hyperplane<float, 3>;

// Exceeds the noise and the depth bias of the floor.
constexpr float min_object_height_m = 0.025F;
constexpr float cell_size_m = 0.1F;
// Fewer samples in a cell are outliers.
constexpr int min_cell_sample_count = 4;

// Counts the positions on plane, with a penalty for those below it. The penalty distinguishes the
// floor from the top of a large, low riser.
int score_floor(const Plane& plane, std::span<const Vector3> positions) {
  constexpr int penalty = 4;
  int score = 0;
  for (const Vector3& position : positions) {
    const float height_m = plane.signedDistance(position);
    score += static_cast<int>(std::abs(height_m) < min_object_height_m / 2) -
             penalty * static_cast<int>(height_m < -min_object_height_m);
  }
  return score;
}

// RANSAC. The plane's normal points up.
Plane fit_floor(const PointCloud& points, const Vector3& camera_position) {
  constexpr std::size_t max_position_count = 4000;
  constexpr int trial_count = 300;
  constexpr float max_shift_m = 0.08F, max_tilt = 0.05F;
  std::vector<Vector3> positions;
  for (const Point& point : points) {
    const Vector3 position(point.x, point.y, point.z);
    if (std::abs(point.y) < max_shift_m + max_tilt * (position - camera_position).norm())
      positions.push_back(position);
  }
  Random random(1);
  random.shuffle_range(positions);
  positions.resize(std::min(positions.size(), max_position_count));

  Plane floor(Vector3::UnitY(), 0);
  int best_score = score_floor(floor, positions);
  for (int trial = 0; trial < trial_count && !positions.empty(); ++trial) {
    const auto draw_position = [&] { return positions[random.draw_index(positions.size())]; };
    const std::array corners = {draw_position(), draw_position(), draw_position()};
    const Vector3 normal = (corners[1] - corners[0]).cross(corners[2] - corners[0]).normalized();
    const Plane plane(normal.y() < 0 ? Vector3(-normal) : normal, corners[0]);
    if (plane.normal().y() < std::cos(max_tilt) ||
        std::abs(plane.signedDistance(camera_position) - camera_position.y()) > max_shift_m)
      continue;
    if (const int score = score_floor(plane, positions); score > best_score) {
      best_score = score;
      floor = plane;
    }
  }
  return floor;
}

bool are_touching(const StageArea& first, const StageArea& second, float max_gap_m) {
  return first[0] <= second[2] + max_gap_m && second[0] <= first[2] + max_gap_m &&
         first[1] <= second[3] + max_gap_m && second[1] <= first[3] + max_gap_m;
}

void extend_object(const SetObject& other, SetObject& object) {
  object.area = {std::min(object.area[0], other.area[0]), std::min(object.area[1], other.area[1]),
                 std::max(object.area[2], other.area[2]), std::max(object.area[3], other.area[3])};
  object.height_m = std::max(object.height_m, other.height_m);
}

// Groups samples into objects, by cells of the floor.
class ObjectCollector {
 public:
  void add_sample(const SetObject& sample) {
    const auto get_index = [](float coordinate_m) {
      return static_cast<int>(std::floor(coordinate_m / cell_size_m));
    };
    const std::tuple key(get_index(sample.area[0]), get_index(sample.area[1]), sample.is_kept);
    Cell& cell = cells_.try_emplace(key, Cell{sample}).first->second;
    extend_object(sample, cell.object);
    ++cell.sample_count;
  }

  std::vector<SetObject> list_objects() const {
    std::vector<SetObject> objects;
    for (const auto& [key, cell] : cells_) {
      if (cell.sample_count >= min_cell_sample_count) merge_set_object(cell.object, objects);
    }
    return objects;
  }

 private:
  struct Cell {
    SetObject object;
    int sample_count = 0;
  };

  std::map<std::tuple<int, int, bool>, Cell> cells_;
};

}  // namespace

void merge_set_object(SetObject object, std::vector<SetObject>& objects) {
  const auto is_touching = [&](const SetObject& other) {
    return other.is_kept == object.is_kept && are_touching(other.area, object.area, cell_size_m);
  };
  for (auto other = std::ranges::find_if(objects, is_touching); other != objects.end();
       other = std::ranges::find_if(objects, is_touching)) {
    extend_object(*other, object);
    objects.erase(other);
  }
  objects.push_back(object);
}

SeparatedSet separate_set(const RigImage& limits, const RigCorrection& correction,
                          const std::array<double, 3>& volume_m,
                          std::span<const StageArea> kept_areas) {
  RigImage corrected = limits;
  apply_correction(correction, corrected);
  PointCloud points;
  unproject_rig_image(corrected, points);
  const std::array<float, 12>& pose = corrected.calibration.camera_to_stage;
  const Vector3 camera_position(pose[3], pose[7], pose[11]);
  const Plane floor = fit_floor(points, camera_position);
  const float camera_height_m = floor.signedDistance(camera_position);

  RigImage result{limits.calibration};
  ObjectCollector collector;
  visit_sample_rays(limits, [&](std::size_t index, PixelRay ray) {
    const Point& point = points[index];
    const float height_m = floor.signedDistance({point.x, point.y, point.z});
    const StageArea position = {point.x, point.z, point.x, point.z};
    const bool is_object = height_m > min_object_height_m && point.y <= volume_m[2] &&
                           2 * std::abs(point.x) <= volume_m[0] &&
                           2 * std::abs(point.z) <= volume_m[1];
    const bool is_kept = is_object && std::ranges::any_of(kept_areas, [&](const StageArea& area) {
                           return are_touching(area, position, 0);
                         });
    if (is_object) collector.add_sample({position, height_m, is_kept});
    float depth = limits.depths[index];
    if (is_kept) {
      if (height_m >= camera_height_m) return;  // The ray never reaches the floor.
      depth *= (camera_height_m - min_object_height_m) / (camera_height_m - height_m);
    }
    if (depth <= std::numeric_limits<std::uint16_t>::max())
      result.append_sample(ray.column, ray.row, static_cast<std::uint16_t>(depth), {});
  });
  return {std::move(result), collector.list_objects()};
}

}  // namespace voxcast
