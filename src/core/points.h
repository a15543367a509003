#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace voxcast {

struct Color {
  std::uint8_t red, green, blue;
  bool operator==(const Color&) const = default;
};

// A point in stage coordinates (meters, right-handed, y up, origin at the center of the floor) or
// in a file's own units. An array of points is a vertex buffer with a 16-byte stride.
struct Point {
  float x, y, z;
  Color color;
  std::uint8_t size_log2;  // The point stands for a cube of 2^size_log2 leaf voxels per edge.
  bool operator==(const Point&) const = default;
};
static_assert(sizeof(Point) == 16);

using PointCloud = std::vector<Point>;

struct Voxel {
  std::uint16_t x, y, z;
  Color color;
  bool is_particle = false;  // A hint for the encoder: the voxel is probably not part of a surface.
  bool operator==(const Voxel&) const = default;
};

// The center of voxel (x, y, z) is origin + voxel_size * (x, y, z).
struct VoxelGrid {
  std::array<double, 3> origin{};
  double voxel_size = 0.004;
  bool operator==(const VoxelGrid&) const = default;
};

}  // namespace voxcast
