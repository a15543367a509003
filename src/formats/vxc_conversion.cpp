#include "formats/vxc_conversion.h"

#include <cmath>
#include <fstream>

#include <fmt/format.h>

#include "codec/frame_decoder.h"
#include "codec/voxelize.h"
#include "formats/ply_sequence.h"
#include "formats/ply_sequence_writer.h"
#include "formats/vxc_file.h"
#include "formats/vxc_grid.h"

namespace voxcast {
namespace {

// PLY files have no timestamps.
constexpr double ply_frame_rate_hz = 30;

Error prepend_path(const std::filesystem::path& path, const Error& error) {
  return make_error(error.code, fmt::format("{}: {}", path.string(), error.message));
}

Status check_options(const VxcEncodeOptions& options,
                     std::span<const std::filesystem::path> paths) {
  if (options.voxel_size && !(std::isfinite(*options.voxel_size) && *options.voxel_size > 0)) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("voxel size {} must be a positive number", *options.voxel_size));
  }
  if (options.keyframe_interval < 1) {
    return make_error(
        ErrorCode::InvalidInput,
        fmt::format("keyframe interval {} must be at least 1", options.keyframe_interval));
  }
  for (const std::filesystem::path& path : paths) {
    if (std::error_code ignored; std::filesystem::equivalent(path, options.output_path, ignored)) {
      return make_error(ErrorCode::InvalidInput,
                        fmt::format("{}: the output would replace an input", path.string()));
    }
  }
  return {};
}

Result<double> estimate_voxel_size(const PlySequence& sequence) {
  VoxelSizeEstimator estimator;
  for (std::size_t index = 0; index < sequence.get_paths().size(); ++index) {
    const Result<PlyCloud> cloud = sequence.read_frame(index);
    VOXCAST_RETURN_IF_ERROR(cloud);
    estimator.add_cloud(cloud->points);
  }
  return estimator.estimate_voxel_size();
}

// A file is read in order, so it needs no key form where a delta form exists.
SharedLayer keep_smaller_forms(const EncodedLayer& layer) {
  auto copy = std::make_shared<EncodedLayer>(layer);
  for (EncodedSlice& slice : copy->slices) {
    if (!slice.delta_payload.empty()) slice.key_payload.clear();
  }
  return copy;
}

class SequenceEncoder {
 public:
  SequenceEncoder(const VxcEncodeOptions& options, double voxel_size)
      : encoder_({.quality = options.quality, .parallel_for = options.parallel_for}),
        keyframe_interval_(options.keyframe_interval),
        summary_{.voxel_size = voxel_size} {}

  Result<FrameLayers> encode_cloud(const PlyCloud& cloud) {
    if (cloud.max_rounding_error > summary_.voxel_size / 4) {
      return make_error(
          ErrorCode::InvalidInput,
          fmt::format(
              "32-bit floats change its coordinates by up to {:g}, too much for voxel size {:g}; "
              "move the cloud closer to the origin or use a larger --voxel-size",
              cloud.max_rounding_error, summary_.voxel_size));
    }
    const Result<VoxelGrid> grid = fit_voxel_grid(cloud.points, summary_.voxel_size, grid_);
    VOXCAST_RETURN_IF_ERROR(grid);
    grid_ = *grid;
    const VoxelizedCloud voxelized = voxelize_points(cloud.points, *grid);
    if (voxelized.outside_grid_count > 0) {
      return make_error(
          ErrorCode::LimitExceeded,
          fmt::format("{} points do not fit a grid with voxel size {:g}; use a larger --voxel-size",
                      voxelized.outside_grid_count, summary_.voxel_size));
    }
    const FrameParameters parameters{
        .capture_time = ClusterTime(from_seconds(summary_.frame_count / ply_frame_rate_hz)),
        .key_only = summary_.frame_count % keyframe_interval_ == 0};
    Result<FrameLayers> layers = encoder_.encode(voxelized.voxels, *grid, parameters);
    VOXCAST_RETURN_IF_ERROR(layers);
    for (SharedLayer& layer : *layers) layer = keep_smaller_forms(*layer);

    ++summary_.frame_count;
    summary_.point_count += cloud.points.size();
    summary_.non_finite_count += cloud.non_finite_count;
    for (const EncodedSlice& slice : layers->back()->slices)
      summary_.voxel_count += slice.point_count;
    return layers;
  }

  const VxcEncodeSummary& get_summary() const { return summary_; }

 private:
  FrameEncoder encoder_;
  std::optional<VoxelGrid> grid_;
  int keyframe_interval_;
  VxcEncodeSummary summary_;
};

// Returns the number of frames before the end or any damage; 0 for a pipe, which is read only once.
std::uint64_t count_frames(const std::filesystem::path& path) {
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) return 0;
  std::ifstream input(path, std::ios::binary);
  Result<VxcReader> reader = VxcReader::open(input);
  std::uint64_t frame_count = 0;
  while (reader) {
    const Result<VxcRecord> record = reader->read_record();
    if (!record || std::holds_alternative<VxcEnd>(*record)) break;
    frame_count += std::holds_alternative<FrameLayers>(*record);
  }
  return frame_count;
}

Result<std::uint64_t> decode_records(VxcReader& reader, const PlySequenceWriter& writer,
                                     const VxcDecodeOptions& options,
                                     const ProgressCallback& report_progress) {
  std::error_code size_error;  // A pipe has no size; its progress stays at 0.
  const auto file_size =
      static_cast<double>(std::filesystem::file_size(options.input_path, size_error));
  FrameDecoder decoder;
  PointCloud points;
  for (std::uint64_t frame_count = 0;;) {
    const Result<VxcRecord> record = reader.read_record();
    if (record && std::holds_alternative<VxcEnd>(*record)) return frame_count;
    if (record && std::holds_alternative<AudioPacket>(*record)) continue;
    const Status status = record
                              ? decoder.decode(make_frame_units(std::get<FrameLayers>(*record),
                                                                Form::Delta, options.layer_limit),
                                               points)
                              : record.error();
    if (!status) {
      return make_error(status.error().code,
                        fmt::format("{}: after {} frames: {}", options.input_path.string(),
                                    frame_count, status.error().message));
    }
    VOXCAST_RETURN_IF_ERROR(writer.write_frame(frame_count++, points));
    report_progress(reader.get_offset() / file_size);
  }
}

}  // namespace

Result<VxcEncodeSummary> encode_ply_files(const VxcEncodeOptions& options,
                                          const ProgressCallback& report_progress) {
  const Result<PlySequence> sequence = PlySequence::open(options.inputs);
  VOXCAST_RETURN_IF_ERROR(sequence);
  const std::vector<std::filesystem::path>& paths = sequence->get_paths();
  VOXCAST_RETURN_IF_ERROR(check_options(options, paths));
  Result<VxcWriter> writer = VxcWriter::create(options.output_path);
  VOXCAST_RETURN_IF_ERROR(writer);
  const Result<double> voxel_size =
      options.voxel_size ? *options.voxel_size : estimate_voxel_size(*sequence);
  VOXCAST_RETURN_IF_ERROR(voxel_size);

  SequenceEncoder encoder(options, *voxel_size);
  for (std::size_t index = 0; index < paths.size(); ++index) {
    const Result<PlyCloud> cloud = sequence->read_frame(index);
    VOXCAST_RETURN_IF_ERROR(cloud);
    const Result<FrameLayers> layers = encoder.encode_cloud(*cloud);
    if (!layers) return prepend_path(paths[index], layers.error());
    VOXCAST_RETURN_IF_ERROR(writer->write_frame(*layers));
    report_progress(static_cast<double>(encoder.get_summary().frame_count) / paths.size());
  }
  VOXCAST_RETURN_IF_ERROR(writer->finish());
  VxcEncodeSummary summary = encoder.get_summary();
  summary.file_size = writer->get_size();
  return summary;
}

Result<std::uint64_t> decode_vxc_file(const VxcDecodeOptions& options,
                                      const ProgressCallback& report_progress) {
  std::ifstream input(options.input_path, std::ios::binary);
  if (!input)
    return prepend_path(options.input_path,
                        {ErrorCode::Io, std::generic_category().message(errno)});
  Result<VxcReader> reader = VxcReader::open(input);
  if (!reader) return prepend_path(options.input_path, reader.error());
  const Result<PlySequenceWriter> writer = PlySequenceWriter::open(options.output_directory);
  VOXCAST_RETURN_IF_ERROR(writer);
  if (!writer->check_no_frame_remains(0)) {
    VOXCAST_RETURN_IF_ERROR(writer->check_no_frame_remains(count_frames(options.input_path)));
  }
  return decode_records(*reader, *writer, options, report_progress);
}

}  // namespace voxcast
