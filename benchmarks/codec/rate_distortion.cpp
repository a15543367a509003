// Measures the rate and distortion of any voxcast program through its files; see
// docs/performance/codec.md.

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include <fmt/format.h>
#include <tbb/parallel_for.h>
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "codec/frame_units.h"
#include "codec/voxelize.h"
#include "encoder/capture_encoder.h"
#include "formats/ply.h"
#include "formats/ply_sequence_writer.h"
#include "formats/vxc_file.h"
#include "measurement.h"

namespace voxcast {
namespace {

using Path = std::filesystem::path;
using Arguments = std::vector<std::string>;
using Curve = std::vector<Metrics>;

// Converts bytes per frame at 30 frames per second.
constexpr double mbps_per_byte = 8 * 30 / 1e6;
constexpr double chroma_tolerance_db = 0.5;

struct Options {
  std::vector<Path> inputs;
  std::string program = "build/release/bin/voxcast";
  Arguments encode_options;
  std::vector<double> bitrates;
  Path reference_path;
  std::size_t measured_frame_count = 3;
  bool is_live = false, is_json = false;
};

void run_program(Arguments arguments) {
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  pid_t process_id = 0;
  int status = 0;
  if (posix_spawnp(&process_id, pointers[0], nullptr, nullptr, pointers.data(), environ) != 0 ||
      waitpid(process_id, &status, 0) < 0 || status != 0) {
    throw std::runtime_error(fmt::format("command failed: {}", fmt::join(arguments, " ")));
  }
}

class CurveMeasurement {
 public:
  explicit CurveMeasurement(const Options& options)
      : options_(options), input_paths_(get_or_throw(list_ply_files(options.inputs))) {
    std::string pattern = std::filesystem::temp_directory_path() / "rate_distortion.XXXXXX";
    if (!mkdtemp(pattern.data())) throw std::runtime_error("cannot create " + pattern);
    directory_ = pattern;
    file_path_ = directory_ / "frames.vxc";
  }
  CurveMeasurement(const CurveMeasurement&) = delete;
  ~CurveMeasurement() {
    std::error_code error;
    std::filesystem::remove_all(directory_, error);
  }

  // The sizes are those of the payloads that each layer count needs.
  Curve measure_layers() const {
    options_.is_live ? encode_live_ladder() : encode_file({});
    std::ifstream input(file_path_, std::ios::binary);
    VxcReader reader = get_or_throw(VxcReader::open(input));
    std::vector<FrameLayers> frames;
    while (frames.size() < input_paths_.size())
      frames.push_back(std::get<FrameLayers>(get_or_throw(reader.read_record())));
    for (const SharedLayer& layer : frames[0]) {
      if (layer->slices[0].key_payload.empty())
        throw std::runtime_error("the program stores only one rung; use --bitrates or --live");
    }
    Curve curve(std::ranges::max(frames, {}, &FrameLayers::size).size());
    for (int limit = 1; limit <= std::ssize(curve); ++limit) {
      std::size_t size = 0;
      for (const FrameLayers& layers : frames)
        size += count_payload_bytes(make_frame_units(layers, Form::Delta, limit));
      curve[limit - 1] = measure_file(size, {"--layers", std::to_string(limit)});
    }
    return curve;
  }

  // The sizes are those of whole files.
  Curve measure_bitrates() const {
    Curve curve;
    for (const double bitrate : options_.bitrates) {
      encode_file({"--bitrate", std::to_string(bitrate)});
      curve.push_back(measure_file(std::filesystem::file_size(file_path_), {}));
    }
    return curve;
  }

 private:
  void encode_live_ladder() const {
    CaptureEncoder encoder({}, 0);
    VxcWriter writer = get_or_throw(VxcWriter::create(file_path_));
    FrameParameters parameters;
    for (const Path& path : input_paths_) {
      FusedFrame frame{.grid = {.voxel_size = 1}};
      frame.voxels = voxelize_points(get_or_throw(read_ply_file(path)).points, frame.grid).voxels;
      FrameLayers layers;
      throw_on_error(encoder.encode_frame(
          frame, parameters, [&](SharedLayer layer) { layers.push_back(std::move(layer)); }));
      throw_on_error(writer.write_frame(layers));
      parameters.capture_time += 33ms;
    }
    throw_on_error(writer.finish());
  }

  void encode_file(Arguments arguments) const {
    arguments.insert(arguments.begin(), {options_.program, "encode", "-o", file_path_});
    std::ranges::copy(options_.encode_options, std::back_inserter(arguments));
    std::ranges::copy(input_paths_, std::back_inserter(arguments));
    run_program(arguments);
  }

  Metrics measure_file(std::size_t size, Arguments arguments) const {
    arguments.insert(arguments.begin(), {options_.program, "decode", file_path_, "-o", directory_});
    run_program(arguments);
    const std::size_t frame_count = input_paths_.size();
    std::vector<Metrics> samples(std::min(options_.measured_frame_count, frame_count));
    tbb::parallel_for(std::size_t{0}, samples.size(), [&](std::size_t index) {
      samples[index] = measure_frame((2 * index + 1) * frame_count / (2 * samples.size()));
    });
    Metrics means{{"bytes", 1.0 * size / frame_count},
                  {"mbps", mbps_per_byte * size / frame_count}};
    for (const Metrics& sample : samples) {
      for (const auto& [name, value] : sample) means[name] += value / samples.size();
    }
    return means;
  }

  Metrics measure_frame(std::size_t frame_index) const {
    PointCloud originals[2], decoded[2];
    for (int offset = 0; const std::size_t index : {frame_index - (frame_index > 0), frame_index}) {
      originals[offset] = get_or_throw(read_ply_file(input_paths_[index])).points;
      decoded[offset] = get_or_throw(read_ply_file(directory_ / get_frame_file_name(index))).points;
      if (decoded[offset++].empty())
        throw std::runtime_error(fmt::format("frame {} has no points", index));
    }
    Metrics metrics{{"point_count", decoded[1].size()},
                    {"flicker_rms", std::sqrt(measure_flicker(originals, decoded))}};
    add_distortion(measure_distortion(originals[1], decoded[1]), 1, metrics);
    return metrics;
  }

  const Options& options_;
  std::vector<Path> input_paths_;
  Path directory_, file_path_;
};

// Adds the points that alternating between two consecutive ones would give.
Curve interpolate_curve(const Curve& curve) {
  constexpr int step_count = 1000;
  Curve points{curve.at(0)};
  for (std::size_t index = 1; index < curve.size(); ++index) {
    for (int step = 1; step <= step_count; ++step) {
      for (auto& [name, value] : points.emplace_back(curve[index - 1]))
        value = std::lerp(value, curve[index].at(name), 1.0 * step / step_count);
    }
  }
  return points;
}

// Returns the fraction of the bytes that curve saves at the quality that reference has at each
// rate. A rate above the range of reference stands for its last point.
Metrics compute_savings(const Curve& curve, const Curve& reference) {
  Metrics savings;
  for (const int mbps : {2, 4, 8}) {
    const Metrics target = std::ranges::min(
        reference, {}, [&](const Metrics& point) { return std::abs(point.at("mbps") - mbps); });
    const auto match = std::ranges::find_if(curve, [&](const Metrics& point) {
      return point.at("geometry_rms_voxels") <= target.at("geometry_rms_voxels") &&
             point.at("luma_psnr_db") >= target.at("luma_psnr_db") &&
             point.at("chroma_psnr_db") >= target.at("chroma_psnr_db") - chroma_tolerance_db;
    });
    savings[fmt::format("saving_at_{}_mbps", mbps)] =
        match == curve.end() ? NAN : 1 - match->at("bytes") / target.at("bytes");
  }
  return savings;
}

void run_measurement(const Options& options) {
  const CurveMeasurement measurement(options);
  const Curve curve =
      options.bitrates.empty() ? measurement.measure_layers() : measurement.measure_bitrates();
  Metrics savings;
  if (!options.reference_path.empty()) {
    const Curve reference =
        nlohmann::json::parse(std::ifstream(options.reference_path)).at("curve");
    savings = compute_savings(interpolate_curve(curve), interpolate_curve(reference));
  }
  if (options.is_json)
    return fmt::print("{}\n", nlohmann::json{{"curve", curve}, {"savings", savings}}.dump());
  print_metrics_table(options.bitrates.empty() ? "layers" : "file", curve);
  for (const auto& [name, saving] : savings)
    fmt::print("{}: {}\n", name,
               std::isnan(saving) ? "quality not reached" : fmt::format("{:.1f}%", 100 * saving));
}

}  // namespace
}  // namespace voxcast

int main(int argument_count, char** arguments) try {
  voxcast::Options options;
  CLI::App app("Encodes and decodes PLY frames with a voxcast program, and measures each layer");
  app.option_defaults()->always_capture_default();
  app.add_option("PLY", options.inputs, "Frames in voxel units, or directories of them")
      ->required();
  app.add_option("--program", options.program, "The voxcast program, of any version");
  app.add_option("--encode-option", options.encode_options, "Such as --encode-option=--quality=70")
      ->allow_extra_args(false);
  app.add_option("--bitrates", options.bitrates,
                 "Instead of layers, one file for each Mbit/s value")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--reference", options.reference_path,
                 "The --json output to compute savings against")
      ->check(CLI::ExistingFile);
  app.add_option("--measured-frames", options.measured_frame_count,
                 "Evenly spaced frames whose errors are measured")
      ->check(CLI::PositiveNumber);
  app.add_flag("--live", options.is_live, "Encode with this build's live encoder")
      ->excludes("--bitrates", "--encode-option");
  app.add_flag("--json", options.is_json, "Print JSON");
  CLI11_PARSE(app, argument_count, arguments);
  std::ranges::sort(options.bitrates);
  voxcast::run_measurement(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "rate_distortion: {}\n", error.what());
  return 1;
}
