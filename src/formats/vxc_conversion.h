#pragma once

#include <filesystem>
#include <optional>

#include "codec/frame_encoder.h"
#include "formats/ply.h"

// Converts between PLY sequences and .vxc files on all cores, without holding the whole sequence.
namespace voxcast {

// Receives the completed fraction of the work, 0 to 1.
using ProgressCallback = std::function<void(double)>;

struct VxcEncodeOptions {
  std::vector<std::filesystem::path> inputs;  // PLY files, or directories of them.
  std::filesystem::path output_path;
  std::optional<double> voxel_size;  // Empty: see VoxelSizeEstimator.
  int quality = default_quality;
  int keyframe_interval = 30;
  // Limits the size of each keyframe interval, at 30 frames per second. Empty: lossless geometry.
  std::optional<double> bitrate_mbps;
};

struct VxcEncodeSummary {
  double voxel_size = 0;
  std::uint64_t frame_count = 0;
  std::uint64_t point_count = 0;       // Finite input points.
  std::uint64_t voxel_count = 0;       // Fewer if points share a voxel, or with a bitrate.
  std::uint64_t non_finite_count = 0;  // Dropped.
  std::uint64_t clipped_color_count = 0;
  std::uint64_t file_size = 0;
  CoordinateOffset offset{};  // Not zero if floats are too coarse for the input's coordinates.
  std::uint64_t distant_frame_count = 0;  // Too far from offset for floats; each has its own.
  std::string warning;                    // The first of any input file.
};

// After an error, an existing output file is unchanged.
Result<VxcEncodeSummary> encode_ply_files(const VxcEncodeOptions& options,
                                          const ProgressCallback& report_progress);

struct VxcDecodeOptions {
  std::filesystem::path input_path, output_directory;
  int layer_limit = max_layer_count;
};

// Returns the number of frames written. After an error, the frames before the damage remain. Frames
// of an earlier run are replaced; if there are more of them, nothing is written.
Result<std::uint64_t> decode_vxc_file(const VxcDecodeOptions& options,
                                      const ProgressCallback& report_progress);

}  // namespace voxcast
