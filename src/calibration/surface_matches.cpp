#include "calibration/surface_matches.h"

#include <algorithm>
#include <cmath>

#include <Eigen/Eigenvalues>

namespace voxcast {
namespace {

using Eigen::Vector3f;

constexpr int total_patch_count = 1800;
constexpr int max_draws_per_patch = 10;
constexpr float min_height_m = 0.1F;
// A patch is at least this wide on the surface, and at least 5 by 5 pixels.
constexpr float patch_radius_m = 0.012F;
constexpr int min_pixel_radius = 2, max_pixel_radius = 5;
constexpr float min_valid_fraction = 0.75F;      // A patch on a silhouette has a biased center.
constexpr float max_sample_distance_factor = 3;  // Of the patch's radius.
constexpr float min_view_cosine = 0.45F;
constexpr float min_normal_cosine = 0.6F;
constexpr float max_match_distance_m = 0.1F;

// An image with random access to its pixels.
class IndexedImage {
 public:
  explicit IndexedImage(const RigImage& image) : image_(image), camera_(image.calibration) {
    const Eigen::Matrix<float, 3, 4, Eigen::RowMajor> matrix(camera_.camera_to_stage.data());
    rotation_ = matrix.leftCols<3>();
    inverse_rotation_ = rotation_.inverse();
    position_ = matrix.col(3);
    int sample_index = 0;
    for (const PixelRun run : image.runs) {
      runs_.push_back({run, sample_index});
      sample_index += run.pixel_count;
    }
    sorted_runs_ = runs_;
    std::ranges::sort(sorted_runs_, {}, &IndexedRun::get_end_pixel);
  }

  std::optional<SurfacePatch> draw_patch(Random& random) const {
    for (int count = 0; count < max_draws_per_patch && !image_.depths.empty(); ++count) {
      const auto index = static_cast<int>(random.draw_index(image_.depths.size()));
      const IndexedRun& run =
          std::ranges::upper_bound(runs_, index, {}, &IndexedRun::first_index)[-1];
      const int column = run.first_column + index - run.first_index;
      const Vector3f point = get_point(index, column, run.row);
      if (point.y() >= min_height_m) return fit_patch(column, run.row, point);
    }
    return std::nullopt;
  }

  // Returns nothing if this camera could not see patch. The inner value is absent for free space.
  std::optional<std::optional<SurfacePatch>> observe_patch(const SurfacePatch& patch,
                                                           bool is_cropped) const {
    if (!(patch.normal.dot((position_ - patch.center).normalized()) >= min_view_cosine))
      return std::nullopt;
    const Vector3f local = to_camera(patch.center);
    const float column = std::round(camera_.center_x + camera_.focal_x * local.x() / local.z());
    const float row = std::round(camera_.center_y + camera_.focal_y * local.y() / local.z());
    if (!(local.z() > 0 && column >= 0 && column < camera_.width && row >= 0 &&
          row < camera_.height))
      return std::nullopt;
    std::optional<Vector3f> point;
    visit_window(column, row, 1, [&](int, int, const Vector3f& sample) {
      if (!point || (sample - patch.center).norm() < (*point - patch.center).norm()) point = sample;
    });
    if (!point && is_cropped) return std::nullopt;
    if (!point || to_camera(*point).z() > local.z() + max_match_distance_m)
      return std::optional<SurfacePatch>();
    if ((*point - patch.center).norm() > max_match_distance_m) return std::nullopt;
    std::optional<SurfacePatch> other = fit_patch(column, row, *point);
    if (!other || other->normal.dot(patch.normal) < min_normal_cosine) return std::nullopt;
    return other;
  }

 private:
  struct IndexedRun : PixelRun {
    int first_index;
    std::pair<int, int> get_end_pixel() const { return {row, first_column + pixel_count}; }
  };

  Vector3f to_camera(const Vector3f& point) const {
    return inverse_rotation_ * (point - position_);
  }

  Vector3f get_point(int index, int column, int row) const {
    const Vector3f ray((column - camera_.center_x) / camera_.focal_x,
                       (row - camera_.center_y) / camera_.focal_y, 1);
    return position_ + rotation_ * (ray * (image_.depths[index] * camera_.depth_unit_m));
  }

  // Calls visit(sample_index, squared_pixel_distance, position).
  void visit_window(int center_column, int center_row, int radius, auto visit) const {
    for (int row = center_row - radius; row <= center_row + radius; ++row) {
      auto run = std::ranges::upper_bound(sorted_runs_, std::pair(row, center_column - radius), {},
                                          &IndexedRun::get_end_pixel);
      for (; run != sorted_runs_.end() && run->row == row &&
             run->first_column <= center_column + radius;
           ++run) {
        const int end_column = std::min(run->get_end_pixel().second, center_column + radius + 1);
        for (int column = std::max<int>(run->first_column, center_column - radius);
             column < end_column; ++column) {
          const int index = run->first_index + column - run->first_column;
          const int column_offset = column - center_column, row_offset = row - center_row;
          visit(index, column_offset * column_offset + row_offset * row_offset,
                get_point(index, column, row));
        }
      }
    }
  }

  std::optional<SurfacePatch> fit_patch(int column, int row, const Vector3f& point) const {
    const float pixel_size_m = to_camera(point).z() / camera_.focal_x;
    if (!(pixel_size_m > 0)) return std::nullopt;
    const int radius = std::clamp<float>(std::round(patch_radius_m / pixel_size_m),
                                         min_pixel_radius, max_pixel_radius);
    const float max_distance_m = max_sample_distance_factor * radius * pixel_size_m;
    Vector3f sum = Vector3f::Zero(), color_sum = Vector3f::Zero();
    Eigen::Matrix3f product_sum = Eigen::Matrix3f::Zero();
    Vector3f radial_sum = Vector3f::Zero();
    float count = 0, second_moment = 0, fourth_moment = 0;
    visit_window(column, row, radius, [&](int index, float squared_radius, const Vector3f& sample) {
      const Vector3f offset = sample - point;
      if (!(offset.squaredNorm() <= max_distance_m * max_distance_m)) return;
      const Color color = image_.colors[index];
      sum += offset;
      product_sum += offset * offset.transpose();
      color_sum += Vector3f(color.red, color.green, color.blue);
      radial_sum += squared_radius * offset;
      second_moment += squared_radius;
      fourth_moment += squared_radius * squared_radius;
      ++count;
    });
    if (count < min_valid_fraction * (2 * radius + 1) * (2 * radius + 1)) return std::nullopt;

    Eigen::SelfAdjointEigenSolver<Eigen::Matrix3f> solver;
    solver.computeDirect(product_sum - sum * sum.transpose() / count);
    SurfacePatch patch{point + sum / count, solver.eigenvectors().col(0), color_sum / count};
    const float view_cosine = patch.normal.dot((position_ - patch.center).normalized());
    if (!(std::abs(view_cosine) >= min_view_cosine)) return std::nullopt;
    if (view_cosine < 0) patch.normal = -patch.normal;
    // The mean lies below a convex surface, and more so in an oblique view. A regression of the
    // height on the squared radius gives the height at the center pixel instead.
    const float mean_squared_radius = second_moment / count;
    const float slope = patch.normal.dot(radial_sum - mean_squared_radius * sum) /
                        (fourth_moment - mean_squared_radius * second_moment);
    patch.center -= slope * mean_squared_radius * patch.normal;
    set_jacobian(patch);
    return patch;
  }

  void set_jacobian(SurfacePatch& patch) const {
    const Vector3f local = to_camera(patch.center), offset = patch.center - position_;
    for (int axis = 0; axis < 3; ++axis) {
      patch.jacobian.col(axis) = Vector3f::Unit(axis);
      patch.jacobian.col(3 + axis) = Vector3f::Unit(axis).cross(offset);
    }
    int index = pose_parameter_count;
    for (const float term :
         get_depth_terms(local.x() / local.z(), local.y() / local.z(), local.z())) {
      patch.jacobian.col(index++) = offset * (term / local.z());
    }
  }

  const RigImage& image_;
  CameraCalibration camera_;
  Eigen::Matrix3f rotation_, inverse_rotation_;
  Vector3f position_;
  std::vector<IndexedRun> runs_, sorted_runs_;
};

}  // namespace

std::vector<SurfaceMatch> find_surface_matches(std::span<const RigImage* const> images,
                                               bool are_cropped, Random& random) {
  std::vector<IndexedImage> indexed_images;
  for (const RigImage* image : images) indexed_images.emplace_back(*image);
  const auto image_count = static_cast<int>(images.size());
  std::vector<SurfaceMatch> matches;
  for (int patch_index = 0; patch_index < total_patch_count && image_count > 1; ++patch_index) {
    const int first = patch_index % image_count;
    const std::optional<SurfacePatch> patch = indexed_images[first].draw_patch(random);
    for (int second = 0; patch && second < image_count; ++second) {
      const auto observation = second == first
                                   ? std::nullopt
                                   : indexed_images[second].observe_patch(*patch, are_cropped);
      if (!observation) continue;
      matches.push_back({{first, second}});
      if (*observation) matches.back().patches = {*patch, **observation};
    }
  }
  return matches;
}

}  // namespace voxcast
