#include "formats/point_renderer.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numbers>

namespace voxcast {
namespace {

constexpr float infinity = std::numeric_limits<float>::infinity();
// In edges of a point's cube. Opaque discs also cover a missing neighbor.
constexpr float opaque_radius = 1.02F;
constexpr float blend_radius = 1.35F;
// Points this far behind the nearest one still belong to the same surface.
constexpr float surface_thickness = 2;
// A pixel with less weight is on the outline, and shows part of the background.
constexpr float opaque_weight = 0.3F;
// Smaller points are enlarged, which filters the picture.
constexpr float min_edge_pixels = 0.85F;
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

// A point in pixel coordinates; z grows toward the viewer.
struct Splat {
  float column, row, z, edge;
  Color color;
};

// Calls visit(pixel_index, squared_fraction) for each pixel within radius edges of splat, where
// squared_fraction is the squared ratio of its distance to the radius.
void visit_pixels(const Splat& splat, float radius, const ColorRaster& raster, const auto& visit) {
  radius *= splat.edge;
  const auto get_index = [](float position, int pixel_count) {
    return position > 0 ? static_cast<int>(std::min<float>(position, pixel_count)) : 0;
  };
  const int first_column = get_index(splat.column - radius + 0.5F, raster.width);
  const int end_column = get_index(splat.column + radius + 0.5F, raster.width);
  const int end_row = get_index(splat.row + radius + 0.5F, raster.height);
  for (int row = get_index(splat.row - radius + 0.5F, raster.height); row < end_row; ++row) {
    for (int column = first_column; column < end_column; ++column) {
      const float x = (column + 0.5F - splat.column) / radius,
                  y = (row + 0.5F - splat.row) / radius;
      if (x * x + y * y < 1)
        visit(static_cast<std::size_t>(row) * raster.width + column, x * x + y * y);
    }
  }
}

struct PixelSum {
  void add_color(Color color, float color_weight) {
    red += color_weight * color.red;
    green += color_weight * color.green;
    blue += color_weight * color.blue;
    weight += color_weight;
  }

  Color get_mean_color() const {
    const auto divide = [&](float sum) {
      return static_cast<std::uint8_t>(std::lround(sum / weight));
    };
    return {divide(red), divide(green), divide(blue)};
  }

  float min_visible_z = -infinity;
  float red = 0, green = 0, blue = 0, weight = 0;
};

// The first pass finds the nearest surface, and the second averages its points.
void draw_splats(std::span<const Splat> splats, ColorRaster& raster) {
  std::vector<PixelSum> sums(raster.pixels.size());
  for (const Splat& splat : splats) {
    visit_pixels(splat, opaque_radius, raster, [&](std::size_t index, float) {
      sums[index].min_visible_z =
          std::max(sums[index].min_visible_z, splat.z - surface_thickness * splat.edge);
    });
  }
  for (const Splat& splat : splats) {
    visit_pixels(splat, blend_radius, raster, [&](std::size_t index, float squared_fraction) {
      const float falloff = 1 - squared_fraction;
      if (splat.z >= sums[index].min_visible_z)
        sums[index].add_color(splat.color, falloff * falloff * falloff);
    });
  }
  for (std::size_t index = 0; index < sums.size(); ++index) {
    sums[index].add_color(raster.pixels[index], std::max(opaque_weight - sums[index].weight, 0.0F));
    raster.pixels[index] = sums[index].get_mean_color();
  }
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
    const float radius = opaque_radius * get_edge(point);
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
                      .z = point.z * scale,
                      .edge = std::max(get_edge(point) * scale, min_edge_pixels),
                      .color = point.color});
  }
  draw_splats(splats, raster);
  return raster;
}

}  // namespace voxcast
