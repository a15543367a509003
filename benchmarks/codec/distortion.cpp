#include <cmath>

#include "harness/scenario/quality/point_index.h"
#include "measurement.h"

namespace voxcast {
namespace {

double get_luma(const Point& point) {
  return 0.2126 * point.color.red + 0.7152 * point.color.green + 0.0722 * point.color.blue;
}

void add_squared_errors(const Point& first, const Point& second, double weight, Distortion& sums) {
  const double red = first.color.red - second.color.red,
               blue = first.color.blue - second.color.blue;
  const double luma = get_luma(first) - get_luma(second);
  const double cb = (blue - luma) / 1.8556, cr = (red - luma) / 1.5748;
  const double x = first.x - second.x, y = first.y - second.y, z = first.z - second.z;
  sums.geometry += weight * (x * x + y * y + z * z);
  sums.luma += weight * luma * luma;
  sums.chroma += weight * (cb * cb + cr * cr) / 2;
}

Distortion measure_direction(const PointCloud& queries, const PointCloud& targets) {
  const PointIndex index(targets);
  Distortion distortion;
  for (const Point& query : queries) {
    add_squared_errors(query, targets[index.find_nearest(query).index], 1.0 / queries.size(),
                       distortion);
  }
  return distortion;
}

PointCloud sort_points(PointCloud points) {
  std::ranges::sort(points, {}, [](const Point& point) {
    return (point.x * 65536.0 + point.y) * 65536.0 + point.z;
  });
  return points;
}

}  // namespace

PointCloud to_points(const std::vector<Voxel>& voxels) {
  PointCloud points;
  for (const Voxel& voxel : voxels) {
    points.push_back({1.0F * voxel.x, 1.0F * voxel.y, 1.0F * voxel.z, voxel.color});
  }
  return points;
}

Distortion measure_distortion(const PointCloud& original, const PointCloud& decoded) {
  const PointCloud expected = sort_points(original);
  const PointCloud actual = sort_points(decoded);
  if (actual.size() == expected.size()) {
    // With exact geometry, sorting pairs the points without a search.
    Distortion distortion;
    for (std::size_t index = 0; index < actual.size(); ++index) {
      add_squared_errors(actual[index], expected[index], 1.0 / actual.size(), distortion);
    }
    if (distortion.geometry == 0) return distortion;
  }
  const Distortion forward = measure_direction(expected, actual),
                   backward = measure_direction(actual, expected);
  return {std::max(forward.geometry, backward.geometry), std::max(forward.luma, backward.luma),
          std::max(forward.chroma, backward.chroma)};
}

double measure_flicker(std::span<const PointCloud, 2> originals,
                       std::span<const PointCloud, 2> decoded) {
  const PointIndex original_index(originals[0]), first_index(decoded[0]), second_index(decoded[1]);
  double sum = 0, count = 0;
  for (const Point& point : originals[1]) {
    const NearestPoint previous = original_index.find_nearest(point);
    const double original_change = get_luma(point) - get_luma(originals[0][previous.index]);
    if (previous.squared_distance > 0 || std::abs(original_change) > 2) continue;
    const double decoded_change = get_luma(decoded[1][second_index.find_nearest(point).index]) -
                                  get_luma(decoded[0][first_index.find_nearest(point).index]);
    sum += std::pow(decoded_change - original_change, 2);
    ++count;
  }
  return sum / std::max(count, 1.0);
}

double to_psnr_db(double mean_squared_error) {
  return 10 * std::log10(255.0 * 255 / std::max(mean_squared_error, 1e-5));
}

void add_distortion(const Distortion& distortion, double weight, Metrics& metrics) {
  metrics["geometry_rms_voxels"] += weight * std::sqrt(distortion.geometry);
  metrics["luma_psnr_db"] += weight * to_psnr_db(distortion.luma);
  metrics["chroma_psnr_db"] += weight * to_psnr_db(distortion.chroma);
}

}  // namespace voxcast
