#include "render/camera_path.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include <fmt/format.h>

#include "config/config_fields.h"

namespace voxcast {
namespace {

using Eigen::Vector3f;
using Eigen::Vector4f;
using ViewValues = Eigen::Array<float, 7, 1>;

constexpr std::size_t max_keyframe_count = 100'000;
constexpr double max_coordinate_m = 1000, min_target_distance_m = 0.01;

constexpr std::size_t framing_sample_count = 2000;
constexpr float framing_outlier_fraction = 0.01F;  // Such as confetti.
constexpr float framing_margin = 1.25F, min_framed_half_height_m = 0.5F;
constexpr float framing_field_of_view_deg = 30, framing_slope = 0.12F;
constexpr double framing_time_constant_s = 0.7;

void visit_keyframe_fields(ConfigFieldVisitor& visitor, CameraKeyframe& keyframe) {
  visitor.require_key("time_s");
  visitor.visit_number("time_s", keyframe.time_s, {0, 1e6});
  for (const auto& [key, vector] : {std::pair("position_m", &keyframe.view.position_m),
                                    {"look_at_m", &keyframe.view.target_m}}) {
    Eigen::Vector3d values = vector->cast<double>();
    visitor.visit_numbers(key, {values.data(), 3}, {-max_coordinate_m, max_coordinate_m});
    *vector = values.cast<float>();
  }
  double field_of_view_deg = keyframe.view.field_of_view_deg;
  visitor.visit_number("field_of_view_deg", field_of_view_deg, {1, 150});
  keyframe.view.field_of_view_deg = static_cast<float>(field_of_view_deg);
}

ViewValues get_values(const CameraKeyframe& keyframe) {
  ViewValues values;
  values << keyframe.view.position_m, keyframe.view.target_m, keyframe.view.field_of_view_deg;
  return values;
}

// The harmonic mean of the slopes on both sides, which keeps a cubic monotonic. It is 0 at a turn,
// at a cut and at the ends.
ViewValues get_slopes(const std::vector<CameraKeyframe>& keyframes, std::size_t index) {
  if (index == 0 || index + 1 == keyframes.size()) return ViewValues::Zero();
  const CameraKeyframe &before = keyframes[index - 1], &current = keyframes[index],
                       &after = keyframes[index + 1];
  if (before.time_s == current.time_s || current.time_s == after.time_s) return ViewValues::Zero();
  const ViewValues first = (get_values(current) - get_values(before)) /
                           static_cast<float>(current.time_s - before.time_s);
  const ViewValues second =
      (get_values(after) - get_values(current)) / static_cast<float>(after.time_s - current.time_s);
  return (first * second > 0).select(2 * first * second / (first + second), 0);
}

CameraView interpolate_view(const CameraPath& path, double time_s) {
  const std::vector<CameraKeyframe>& keyframes = path.keyframes;
  if (path.repeats && keyframes.back().time_s > 0)
    time_s = std::fmod(time_s, keyframes.back().time_s);
  const auto next = std::ranges::upper_bound(keyframes, time_s, {}, &CameraKeyframe::time_s);
  if (next == keyframes.begin()) return next->view;
  if (next == keyframes.end()) return keyframes.back().view;
  const auto index = static_cast<std::size_t>(next - keyframes.begin()) - 1;
  const auto duration_s = static_cast<float>(next->time_s - keyframes[index].time_s);
  const float fraction = static_cast<float>(time_s - keyframes[index].time_s) / duration_s;
  const ViewValues start = get_values(keyframes[index]);
  const ViewValues values = start +
                            fraction * fraction * (3 - 2 * fraction) * (get_values(*next) - start) +
                            duration_s * fraction * (1 - fraction) *
                                ((1 - fraction) * get_slopes(keyframes, index) -
                                 fraction * get_slopes(keyframes, index + 1));
  return {values.head<3>(), values.segment<3>(3), values[6]};
}

// Returns the target and the distance from which the points fill the view.
Vector4f measure_framing(const PointCloud& points, float aspect_ratio) {
  Vector3f center, half_size;
  for (int axis = 0; axis < 3; ++axis) {
    std::vector<float> values;
    for (std::size_t index = 0; index < points.size();
         index += points.size() / framing_sample_count + 1)
      values.push_back(std::array{points[index].x, points[index].y, points[index].z}[axis]);
    std::ranges::sort(values);
    const auto outlier_count =
        static_cast<std::size_t>(framing_outlier_fraction * static_cast<float>(values.size()));
    const float low = values[outlier_count], high = values[values.size() - 1 - outlier_count];
    center[axis] = (low + high) / 2;
    half_size[axis] = (high - low) / 2;
  }
  const float half_height_m =
      std::max({half_size.y(), half_size.x() / aspect_ratio, min_framed_half_height_m});
  const float distance_m =
      half_size.z() + framing_margin * half_height_m /
                          std::tan(framing_field_of_view_deg * std::numbers::pi_v<float> / 360);
  return {center.x(), center.y(), center.z(), distance_m};
}

}  // namespace

Result<CameraPath> load_camera_path(const std::filesystem::path& path) {
  CameraPath result;
  VOXCAST_RETURN_IF_ERROR(read_toml_fields(path, [&](ConfigFieldVisitor& visitor) {
    std::string ending = "stay";
    visitor.visit_text("at_end", ending, {"stay", "repeat"});
    result.repeats = ending == "repeat";
    visitor.visit_table_array(
        "keyframes", 0, max_keyframe_count, [&](ConfigFieldVisitor& table, std::size_t) {
          // What a keyframe omits stays as in the previous one.
          result.keyframes.push_back(result.keyframes.empty() ? CameraKeyframe()
                                                              : result.keyframes.back());
          visit_keyframe_fields(table, result.keyframes.back());
        });
  }));
  const Status status = result.keyframes.empty()
                            ? make_error(ErrorCode::InvalidInput, "it has no [[keyframes]]")
                            : validate_camera_path(result);
  if (!status)
    return make_error(ErrorCode::InvalidInput, path.string() + ": " + status.error().message);
  return result;
}

Status validate_camera_path(const CameraPath& path) {
  for (std::size_t index = 0; index < path.keyframes.size(); ++index) {
    const auto& [time_s, view] = path.keyframes[index];
    if (index > 0 && time_s < path.keyframes[index - 1].time_s) {
      return make_error(
          ErrorCode::InvalidInput,
          fmt::format("keyframe {} has time_s {}, which is before that of the previous one",
                      index + 1, time_s));
    }
    const float distance_m = (view.position_m - view.target_m).norm();
    if (!(distance_m >= min_target_distance_m && distance_m <= 4 * max_coordinate_m)) {
      return make_error(
          ErrorCode::InvalidInput,
          fmt::format("the camera of keyframe {} is {} m from the point that it looks at; expected "
                      "{} to {}",
                      index + 1, distance_m, min_target_distance_m, 4 * max_coordinate_m));
    }
  }
  return {};
}

CameraView CameraDirector::select_view(double time_s, const StageCloud* cloud) {
  return path_.keyframes.empty() ? follow_performers(time_s, cloud)
                                 : interpolate_view(path_, time_s);
}

CameraView CameraDirector::follow_performers(double time_s, const StageCloud* cloud) {
  const auto gain = static_cast<float>(
      1 - std::exp((std::exchange(previous_time_s_, time_s) - time_s) / framing_time_constant_s));
  if (cloud != nullptr && !cloud->points.empty()) {
    const Vector4f measured = measure_framing(cloud->points, aspect_ratio_);
    if (!framing_) framing_ = {measured, measured};
    auto& [first, second] = *framing_;
    first += gain * (measured - first);
    second += gain * (first - second);
  }
  if (!framing_) return {};
  const Vector3f target = framing_->back().head<3>();
  return {target + framing_->back().w() * Vector3f(0, framing_slope, 1), target,
          framing_field_of_view_deg};
}

}  // namespace voxcast
