#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <filesystem>
#include <map>
#include <stdexcept>
#include <string>

#include "codec/frame_encoder.h"
#include "scene_frames.h"

// Every measurement checks what it decodes, and throws std::runtime_error on a wrong result.
namespace voxcast {

// Means per frame, by name.
using Metrics = std::map<std::string, double>;

double measure_milliseconds(const auto& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start)
      .count();
}

// The times of the frames of a sequence that is processed repeatedly.
class FrameTimes {
 public:
  void add_time(std::size_t frame_index, double time_ms) {
    times_ms_[frame_index].push_back(time_ms);
  }
  // Returns the mean of the frames' medians.
  double get_typical_milliseconds() const;

 private:
  std::map<std::size_t, std::vector<double>> times_ms_;
};

inline void throw_on_error(const auto& result) {
  if (!result) throw std::runtime_error(result.error().message);
}

auto get_or_throw(auto result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

// Numbers the rows from 1.
void print_metrics_table(std::string_view index_name, const std::vector<Metrics>& rows);

void limit_simd_width(int bit_count);

// inputs are PLY files, or directories of them.
VoxelFrames read_voxel_frames(std::span<const std::filesystem::path> inputs);

// Mean squared errors between nearest neighbors, each the larger of the two directions.
struct Distortion {
  double geometry = 0, luma = 0, chroma = 0;
};

PointCloud to_points(const std::vector<Voxel>& voxels);

Distortion measure_distortion(const PointCloud& original, const PointCloud& decoded);

// points is in voxel units.
inline Distortion measure_distortion(const std::vector<Voxel>& voxels, const PointCloud& points) {
  return measure_distortion(to_points(voxels), points);
}

// Returns the mean squared change of the luma error between two consecutive frames, over the
// original points whose position is constant and whose luma changes by at most 2.
double measure_flicker(std::span<const PointCloud, 2> originals,
                       std::span<const PointCloud, 2> decoded);

double to_psnr_db(double mean_squared_error);

// Adds geometry_rms_voxels, luma_psnr_db and chroma_psnr_db, multiplied by weight, to metrics.
void add_distortion(const Distortion& distortion, double weight, Metrics& metrics);

// The kd-tree coder at speed 10, with 5 bits per color channel.
Metrics measure_draco(const VoxelFrames& frames, int repeat_count);

// Returns the lowest quality at which every frame's key form has at least min_luma_psnr_db.
int find_quality(const VoxelFrames& frames, double min_luma_psnr_db);

// Intra-only coding: key forms without a reference. Like Draco, it encodes one quality.
Metrics measure_key_forms(const VoxelFrames& frames, const FrameEncoderOptions& options,
                          int repeat_count, const Executor& decode_executor = {});

// Encodes both forms of every rung and decodes the delta chain. The means omit the first frame.
Metrics measure_delta_chain(const VoxelFrames& frames, const FrameEncoderOptions& options,
                            int repeat_count, const Executor& decode_executor);

// Returns the rate, distortion and decode time of each prefix of the last frame.
std::vector<Metrics> measure_prefixes(const VoxelFrames& frames, const FrameEncoderOptions& options,
                                      int repeat_count, const Executor& decode_executor);

}  // namespace voxcast
