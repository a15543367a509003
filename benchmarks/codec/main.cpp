// Measures the codec and Draco on the same shuffled voxels; see docs/performance/codec.md.

#include <malloc.h>

#include <fmt/core.h>
#include <tbb/global_control.h>
#include <tbb/parallel_for.h>
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "codec/frame_decoder.h"
#include "core/enum_names.h"
#include "core/random.h"
#include "formats/ply.h"
#include "formats/ply_sequence_writer.h"
#include "measurement.h"
#include "runtime/decode_threads.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

struct Options {
  std::vector<std::filesystem::path> inputs;
  std::string motion = "sway", lighting = "static";
  SceneDescription scene;
  bool is_noise_free = false;
  std::optional<double> unfused_voxel_size_m;
  std::filesystem::path save_directory;
  int frame_count = 5, repeat_count = 5, thread_count = 1, decode_thread_count = 1, simd_bits = 512;
  int quality = default_quality;
  bool has_prefixes = false, skips_draco = false, is_json = false;
};

VoxelFrames generate_frames(Options options) {
  const auto motion = parse_enum<Motion>(motion_names, options.motion);
  const auto lighting = parse_enum<Lighting>(lighting_names, options.lighting);
  if (!motion) throw std::runtime_error("unknown --motion " + options.motion);
  if (!lighting) throw std::runtime_error("unknown --lighting " + options.lighting);
  options.scene.segments[0].motion = *motion;
  options.scene.segments[0].lighting = *lighting;
  if (options.is_noise_free) options.scene.sensor = {};
  if (options.unfused_voxel_size_m)
    return generate_unfused_frames(options.scene, options.frame_count,
                                   *options.unfused_voxel_size_m);
  return generate_fused_frames(options.scene, options.frame_count);
}

void save_frames(const VoxelFrames& frames, const std::filesystem::path& directory) {
  for (std::size_t index = 0; index < frames.size(); ++index) {
    const Status status =
        write_file(directory / get_frame_file_name(index), serialize_ply(to_points(frames[index])));
    if (!status) throw std::runtime_error(status.error().message);
  }
}

void print_report(const Metrics& voxcast, const Metrics& draco,
                  const std::vector<Metrics>& prefixes) {
  fmt::print("{:24}{:>12}{:>12}{:>8}\n", "", "voxcast", "draco", "ratio");
  for (const auto& [name, value] : voxcast) {
    fmt::print("{:24}{:12.3f}", name, value);
    for (const auto& [draco_name, draco_value] : draco) {
      if (!name.ends_with(draco_name)) continue;
      fmt::print("{:12.3f}", draco_value);
      if (name.ends_with("_ms") || draco_name == "bytes")
        fmt::print("{:8.2f}", draco_value / value);
    }
    fmt::print("\n");
  }
  if (!prefixes.empty()) print_metrics_table("layers", prefixes);
}

void run_benchmark(const Options& options) {
  VoxelFrames frames =
      options.inputs.empty() ? generate_frames(options) : read_voxel_frames(options.inputs);
  if (!options.save_directory.empty()) save_frames(frames, options.save_directory);
  for (std::vector<Voxel>& voxels : frames) {
    if (voxels.empty()) throw std::runtime_error("a frame has no points");
    Random(1).shuffle_range(voxels);
  }
  // Draco allocates in every call. With freed memory kept, it pays no page faults for that.
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, -1);
  limit_simd_width(options.simd_bits);
  const tbb::global_control thread_limit(tbb::global_control::max_allowed_parallelism,
                                         options.thread_count);
  FrameEncoderOptions encoder_options{.quality = options.quality};
  if (options.thread_count > 1) {
    encoder_options.parallel_for = [](int count, const auto& task) {
      tbb::parallel_for(0, count, task);
    };
  }
  const DecodeThreads decode_threads(options.decode_thread_count);
  const Executor& decode_executor = decode_threads.get_executor();

  Metrics voxcast =
              measure_key_forms(frames, encoder_options, options.repeat_count, decode_executor),
          draco;
  if (!options.skips_draco) {
    draco = measure_draco(frames, options.repeat_count);
    FrameEncoderOptions equal_options = encoder_options;
    equal_options.quality = find_quality({frames[0]}, draco.at("luma_psnr_db"));
    const Metrics equal =
        measure_key_forms(frames, equal_options, options.repeat_count, decode_executor);
    for (const std::string name : {"quality", "luma_psnr_db", "bytes", "encode_ms", "decode_ms"})
      voxcast["equal_luma_" + name] = equal.at(name);
  }
  if (frames.size() > 1)
    voxcast.merge(
        measure_delta_chain(frames, encoder_options, options.repeat_count, decode_executor));
  std::vector<Metrics> prefixes;
  if (options.has_prefixes)
    prefixes = measure_prefixes(frames, encoder_options, options.repeat_count, decode_executor);
  if (!options.is_json) return print_report(voxcast, draco, prefixes);
  nlohmann::json report{{"voxcast", voxcast}, {"draco", draco}};
  if (options.has_prefixes) report["voxcast"]["prefixes"] = prefixes;
  fmt::print("{}\n", report.dump());
}

}  // namespace
}  // namespace voxcast

int main(int argument_count, char** arguments) try {
  voxcast::Options options;
  voxcast::SceneSegment& segment = options.scene.segments[0];
  CLI::App app("Measures the Voxcast codec and Draco on the same shuffled voxels");
  app.option_defaults()->always_capture_default();
  app.add_option("PLY", options.inputs,
                 "Frames, or directories of them. Default: a generated, fused scene");
  app.add_flag("--json", options.is_json, "Print JSON");
  app.add_option("--quality", options.quality, "Color quality of the top layer");
  app.add_flag("--prefixes", options.has_prefixes, "Add the rate and distortion of every prefix");
  app.add_flag("--no-draco", options.skips_draco, "Measure Voxcast only");
  app.add_option("--repeats", options.repeat_count, "Report the median of this many runs")
      ->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "Encoder threads")->check(CLI::PositiveNumber);
  app.add_option("--decode-threads", options.decode_thread_count, "Threads of the Voxcast decoder")
      ->check(CLI::Range(1, voxcast::max_decode_thread_count));
  app.add_option("--simd-bits", options.simd_bits, "The widest vectors to use")
      ->check(CLI::IsMember({128, 256, 512}));
  app.option_defaults()->group("Generated scene");
  app.add_option("--motion", options.motion);
  app.add_option("--lighting", options.lighting);
  app.add_option("--performers", segment.performer_count)
      ->check(CLI::Range(0, voxcast::max_performer_count));
  app.add_option("--particle-fraction", segment.particle_fraction)->check(CLI::Range(0.0, 0.9));
  app.add_option("--samples", options.scene.points_per_frame)->check(CLI::PositiveNumber);
  app.add_option("--frames", options.frame_count)->check(CLI::PositiveNumber);
  app.add_option("--seed", options.scene.seed);
  app.add_flag("--printed-fabric", options.scene.has_printed_fabric);
  app.add_flag("--noise-free", options.is_noise_free);
  app.add_option("--unfused", options.unfused_voxel_size_m,
                 "Voxelize the samples at this size in meters, without fusion")
      ->check(CLI::Range(0.0001, 1.0));
  app.add_option("--save", options.save_directory, "Also write the frames to this directory")
      ->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argument_count, arguments);
  voxcast::run_benchmark(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "codec_benchmark: {}\n", error.what());
  return 1;
}
