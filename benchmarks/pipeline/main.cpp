// Measures the path from rig images to encoded layers. docs/performance/pipeline.md has the method.

#include <fstream>
#include <map>

#include <fmt/core.h>
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "codec/encoded_frame.h"
#include "measurements.h"

namespace voxcast {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PrefixRate, key_bytes, delta_bytes, point_count, scene_error_mm,
                                   scene_luma_db, sample_error_mm, sample_luma_db)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DeltaMeasurement, voxel_count, fusion_ms, encode_ms, key_bytes,
                                   key_decode_ms, delta_bytes, delta_decode_ms,
                                   delta_geometry_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpeedMeasurement, render_ms, fusion_ms, pipeline_ms, base_p50_ms,
                                   base_p99_ms, last_p50_ms, last_p99_ms, complete_fps,
                                   top_point_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TileMeasurement, voxel_count, cell_count, sample_ratio, whole_ms,
                                   tiles_ms, largest_tile_ms, cpu_ratio, rig_crop_ms, layout_ms,
                                   key_byte_ratio, delta_byte_ratio, error_ratio, seam_error_ratio,
                                   seam_percent)

namespace {

using Json = nlohmann::json;

const std::map<std::string, SceneSegment> scene_segments = {
    {"static", {.motion = Motion::Static}},
    {"sway", {.motion = Motion::Sway}},
    {"walk", {.motion = Motion::Walk}},
    {"dance", {.motion = Motion::Dance}},
    {"trio",
     {.motion = Motion::Dance, .performer_count = 3, .lighting = Lighting::MovingSpotlights}},
    {"confetti", {.motion = Motion::SpinWithCloth, .particle_fraction = 0.05}},
    {"crowd", {.motion = Motion::Dance, .performer_count = 8, .point_multiplier = 3.3}},
    {"choir", {.motion = Motion::Dance, .performer_count = 11, .point_multiplier = 3.6}},
    {"band", {.performer_count = 6, .point_multiplier = 4.8, .set_area_m2 = 18}},
    {"ensemble",
     {.motion = Motion::Dance, .performer_count = 14, .lighting = Lighting::MovingSpotlights}},
    {"quintet",
     {.motion = Motion::Dance, .performer_count = 5, .lighting = Lighting::MovingSpotlights}},
    {"finale", {.motion = Motion::SpinWithCloth, .performer_count = 2, .particle_fraction = 0.4}}};

struct BenchmarkOptions {
  std::string measurement;
  std::vector<std::string> scene_names = {"static", "sway", "walk", "dance", "trio", "confetti"};
  SceneDescription scene;
  CameraSetup cameras;
  TileSetup tiles;
  int frame_count = 60;
  int thread_count = 4;
  int layer_limit = max_layer_count;
  std::string baseline_path;
  bool is_tile = false;
  bool has_all_deltas = false;
  bool prints_json = false;
};

// Returns the size of the smallest prefix whose geometry and luma are both at least as accurate as
// baseline's, relative to baseline's size; null if there is none.
Json compare_at_equal_error(const std::vector<PrefixRate>& prefixes, const PrefixRate& baseline) {
  for (const PrefixRate& prefix : prefixes) {
    if (prefix.scene_error_mm <= baseline.scene_error_mm &&
        prefix.scene_luma_db >= baseline.scene_luma_db) {
      return prefix.delta_bytes / baseline.delta_bytes;
    }
  }
  return nullptr;
}

Json measure_scene(const BenchmarkOptions& options, const std::string& name) {
  SceneDescription description = options.scene;
  description.segments = {scene_segments.at(name)};
  const SceneGenerator scene(description);
  if (options.measurement == "speed") {
    return measure_speed(
        scene, options.frame_count, options.thread_count, options.layer_limit,
        options.is_tile ? std::optional(options.tiles.voxel_size_mm) : std::nullopt);
  }
  if (options.measurement == "tiles") {
    TileSetup setup = options.tiles;
    setup.layer_limit = options.layer_limit;
    return measure_tiles(scene, setup, options.frame_count);
  }
  if (options.measurement == "delta")
    return measure_deltas(scene, options.frame_count, options.layer_limit, options.has_all_deltas);
  const RateMeasurement rate = measure_rate(scene, options.cameras, options.frame_count);
  const PrefixRate& all_layers = rate.prefixes.back();
  Json result = all_layers;
  result["prefixes"] = rate.prefixes;
  result["particle_recall"] = rate.particle_recall;
  result["delta_saving_percent"] = 100 * (1 - all_layers.delta_bytes / all_layers.key_bytes);
  if (!options.baseline_path.empty()) {
    result["baseline_byte_ratio"] = compare_at_equal_error(
        rate.prefixes, Json::parse(std::ifstream(options.baseline_path)).at(name));
  }
  return result;
}

void print_table(const std::vector<std::string>& scene_names, const Json& results) {
  fmt::print("{:22}", "");
  for (const std::string& name : scene_names) fmt::print("{:>11}", name);
  for (const auto& row : results.front().items()) {
    if (row.value().is_array()) continue;
    fmt::print("\n{:22}", row.key());
    for (const std::string& name : scene_names) {
      const Json& value = results[name][row.key()];
      fmt::print("{:11.2f}", value.is_number() ? value.get<double>() : NAN);
    }
  }
  fmt::print("\n");
}

int run_benchmark(int argument_count, char** arguments) {
  BenchmarkOptions options;
  CLI::App app("Measures fusion and encoding on generated scenes with sensor noise");
  app.option_defaults()->always_capture_default();
  app.add_option("measurement", options.measurement,
                 "Size and error; time; the gain of delta forms; or the cost of tiles")
      ->required()
      ->check(CLI::IsMember({"rate", "speed", "delta", "tiles"}));
  app.add_option("--scenes", options.scene_names)->check(CLI::IsMember(scene_segments));
  app.add_option("--seed", options.scene.seed);
  app.add_option("--points", options.scene.points_per_frame)->check(CLI::PositiveNumber);
  app.add_option("--rigs", options.scene.rig_count)->check(CLI::PositiveNumber);
  app.add_option("--depth-noise-mm", options.scene.sensor.depth_noise_mm);
  app.add_option("--calibration-error-mm", options.scene.sensor.calibration_error_mm);
  app.add_flag("--floor", options.cameras.errors.has_floor, "rate only");
  app.add_option("--depth-bias-mm", options.cameras.errors.depth_bias_mm, "rate only");
  app.add_option("--color-gain-error", options.cameras.errors.color_gain_error, "rate only");
  app.add_option("--calibration-frames", options.cameras.calibration_frame_count, "rate only");
  app.add_option("--frames", options.frame_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "speed only");
  app.add_option("--layers", options.layer_limit, "Not for rate; a standby encodes 1")
      ->check(CLI::Range(1, max_layer_count));
  app.add_option("--baseline", options.baseline_path, "Another version's output of rate --json")
      ->check(CLI::ExistingFile);
  app.add_flag("--all-deltas", options.has_all_deltas, "delta only");
  app.add_option("--tiles", options.tiles.tile_count, "tiles only")
      ->check(CLI::Range(1, max_tile_count - 1));
  app.add_option("--voxel-size-mm", options.tiles.voxel_size_mm, "tiles, and speed --as-tile")
      ->check(CLI::PositiveNumber);
  app.add_flag("--as-tile", options.is_tile, "speed only");
  app.add_flag("--key-only", options.tiles.key_only, "tiles only");
  app.add_option("--volume", options.scene.volume_m, "Width, depth and height in meters");
  app.add_flag("--json", options.prints_json);
  CLI11_PARSE(app, argument_count, arguments);

  Json results;
  for (const std::string& name : options.scene_names) results[name] = measure_scene(options, name);
  if (options.prints_json) {
    fmt::print("{}\n", results.dump(2));
  } else {
    print_table(options.scene_names, results);
  }
  return 0;
}

}  // namespace
}  // namespace voxcast

int main(int argument_count, char** arguments) try {
  return voxcast::run_benchmark(argument_count, arguments);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
