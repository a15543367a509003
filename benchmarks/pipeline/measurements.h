#pragma once

#include <ctime>
#include <optional>
#include <vector>

#include "scene/scene_generator.h"

namespace voxcast {

inline constexpr double benchmark_frame_rate_hz = 30;

template <typename Action>
double measure_cpu_ms(Action action) {
  const std::clock_t start = std::clock();
  action();
  return 1000.0 * (std::clock() - start) / CLOCKS_PER_SEC;
}

// Means per frame for one prefix of the layers.
struct PrefixRate {
  double key_bytes = 0, delta_bytes = 0, point_count = 0;
  double scene_error_mm = 0, scene_luma_db = 0;    // Against a dense, noise-free capture.
  double sample_error_mm = 0, sample_luma_db = 0;  // Against the rig samples, as in a load test.
};

struct RateMeasurement {
  std::vector<PrefixRate> prefixes;
  double particle_recall = 1;
};

struct CameraSetup {
  CameraErrors errors;
  int calibration_frame_count = 15;  // Before the measurement, as when an encoder starts.
};

RateMeasurement measure_rate(const SceneGenerator& scene, const CameraSetup& setup,
                             int frame_count);

// Means per frame for one rung, without upsampling. The times are CPU time.
struct DeltaMeasurement {
  double voxel_count = 0, fusion_ms = 0, encode_ms = 0;
  double key_bytes = 0, key_decode_ms = 0;
  double delta_bytes = 0, delta_decode_ms = 0;  // With key forms for the units that have no other.
  double delta_geometry_bytes = 0;
};

// has_all_deltas replaces the live encoder, which omits some delta forms, with that of files.
DeltaMeasurement measure_deltas(const SceneGenerator& scene, int frame_count, int layer_limit,
                                bool has_all_deltas);

// Latencies run from the submission of a frame's images; the other times are CPU time per frame.
struct SpeedMeasurement {
  double render_ms = 0, fusion_ms = 0, pipeline_ms = 0;
  double base_p50_ms = 0, base_p99_ms = 0, last_p50_ms = 0, last_p99_ms = 0;
  double complete_fps = 0;     // Frames with every requested layer.
  double top_point_count = 0;  // Their mean number of coded points.
};

// With tile_voxel_size_mm, the scene is encoded as one tile.
SpeedMeasurement measure_speed(const SceneGenerator& scene, int frame_count, int thread_count,
                               int layer_limit, std::optional<double> tile_voxel_size_mm);

struct TileSetup {
  int tile_count = 8;
  double voxel_size_mm = 2;
  int layer_limit = 0;
  bool key_only = false;
};

// Tiles against one untiled frame. Times are CPU time per frame; sizes and errors are those of the
// 16 mm rung. The errors are those of the last frame.
struct TileMeasurement {
  double voxel_count = 0, cell_count = 0, sample_ratio = 0;
  double whole_ms = 0, tiles_ms = 0, largest_tile_ms = 0, cpu_ratio = 0;
  double rig_crop_ms = 0, layout_ms = 0;
  double key_byte_ratio = 0, delta_byte_ratio = 0;
  double error_ratio = 0, seam_error_ratio = 0, seam_percent = 0;
};

TileMeasurement measure_tiles(const SceneGenerator& scene, const TileSetup& setup, int frame_count);

}  // namespace voxcast
