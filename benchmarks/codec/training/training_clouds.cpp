#include "training_clouds.h"

#include <algorithm>
#include <cmath>

#include "../scene_frames.h"
#include "codec/voxelize.h"
#include "core/random.h"
#include "implicit_surfaces.h"

namespace voxcast::codec {
namespace {

Positions voxelize(const PointCloud& points, double voxel_size) {
  return get_positions(voxelize_points(points, {{-8, -8, -8}, voxel_size}).voxels);
}

// Displaces points by a few millimeters, like the folds of real clothes.
void add_wrinkles(PointCloud& points, float amplitude) {
  for (Point& point : points) {
    const float x = point.x, y = point.y, z = point.z;
    point.x += amplitude * std::sin(110 * z + 40 * y + 3 * std::sin(17 * y));
    point.y += amplitude * std::sin(70 * x + 50 * z);
    point.z += amplitude * std::sin(120 * x - 30 * y + 3 * std::sin(23 * y));
  }
}

// Returns the depth at which the ray (x, y, 1) meets a room with a floor, a wall and ellipsoids.
auto make_room(Random& random) {
  struct Ellipsoid {
    std::array<double, 3> center, radii;
  };
  const double wall_depth = random.draw_uniform(0.8, 4), pitch = random.draw_uniform(-0.5, 1.5);
  const double wall_slope = random.draw_uniform(-0.5, 0.5), roll = random.draw_uniform(-0.1, 0.1);
  std::vector<Ellipsoid> ellipsoids(14);
  for (auto& [center, radii] : ellipsoids) {
    const double depth = wall_depth * random.draw_uniform(0.4, 0.9);
    center = {depth * random.draw_uniform(-0.6, 0.6), depth * random.draw_uniform(-0.3, 0.3),
              depth};
    for (double& radius : radii) radius = wall_depth * random.draw_uniform(0.015, 0.13);
  }
  return [=](double x, double y) {
    double depth =
        wall_depth / std::max({1 + wall_slope * x - pitch * y, 0.5 + 3 * (roll * x - y), 0.3});
    for (const auto& [center, radii] : ellipsoids) {
      const double ray[] = {x, y, 1};
      double a = 0, b = 0, c = -1;
      for (int axis = 0; axis < 3; ++axis) {
        const double scale = 1 / (radii[axis] * radii[axis]);
        a += scale * ray[axis] * ray[axis];
        b += scale * ray[axis] * center[axis];
        c += scale * center[axis] * center[axis];
      }
      if (b * b > a * c) depth = std::min(depth, (b - std::sqrt(b * b - a * c)) / a);
    }
    return depth;
  };
}

// Returns an image of unit variance, box-filtered over window_size pixels in both directions.
std::vector<double> draw_blurred_noise(int pixel_count, int width, int window_size,
                                       Random& random) {
  std::vector<double> noise(pixel_count + window_size * (width + 1));
  for (double& value : noise) value = random.draw_normal(0, 1.0 / window_size);
  for (const int stride : {1, width}) {
    for (int index = 0; index + window_size * stride < std::ssize(noise); ++index) {
      for (int offset = 1; offset < window_size; ++offset)
        noise[index] += noise[index + offset * stride];
    }
  }
  return noise;
}

// One structured-light camera in its own coordinates: quantized disparity breaks surfaces into
// slabs across z, and noise that is correlated between pixels makes their edges ragged.
PointCloud capture_depth_camera(std::uint64_t seed) {
  constexpr int width = 640, height = 480;
  constexpr double focal_length = 540, disparity_at_one_meter = 350;
  Random random(seed);
  const auto cast_ray = make_room(random);
  const double noise_sigma = random.draw_uniform(0.1, 0.5);
  const std::vector<double> noise = draw_blurred_noise(width * height, width, 2 + seed % 7, random);
  PointCloud points;
  for (int row = 0; row < height; ++row) {
    for (int column = 0; column < width; ++column) {
      const double x = (seed % 2 ? 1 : -1) * (column - width / 2.0) / focal_length;
      const double y = (row - height / 2.0) / focal_length;
      const double depth =
          disparity_at_one_meter / std::round(disparity_at_one_meter / cast_ray(x, y) +
                                              noise_sigma * noise[row * width + column]);
      points.push_back({static_cast<float>(x * depth), static_cast<float>(y * depth),
                        static_cast<float>(-depth)});
    }
  }
  return points;
}

SceneDescription make_scene(std::uint64_t seed) {
  constexpr Motion motions[] = {Motion::Static, Motion::Sway, Motion::Walk, Motion::Dance,
                                Motion::SpinWithCloth};
  return {.seed = seed, .segments = {{.motion = motions[seed % std::size(motions)]}}};
}

Positions capture_performer(std::uint64_t seed, int sample_count, double depth_noise_mm,
                            double voxel_size) {
  SceneDescription scene = make_scene(seed);
  scene.points_per_frame = sample_count;
  scene.sensor = {.depth_noise_mm = depth_noise_mm};
  PointCloud points = capture_samples(scene, 0);
  add_wrinkles(points, 0.001F * (seed % 4));
  return voxelize(points, voxel_size);
}

Positions generate_cloud(SurfaceKind kind, std::uint64_t seed) {
  Random random = Random(seed).derive_stream("cloud");
  switch (kind) {
    case SurfaceKind::Solid:
      if (seed % 12 == 0)
        return capture_performer(seed, 3'000'000, 0, random.draw_uniform(0.0028, 0.005));
      return voxelize_random_figure(
          seed, random.draw_uniform(0.7, 1.6),
          seed % 4 == 1 ? Voxelization::Conservative : Voxelization::Sampled);
    case SurfaceKind::Thin:
      if (seed % 12 == 0) return capture_performer(seed, 3'000'000, 0, 0.002);
      return voxelize_random_figure(seed, random.draw_uniform(1, 2.2), Voxelization::Thin);
    case SurfaceKind::Fused: {
      SceneDescription scene = make_scene(seed);
      scene.segments[0].performer_count = seed % 3 == 0 ? 3 : 1;
      scene.segments[0].particle_fraction = seed % 8 == 0 ? 0.03 : 0;
      scene.sensor.depth_noise_mm = random.draw_uniform(0, 4);
      if (seed % 7 == 0) scene.rig_count = 4, scene.points_per_frame = 100'000;
      return get_positions(generate_fused_frames(scene, 1)[0]);
    }
    case SurfaceKind::Noisy: {
      const int sample_count = static_cast<int>(random.draw_uniform(150'000, 900'000));
      return seed % 4 == 0
                 ? capture_performer(seed, sample_count, 0, random.draw_uniform(0.0005, 0.002))
                 : capture_performer(seed, sample_count, random.draw_uniform(0.3, 2.8), 0.004);
    }
    case SurfaceKind::DepthNear:
      return voxelize(capture_depth_camera(seed), random.draw_uniform(0.002, 0.005));
    case SurfaceKind::DepthFar:
      break;
  }
  return voxelize(capture_depth_camera(seed), random.draw_uniform(0.005, 0.011));
}

}  // namespace

std::vector<Positions> generate_training_clouds(SurfaceKind kind) {
  // The seeds differ from those of the benchmarks.
  const std::uint64_t first_seed = 9000 + 1000 * static_cast<int>(kind);
  std::vector<Positions> clouds(kind == SurfaceKind::Fused || kind == SurfaceKind::Noisy ? 24 : 72);
  for (std::size_t index = 0; index < clouds.size(); ++index)
    clouds[index] = generate_cloud(kind, first_seed + index);
  return clouds;
}

}  // namespace voxcast::codec
