// Measures how many cells a decoder could skip as hidden, knowing only the trunk and the head pose.
// Usage: hidden_surface_study PLY VOXEL_SIZE_M DISTANCE_M HEAD_MARGIN_M Z_SIGN OUTPUT_PREFIX

#include <cmath>
#include <fstream>
#include <map>

#include <fmt/core.h>

#include "formats/png.h"
#include "measurement.h"
#include "octree_levels.h"

namespace voxcast::codec {
namespace {

using Vector = std::array<float, 3>;  // In voxels.

// Looks along z, with a field of view of 90 degrees.
struct DepthBuffer {
  DepthBuffer(Vector eye, int z_sign, int size)
      : eye(eye), z_sign(z_sign), size(size), depths(size * size, HUGE_VALF) {}

  // Calls visit(pixel, depth) for the square that a node covers, enlarged by scale.
  void visit_pixels(Position node, int level, float scale, const auto& visit) const {
    const float edge = 1 << level;
    const auto get_offset = [&](int axis) {
      return (get_coordinate(node, axis) + 0.5F) * edge - eye[axis];
    };
    const float depth = z_sign * get_offset(2);
    if (depth < 2 * edge) return;
    const float factor = size / 2 / depth, radius = std::max(scale * edge / 2 * factor, 0.5F);
    const float x = size / 2 + get_offset(0) * factor, y = size / 2 - get_offset(1) * factor;
    const auto to_pixel = [&](float value) { return std::clamp<int>(value + 0.5F, 0, size); };
    for (int row = to_pixel(y - radius), end = to_pixel(y + radius); row < end; ++row) {
      for (int column = to_pixel(x - radius), last = to_pixel(x + radius); column < last; ++column)
        visit(row * size + column, depth);
    }
  }

  Vector eye;
  int z_sign, size;
  std::vector<float> depths;
};

// By cell: 0 outside the view, 1 if it is hidden, and 2 if it may be visible.
void classify_cells(const Positions& trunk, const Positions& cells, int cell_level,
                    DepthBuffer buffer, std::vector<int>& classes) {
  for (const Position node : trunk) {
    buffer.visit_pixels(node, cell_level - 1, 1, [&](int pixel, float depth) {
      buffer.depths[pixel] = std::min(buffer.depths[pixel], depth);
    });
  }
  // The larger square accounts for trunk nodes at a silhouette, which are partly empty.
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    buffer.visit_pixels(cells[cell], cell_level, 1.5F, [&](int pixel, float depth) {
      classes[cell] =
          std::max(classes[cell], depth < buffer.depths[pixel] + (1 << cell_level) ? 2 : 1);
    });
  }
}

}  // namespace
}  // namespace voxcast::codec

int main(int, char** arguments) {
  using namespace voxcast;
  using namespace voxcast::codec;
  const std::vector<Voxel> voxels =
      read_voxel_frames(std::array{std::filesystem::path(arguments[1])})[0];
  const float voxel_size_m = std::stof(arguments[2]);
  const float margin = std::stof(arguments[4]) / voxel_size_m;
  const int z_sign = std::stoi(arguments[5]),
            cell_level = std::lround(std::log2(0.064 / voxel_size_m));
  Positions trunk = get_positions(voxels);
  for (int level = 1; level < cell_level; ++level) trunk = build_parent_level(trunk).positions;
  const Positions cells = build_parent_level(trunk).positions;
  const auto get_quantile = [&](int axis, double fraction) -> float {
    std::vector<int> values;
    for (const Position cell : cells) values.push_back(get_coordinate(cell, axis) << cell_level);
    std::ranges::sort(values);
    return values[fraction * values.size()];
  };
  const Vector eye{
      get_quantile(0, 0.5), get_quantile(1, 0.9),
      get_quantile(2, 0.5 - 0.4 * z_sign) - z_sign * std::stof(arguments[3]) / voxel_size_m};
  std::vector<int> classes;
  FrameTimes times;
  for (int pass = 0; pass < 9; ++pass) {
    classes.assign(cells.size(), 0);
    times.add_time(0, measure_milliseconds([&] {
                     for (int corner = 0; corner < (margin > 0 ? 4 : 1); ++corner) {
                       const float offset = corner % 2 == 0 ? margin : -margin;
                       Vector position = eye;
                       position[corner / 2] += offset;
                       classify_cells(trunk, cells, cell_level, {position, z_sign, 256}, classes);
                     }
                   }));
  }
  std::map<Position, int> class_by_cell;
  for (std::size_t cell = 0; cell < cells.size(); ++cell)
    class_by_cell[cells[cell]] = classes[cell];

  // The head has moved by 5 cm. Hidden cells are drawn with the trunk's nodes.
  constexpr int size = 1400;
  std::array<double, 3> voxel_counts{};
  double covered_count = 0, coarse_count = 0;
  for (const bool is_culled : {false, true}) {
    DepthBuffer buffer({eye[0] + 0.05F / voxel_size_m, eye[1], eye[2]}, z_sign, size);
    ColorRaster picture{size, size, std::vector<Color>(size * size)};
    std::vector<int> pixel_classes(size * size, -1);
    for (const Voxel& voxel : voxels) {
      const Position position = make_position(voxel.x, voxel.y, voxel.z);
      const int cell_class = class_by_cell[get_ancestor(position, cell_level)];
      voxel_counts[cell_class] += is_culled;
      const int level = is_culled && cell_class == 1 ? cell_level - 1 : 0;
      buffer.visit_pixels(get_ancestor(position, level), level, 2.04F, [&](int pixel, float depth) {
        if (depth >= buffer.depths[pixel]) return;
        buffer.depths[pixel] = depth;
        picture.pixels[pixel] = voxel.color;
        pixel_classes[pixel] = cell_class;
      });
    }
    covered_count = pixel_classes.size() - std::ranges::count(pixel_classes, -1);
    coarse_count = std::ranges::count(pixel_classes, 1);
    if (!is_culled)
      fmt::print("{:.2f}% of the pixels show a skipped cell; ", 100 * coarse_count / covered_count);
    const Bytes png = *encode_png(picture);
    std::ofstream(fmt::format("{}{}.png", arguments[6], is_culled ? "_culled" : ""))
        .write(reinterpret_cast<const char*>(png.data()), png.size());
  }
  fmt::print(
      "{} voxels; {:.0f}% of those in view are skipped in {:.1f} ms; {:.2f}% of the pixels are "
      "coarse\n",
      voxels.size(), 100 * voxel_counts[1] / (voxel_counts[1] + voxel_counts[2]),
      times.get_typical_milliseconds(), 100 * coarse_count / covered_count);
}
