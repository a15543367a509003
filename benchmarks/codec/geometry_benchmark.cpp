// Measures the occupancy coder and the upsampler alone; see docs/performance/codec.md.

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "codec/geometry/geometry_coder.h"
#include "codec/geometry/upsampler.h"
#include "measurement.h"
#include "octree_levels.h"

namespace voxcast::codec {
namespace {

constexpr int max_missing_level_count = 4;

double measure_median_milliseconds(const auto& work) {
  FrameTimes times;
  for (int count = 0; count < 15; ++count) times.add_time(0, measure_milliseconds(work));
  return times.get_typical_milliseconds();
}

// levels[0] holds the voxels.
void report_coder(const std::vector<OctreeLevel>& levels) {
  GeometryCoder coder;
  double bit_count = 0, encode_ms = 0, decode_ms = 0;
  for (int index = 1; index < std::ssize(levels); ++index) {
    const OctreeLevel& level = levels[index];
    Bytes stream, decoded(level.occupancy.size());
    encode_ms += measure_median_milliseconds([&] {
      stream.clear();
      coder.encode_occupancy({index, level.positions}, level.occupancy.data(), stream);
    });
    bool is_complete = false;
    decode_ms += measure_median_milliseconds([&] {
      is_complete = coder.decode_occupancy({index, level.positions}, stream, decoded.data());
    });
    if (!is_complete || decoded != level.occupancy)
      throw std::runtime_error(fmt::format("level {} did not decode exactly", index));
    bit_count += 8.0 * stream.size();
  }
  fmt::print("  lossless: {:.3f} bits per point, encode {:.2f} ms, decode {:.2f} ms\n",
             bit_count / levels[0].positions.size(), encode_ms, decode_ms);
}

void report_upsampler(const std::vector<OctreeLevel>& levels, const std::vector<Voxel>& voxels) {
  Upsampler upsampler;
  const int model_index =
      upsampler.choose_model({1, levels[1].positions}, levels[1].occupancy.data());
  for (int missing_count = 1; missing_count <= max_missing_level_count; ++missing_count) {
    OctreeLevel level = levels[missing_count];
    double time_ms = 0;
    for (int index = missing_count; index > 0; --index) {
      level.occupancy.resize(level.positions.size());
      time_ms += measure_median_milliseconds([&] {
        upsampler.predict_occupancy({index, level.positions}, model_index, level.occupancy.data());
      });
      level.positions = list_children(level);
    }
    PointCloud points;
    for (const Position position : level.positions) {
      points.push_back({1.0F * get_coordinate(position, 0), 1.0F * get_coordinate(position, 1),
                        1.0F * get_coordinate(position, 2)});
    }
    fmt::print("  {} levels predicted by model {}: RMS error {:.3f} voxels, {} points, {:.2f} ms\n",
               missing_count, model_index, std::sqrt(measure_distortion(voxels, points).geometry),
               points.size(), time_ms);
  }
}

}  // namespace
}  // namespace voxcast::codec

int main(int argument_count, char** arguments) try {
  using namespace voxcast::codec;
  std::vector<std::filesystem::path> inputs;
  int simd_bits = 512;
  CLI::App app("Measures the occupancy coder and the upsampler on whole octree levels");
  app.add_option("PLY", inputs, "Voxelized point clouds")->required();
  app.add_option("--simd-bits", simd_bits, "The widest vectors to use");
  CLI11_PARSE(app, argument_count, arguments);
  voxcast::limit_simd_width(simd_bits);
  for (const auto& voxels : voxcast::read_voxel_frames(inputs)) {
    std::vector<OctreeLevel> levels{{get_positions(voxels)}};
    while (levels.size() <= max_missing_level_count || levels.back().positions.size() > 1)
      levels.push_back(build_parent_level(levels.back().positions));
    fmt::print("{} points\n", voxels.size());
    report_coder(levels);
    report_upsampler(levels, voxels);
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "geometry_benchmark: {}\n", error.what());
  return 1;
}
