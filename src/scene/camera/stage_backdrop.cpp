#include "scene/camera/stage_backdrop.h"

#include <optional>

namespace voxcast::scene {
namespace {

constexpr float floor_margin_m = 0.2F;  // Beyond the volume.
constexpr float wall_inset_m = 0.05F;   // Inside the volume, so that cropping does not remove it.
constexpr int probe_count = 64;         // On each axis of the image.

class Backdrop {
 public:
  Backdrop(const CameraCalibration& camera, const std::array<double, 3>& volume_m)
      : camera_(camera),
        matrix_(camera.camera_to_stage.data()),
        limits_(volume_m[0] / 2 + floor_margin_m, volume_m[2], volume_m[1] / 2 + floor_margin_m),
        wall_z_(wall_inset_m - volume_m[1] / 2) {}

  std::optional<Float4> trace_ray(int column, int row) const {
    const Vector3 origin = matrix_.col(3);
    const Vector3 ray =
        matrix_.leftCols<3>() * Vector3((column - camera_.center_x) / camera_.focal_x,
                                        (row - camera_.center_y) / camera_.focal_y, 1);
    float depth = ray.y() < 0 ? -origin.y() / ray.y() : INFINITY;
    if (ray.z() < 0 && origin.z() > wall_z_)
      depth = std::min(depth, (wall_z_ - origin.z()) / ray.z());
    const Vector3 position = origin + depth * ray;
    if (!(position.array().abs() <= limits_.array()).all()) return std::nullopt;
    const Eigen::Array3i tile = (4 * (position + limits_)).cast<int>();
    const float shade = tile.x() % 2 == (tile.y() + tile.z()) % 2 ? 0.5F : 0.3F;
    return Float4{shade, 0.8F * shade, 0.6F * shade, depth};
  }

 private:
  CameraCalibration camera_;
  Eigen::Matrix<float, 3, 4, Eigen::RowMajor> matrix_;
  Vector3 limits_;
  float wall_z_;
};

}  // namespace

void sample_backdrop(const RigCamera& camera, const std::array<double, 3>& volume_m,
                     double max_sample_count, std::vector<IdealSample>& samples) {
  const Backdrop backdrop(camera.get_calibration(), volume_m);
  const int width = camera.get_calibration().width, height = camera.get_calibration().height;
  double pixel_count = 0;
  for (int probe = 0; probe < probe_count * probe_count; ++probe) {
    if (backdrop.trace_ray(probe % probe_count * width / probe_count,
                           probe / probe_count * height / probe_count)) {
      pixel_count += 1.0 * width * height / (probe_count * probe_count);
    }
  }
  const int row_step = std::clamp<double>(std::ceil(pixel_count / max_sample_count), 1, height);
  const auto get_pixel_index = [&](int column, int row) {
    return static_cast<std::size_t>(row / row_step) * width + column;
  };
  std::vector<bool> is_covered(get_pixel_index(width, height));
  for (const IdealSample& sample : samples) {
    if (sample.row % row_step == 0) is_covered[get_pixel_index(sample.column, sample.row)] = true;
  }
  samples.reserve(samples.size() + static_cast<std::size_t>(1.2 * pixel_count / row_step));
  for (int row = 0; row < height; row += row_step) {
    for (int column = 0; column < width; ++column) {
      if (is_covered[get_pixel_index(column, row)]) continue;
      if (const auto values = backdrop.trace_ray(column, row))
        samples.emplace_back(*values, column, row, SampleLabel::Surface);
    }
  }
}

}  // namespace voxcast::scene
