#include "render/floor_painter.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace voxcast {
namespace {

using Eigen::Array3f;
using Eigen::Vector3f;

constexpr int shadow_cell_count = 256;  // Along each axis.
constexpr float shadow_cell_size_m = 0.05F;
constexpr std::size_t max_shadow_point_count = 50'000;
constexpr float shadow_height_m = 0.35F;  // A surface above this casts ever less.
constexpr float half_shadow_density = 0.9F, max_shadow = 0.8F;
constexpr float light_radius_m = 3.2F;
// The floor's color is computed for every few pixels of two rows, and interpolated.
constexpr int span_width = 8;

// Holds, for each cell of the floor, the surface area above the cell divided by the cell's area.
class ShadowMap {
 public:
  ShadowMap(std::span<const Point> points, float point_edge_m) {
    const std::size_t stride = points.size() / max_shadow_point_count + 1;
    for (std::size_t index = 0; index < points.size(); index += stride) {
      const Point& point = points[index];
      const float column = get_coordinate(point.x) + 0.5F, row = get_coordinate(point.z) + 0.5F;
      if (!is_inside(column, row)) continue;
      const float edge = std::ldexp(point_edge_m / shadow_cell_size_m, point.size_log2),
                  height = point.y / shadow_height_m;
      densities_(static_cast<int>(column), static_cast<int>(row)) +=
          static_cast<float>(stride) * edge * edge / (1 + height * height);
    }
    constexpr int inner_count = shadow_cell_count - 2;
    for (int pass = 0; pass < 3; ++pass) {
      densities_.middleRows(1, inner_count) =
          ((densities_.topRows(inner_count) + densities_.middleRows(1, inner_count) +
            densities_.bottomRows(inner_count)) /
           3)
              .eval();
      densities_.middleCols(1, inner_count) =
          ((densities_.leftCols(inner_count) + densities_.middleCols(1, inner_count) +
            densities_.rightCols(inner_count)) /
           3)
              .eval();
    }
  }

  // Returns the fraction of the light that reaches the floor there.
  float sample_light(float x_m, float z_m) const {
    const float x = get_coordinate(x_m), z = get_coordinate(z_m);
    if (!is_inside(x, z)) return 1;
    const int column = static_cast<int>(x), row = static_cast<int>(z);
    const auto sample_row = [&](int index) {
      return densities_(column, index) +
             (x - static_cast<float>(column)) *
                 (densities_(column + 1, index) - densities_(column, index));
    };
    const float density =
        sample_row(row) + (z - static_cast<float>(row)) * (sample_row(row + 1) - sample_row(row));
    return 1 - max_shadow * density / (density + half_shadow_density);
  }

 private:
  static float get_coordinate(float position_m) {
    return position_m / shadow_cell_size_m + shadow_cell_count / 2.0F;
  }
  static bool is_inside(float column, float row) {
    return column >= 1 && column < shadow_cell_count - 1 && row >= 1 && row < shadow_cell_count - 1;
  }

  Eigen::ArrayXXf densities_ = Eigen::ArrayXXf::Zero(shadow_cell_count, shadow_cell_count);
};

Array3f compute_color(const ShadowMap& shadows, const Vector3f& origin, const Vector3f& direction) {
  const float elevation = direction.y() / direction.norm();
  Array3f color = Array3f(10, 8, 20) + Array3f(24, 16, 48) / (1 + 30 * elevation * elevation);
  const float distance = -origin.y() / direction.y();
  if (!(origin.y() > 0 && distance > 0 && distance < 1e4F)) return color;
  const Vector3f position = origin + distance * direction;
  const float falloff = 1 / (1 + position.squaredNorm() / (light_radius_m * light_radius_m));
  return (color + Array3f(62, 54, 66) * falloff * falloff) *
         shadows.sample_light(position.x(), position.z());
}

}  // namespace

void paint_floor(std::span<const Point> points, float point_edge_m, const PinholeView& view,
                 ColorRaster& raster, const Executor& executor) {
  const ShadowMap shadows(points, point_edge_m);
  executor.process_items(raster.height / 2, [&](int, int pair_index) {
    const auto get_color = [&](int column) {
      const Vector3f ray(static_cast<float>(column) + 0.5F - view.center_px.x(),
                         static_cast<float>(2 * pair_index + 1) - view.center_px.y(),
                         view.focal_length_px);
      return compute_color(shadows, view.position_m, view.stage_to_camera.transpose() * ray);
    };
    Color* const row = &raster.pixels[std::size_t{2} * pair_index * raster.width];
    Array3f end_color = get_color(0);
    for (int first_column = 0; first_column < raster.width; first_column += span_width) {
      Array3f color = end_color + 0.5F;
      end_color = get_color(first_column + span_width);
      const Array3f step = (end_color + 0.5F - color) / span_width;
      for (int column = first_column; column < std::min(first_column + span_width, raster.width);
           ++column, color += step)
        row[column] = {static_cast<std::uint8_t>(color[0]), static_cast<std::uint8_t>(color[1]),
                       static_cast<std::uint8_t>(color[2])};
    }
    std::copy_n(row, raster.width, row + raster.width);
  });
}

}  // namespace voxcast
