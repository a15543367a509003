#include "formats/vxc_conversion.h"

#include <cmath>
#include <fstream>
#include <mutex>

#include <fmt/format.h>
#include <tbb/parallel_pipeline.h>
#include <tbb/task_arena.h>

#include "formats/parallel_frame_decoder.h"
#include "formats/ply_sequence.h"
#include "formats/ply_sequence_writer.h"
#include "formats/vxc_chain_encoder.h"
#include "formats/vxc_file.h"
#include "formats/vxc_grid.h"

namespace voxcast {
namespace {

Status check_options(const VxcEncodeOptions& options,
                     std::span<const std::filesystem::path> paths) {
  if (options.voxel_size && !(std::isfinite(*options.voxel_size) && *options.voxel_size > 0)) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("voxel size {} must be a positive number", *options.voxel_size));
  }
  if (options.bitrate_mbps && !(*options.bitrate_mbps > 0)) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("bitrate {} must be a positive number", *options.bitrate_mbps));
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

// Returns how many files to work on at once, so that large clouds do not multiply the memory use.
std::size_t choose_concurrency(const PlySequence& sequence) {
  constexpr std::uintmax_t max_total_size = 256 << 20;
  std::uintmax_t concurrency = tbb::this_task_arena::max_concurrency();
  for (const std::filesystem::path& path : sequence.get_paths()) {
    std::error_code ignored;  // The size of a pipe is then the largest number.
    concurrency = std::min(
        concurrency,
        max_total_size / std::max<std::uintmax_t>(1, std::filesystem::file_size(path, ignored)));
  }
  return std::max<std::size_t>(1, concurrency);
}

// Calls produce(0) to produce(count - 1) concurrently, and consume with their values in order.
// Stops at the first error in that order.
template <typename Value>
Status map_in_order(std::size_t count, std::size_t concurrency,
                    const std::function<Result<Value>(std::size_t)>& produce,
                    const std::function<Status(const Value&)>& consume) {
  using Outcome = std::shared_ptr<Result<Value>>;
  std::size_t next_index = 0;
  std::atomic<bool> has_failed = false;
  Status status;
  const auto take_index = [&](tbb::flow_control& control) {
    if (next_index == count || has_failed) control.stop();
    return next_index++;
  };
  const auto produce_outcome = [&](std::size_t index) {
    return std::make_shared<Result<Value>>(produce(index));
  };
  const auto consume_outcome = [&](const Outcome& outcome) {
    if (status) status = *outcome ? consume(**outcome) : outcome->error();
    has_failed = !status;
  };
  tbb::parallel_pipeline(
      concurrency,
      tbb::make_filter<void, std::size_t>(tbb::filter_mode::serial_in_order, take_index) &
          tbb::make_filter<std::size_t, Outcome>(tbb::filter_mode::parallel, produce_outcome) &
          tbb::make_filter<Outcome, void>(tbb::filter_mode::serial_in_order, consume_outcome));
  return status;
}

struct GridSurvey {
  double voxel_size = 0;
  double max_rounding_error = 0;
};

// Returns points that are precise enough to estimate the voxel size from, at any offset, and the
// rounding error at the sequence's offset.
Result<PlyCloud> read_frame_shape(const PlySequence& sequence, std::size_t index) {
  constexpr double max_negligible_error = 1e-4;  // Floats exceed it only beyond 2048.
  Result<PlyCloud> cloud = sequence.read_frame(index);
  if (!cloud || cloud->points.empty() || cloud->max_rounding_error <= max_negligible_error)
    return cloud;
  Result<PlyCloud> centered_cloud =
      sequence.read_frame(index, center_offset(sequence.get_offset(), cloud->points));
  if (centered_cloud) centered_cloud->max_rounding_error = cloud->max_rounding_error;
  return centered_cloud;
}

// Reads all frames. Estimates the voxel size unless voxel_size is set.
Result<GridSurvey> survey_frames(const PlySequence& sequence, std::optional<double> voxel_size) {
  VoxelSizeEstimator estimator;
  double max_rounding_error = 0;
  VOXCAST_RETURN_IF_ERROR(map_in_order<PlyCloud>(
      sequence.get_paths().size(), choose_concurrency(sequence),
      [&](std::size_t index) {
        return voxel_size ? sequence.read_frame(index) : read_frame_shape(sequence, index);
      },
      [&](const PlyCloud& cloud) {
        max_rounding_error = std::max(max_rounding_error, cloud.max_rounding_error);
        if (!voxel_size) estimator.add_cloud(cloud.points);
        return Status();
      }));
  return GridSurvey{voxel_size ? *voxel_size : estimator.estimate_voxel_size(), max_rounding_error};
}

// Returns the voxel size, and centers the sequence if floats are too coarse for that.
Result<double> choose_grid(PlySequence& sequence, std::optional<double> voxel_size) {
  const CoordinateOffset centered_offset = sequence.find_centered_offset();
  const bool can_center = centered_offset != sequence.get_offset();
  if (voxel_size && !can_center) return *voxel_size;
  Result<GridSurvey> survey = survey_frames(sequence, voxel_size);
  VOXCAST_RETURN_IF_ERROR(survey);
  // An estimate of 1 stands for integer coordinates, which the rounding itself may have produced.
  const double resolution =
      !voxel_size && survey->voxel_size == 1 ? VoxelGrid{}.voxel_size : survey->voxel_size;
  if (can_center && survey->max_rounding_error > max_rounding_fraction * resolution) {
    sequence.set_offset(centered_offset);
    if (!voxel_size) survey = survey_frames(sequence, voxel_size);
  }
  VOXCAST_RETURN_IF_ERROR(survey);
  return survey->voxel_size;
}

Status write_chain(const EncodedChain& chain, VxcWriter& writer, VxcEncodeSummary& summary,
                   CoordinateOffset& written_offset) {
  for (const EncodedCloud& cloud : chain) {
    if (std::exchange(written_offset, cloud.offset) != cloud.offset)
      VOXCAST_RETURN_IF_ERROR(writer.write_coordinate_offset(cloud.offset));
    summary.distant_frame_count += cloud.offset != summary.offset;
    VOXCAST_RETURN_IF_ERROR(writer.write_frame(cloud.layers));
    ++summary.frame_count;
    summary.point_count += cloud.point_count;
    summary.non_finite_count += cloud.non_finite_count;
    summary.clipped_color_count += cloud.clipped_color_count;
    if (summary.warning.empty()) summary.warning = cloud.warning;
    for (const EncodedSlice& slice : cloud.layers.back()->slices)
      summary.voxel_count += slice.point_count;
  }
  return {};
}

Status encode_sequence(const PlySequence& sequence, const VxcEncodeOptions& options,
                       VxcWriter& writer, VxcEncodeSummary& summary,
                       const ProgressCallback& report_progress) {
  const std::size_t frame_count = sequence.get_paths().size();
  const std::size_t chain_length = options.keyframe_interval;
  std::mutex progress_mutex;
  double encoded_count = 0;
  VxcEncodeOptions chain_options = options;
  chain_options.voxel_size = summary.voxel_size;
  const auto produce_chain = [&](std::size_t chain_index) {
    return encode_chain(sequence, chain_index * chain_length, chain_options, [&](double increment) {
      const std::scoped_lock lock(progress_mutex);
      report_progress(std::min((encoded_count += increment) / frame_count, 1.0));
    });
  };
  CoordinateOffset written_offset{};
  return map_in_order<EncodedChain>((frame_count + chain_length - 1) / chain_length,
                                    choose_concurrency(sequence), produce_chain,
                                    [&](const EncodedChain& chain) {
                                      return write_chain(chain, writer, summary, written_offset);
                                    });
}

Result<VxcEncodeSummary> write_sequence(PlySequence& sequence, const VxcEncodeOptions& options,
                                        const ProgressCallback& report_progress) {
  Result<VxcWriter> writer = VxcWriter::create(options.output_path);
  VOXCAST_RETURN_IF_ERROR(writer);
  const Result<double> voxel_size = choose_grid(sequence, options.voxel_size);
  VOXCAST_RETURN_IF_ERROR(voxel_size);

  VxcEncodeSummary summary{.voxel_size = *voxel_size, .offset = sequence.get_offset()};
  VOXCAST_RETURN_IF_ERROR(encode_sequence(sequence, options, *writer, summary, report_progress));
  VOXCAST_RETURN_IF_ERROR(writer->finish());
  summary.file_size = writer->get_size();
  return summary;
}

// Returns the number of frames before the end or any damage; 0 for a pipe, which is read only once.
std::uint64_t count_frames(const std::filesystem::path& path) {
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) return 0;
  std::ifstream input(path, std::ios::binary);
  Result<VxcReader> reader = VxcReader::open(input);
  std::uint64_t frame_count = 0;
  while (reader) {
    const Result<VxcRecord> record = reader->read_record();
    if (!record || std::holds_alternative<VxcEnd>(*record)) break;
    frame_count += std::holds_alternative<FrameLayers>(*record) ||
                   std::holds_alternative<VxcTiledFrame>(*record);
  }
  return frame_count;
}

Result<std::uint64_t> decode_records(VxcReader& reader, const PlySequenceWriter& writer,
                                     const VxcDecodeOptions& options,
                                     const ProgressCallback& report_progress) {
  std::error_code size_error;  // A pipe has no size; its progress stays at 0.
  const auto file_size =
      static_cast<double>(std::filesystem::file_size(options.input_path, size_error));
  const auto describe_damage = [&](std::uint64_t frame_count, const Error& error) {
    return make_error(
        error.code, fmt::format("{}: after {} frames: {}", options.input_path.string(), frame_count,
                                error.message));
  };
  std::mutex progress_mutex;
  double consumed_size = 0;
  CoordinateOffset coordinate_offset{};
  ParallelFrameDecoder decoder(options.layer_limit);
  for (std::uint64_t frame_count = 0, frame_offset = 0;;) {
    Result<VxcRecord> record = reader.read_record();
    if (!record || std::holds_alternative<VxcEnd>(*record)) {
      VOXCAST_RETURN_IF_ERROR(decoder.flush());
      if (!record) return describe_damage(frame_count, record.error());
      return frame_count;
    }
    if (const auto* offset = std::get_if<CoordinateOffset>(&*record)) coordinate_offset = *offset;
    if (auto* layers = std::get_if<FrameLayers>(&*record))
      *record = VxcTiledFrame{std::move(*layers)};
    auto* frame = std::get_if<VxcTiledFrame>(&*record);
    if (frame == nullptr) continue;
    const std::uint64_t size =
        reader.get_offset() - std::exchange(frame_offset, reader.get_offset());
    const auto write_frame = [&, size, coordinate_offset, index = frame_count++](
                                 const Status& status, const PointCloud& points) -> Status {
      if (!status) return describe_damage(index, status.error());
      VOXCAST_RETURN_IF_ERROR(writer.write_frame(index, points, coordinate_offset));
      const std::scoped_lock lock(progress_mutex);
      report_progress((consumed_size += size) / file_size);
      return {};
    };
    VOXCAST_RETURN_IF_ERROR(
        decoder.add_frame(std::move(frame->layers), write_frame, std::move(frame->tiles)));
  }
}

}  // namespace

Result<VxcEncodeSummary> encode_ply_files(const VxcEncodeOptions& options,
                                          const ProgressCallback& report_progress) {
  Result<PlySequence> sequence = PlySequence::open(options.inputs);
  VOXCAST_RETURN_IF_ERROR(sequence);
  VOXCAST_RETURN_IF_ERROR(check_options(options, sequence->get_paths()));
  return write_sequence(*sequence, options, report_progress);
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
  if (writer->has_existing_frames()) {
    VOXCAST_RETURN_IF_ERROR(writer->check_no_frame_remains(count_frames(options.input_path)));
  }
  return decode_records(*reader, *writer, options, report_progress);
}

}  // namespace voxcast
