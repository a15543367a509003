#include "render/stage_renderer.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "render/floor_painter.h"

namespace voxcast {
namespace {

using Eigen::Vector3f;

constexpr float near_distance_m = 0.05F;
// Limits a splat's size, which bounds the drawing time when the camera is very near a surface.
constexpr float max_edge_px = 64;

constexpr std::size_t spacing_sample_count = 256, spacing_neighbor_count = 8;
constexpr float max_spacing = 8;

Vector3f get_position(const Point& point) { return {point.x, point.y, point.z}; }

// Returns the smallest edge that closes the surface. A scene may have fewer points than voxels. In
// the octree's order, a point's nearest neighbor is usually among the adjacent ones.
float estimate_min_edge_m(const StageCloud& cloud) {
  const PointCloud& points = cloud.points;
  std::vector<std::pair<int, float>> samples;  // The size_log2 and the distance.
  for (std::size_t index = 0; index < points.size();
       index += points.size() / spacing_sample_count + 1) {
    float distance_m = max_spacing * std::ldexp(cloud.voxel_size_m, points[index].size_log2);
    for (std::size_t other = index - std::min(index, spacing_neighbor_count);
         other < std::min(points.size(), index + spacing_neighbor_count + 1); ++other) {
      if (other != index)
        distance_m = std::min(distance_m,
                              (get_position(points[other]) - get_position(points[index])).norm());
    }
    samples.emplace_back(points[index].size_log2, distance_m);
  }
  if (samples.empty()) return cloud.voxel_size_m;
  // Takes the voxel size at the 10th percentile of the samples, and the interquartile mean of its
  // spacings. A median would jump between frames.
  std::ranges::sort(samples);
  const auto finest = std::ranges::equal_range(samples, samples[samples.size() / 10].first, {},
                                               &std::pair<int, float>::first);
  const auto outlier_count = std::ssize(finest) / 4;
  const float sum_m =
      std::accumulate(finest.begin() + outlier_count, finest.end() - outlier_count, 0.0F,
                      [](float sum, const auto& sample) { return sum + sample.second; });
  return sum_m / static_cast<float>(std::ssize(finest) - 2 * outlier_count);
}

}  // namespace

StageRenderer::StageRenderer(const PictureOptions& options)
    : background_(options.background),
      raster_{options.width, options.height,
              std::vector<Color>(static_cast<std::size_t>(options.width) * options.height)} {}

const ColorRaster& StageRenderer::draw_picture(const StageCloud* cloud, const CameraView& view,
                                               const Executor& executor) {
  static const StageCloud empty_stage;
  if (cloud == nullptr) cloud = &empty_stage;
  const PinholeView camera(view, raster_.width, raster_.height);
  const float min_edge_m = estimate_min_edge_m(*cloud);
  if (background_) {
    std::ranges::fill(raster_.pixels, *background_);
  } else {
    paint_floor(cloud->points, cloud->voxel_size_m, camera, raster_, executor);
  }
  std::array<float, 256> edges_m{};
  for (int size_log2 = 0; size_log2 < std::ssize(edges_m); ++size_log2)
    edges_m[size_log2] = std::max(min_edge_m, std::ldexp(cloud->voxel_size_m, size_log2));
  splats_.resize(cloud->points.size());
  executor.process_ranges(static_cast<std::uint32_t>(splats_.size()), [&](int, std::uint32_t begin,
                                                                          std::uint32_t end) {
    for (std::uint32_t index = begin; index < end; ++index) {
      const Point& point = cloud->points[index];
      const Vector3f position = camera.stage_to_camera * (get_position(point) - camera.position_m);
      const float edge_m = edges_m[point.size_log2];
      const float scale =
          position.z() > near_distance_m ? camera.focal_length_px / position.z() : 0;
      splats_[index] = {camera.center_px.x() + scale * position.x(),
                        camera.center_px.y() + scale * position.y(),
                        std::min(scale * edge_m, max_edge_px),
                        position.z(),
                        edge_m,
                        point.color};
    }
  });
  rasterizer_.draw_splats(splats_, raster_, executor);
  return raster_;
}

}  // namespace voxcast
