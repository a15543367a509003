#include "formats/point_renderer.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numbers>

#include "formats/splat_rasterizer.h"

namespace voxcast {
namespace {

constexpr float infinity = std::numeric_limits<float>::infinity();
constexpr float picture_fill_fraction = 0.92F;

// Returns the points in view coordinates: x right, y up, z toward the viewer.
PointCloud rotate_to_view(std::span<const Point> points, const PointRenderOptions& options) {
  constexpr float radians_per_degree = std::numbers::pi_v<float> / 180;
  const float azimuth = options.azimuth_degrees * radians_per_degree;
  const float elevation = options.elevation_degrees * radians_per_degree;
  const float azimuth_cosine = std::cos(azimuth), azimuth_sine = std::sin(azimuth);
  const float elevation_cosine = std::cos(elevation), elevation_sine = std::sin(elevation);
  PointCloud rotated;
  rotated.reserve(points.size());
  for (const Point& point : points) {
    if (!std::isfinite(point.x + point.y + point.z)) continue;
    const float forward = point.x * azimuth_sine + point.z * azimuth_cosine;
    rotated.push_back({point.x * azimuth_cosine - point.z * azimuth_sine,
                       point.y * elevation_cosine - forward * elevation_sine,
                       point.y * elevation_sine + forward * elevation_cosine, point.color,
                       point.size_log2});
  }
  return rotated;
}

}  // namespace

ColorRaster render_points(std::span<const Point> points, const PointRenderOptions& options) {
  const std::size_t pixel_count = static_cast<std::size_t>(options.width) * options.height;
  ColorRaster raster{options.width, options.height, {pixel_count, options.background}};
  const PointCloud rotated = rotate_to_view(points, options);
  const auto get_edge = [&](const Point& point) {
    return std::ldexp(options.voxel_size, point.size_log2);
  };
  float left = infinity, right = -infinity, bottom = infinity, top = -infinity;
  for (const Point& point : rotated) {
    const float radius = SplatRasterizer::opaque_radius * get_edge(point);
    left = std::min(left, point.x - radius);
    right = std::max(right, point.x + radius);
    bottom = std::min(bottom, point.y - radius);
    top = std::max(top, point.y + radius);
  }
  const float scale = picture_fill_fraction *
                      std::min(options.width / (right - left), options.height / (top - bottom));

  std::vector<Splat> splats;
  splats.reserve(rotated.size());
  for (const Point& point : rotated) {
    splats.push_back({.column = options.width / 2.0F + (point.x - (left + right) / 2) * scale,
                      .row = options.height / 2.0F - (point.y - (bottom + top) / 2) * scale,
                      .edge_px = get_edge(point) * scale,
                      .depth = -point.z,
                      .edge_depth = get_edge(point),
                      .color = point.color});
  }
  SplatRasterizer().draw_splats(splats, raster);
  return raster;
}

}  // namespace voxcast
