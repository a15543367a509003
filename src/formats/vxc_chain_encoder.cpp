#include "formats/vxc_chain_encoder.h"

#include <cmath>
#include <map>

#include <fmt/format.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include "codec/frame_units.h"
#include "codec/voxelize.h"
#include "formats/verified_frame_encoder.h"
#include "formats/vxc_bitrate.h"
#include "formats/vxc_grid.h"
#include "formats/vxc_records.h"

namespace voxcast {
namespace {

// PLY files have no timestamps.
constexpr double ply_frame_rate_hz = 30;
// Larger than in a live stream, since every slice costs bytes and chains are encoded in parallel.
constexpr std::size_t voxels_per_slice = 100'000;
constexpr LayerMask top_rung = 1U << (max_layer_count - 1);
constexpr double pass_progress_share = 0.35;
constexpr double frame_bytes_per_mbps = 1e6 / 8 / ply_frame_rate_hz;

void run_encoder_tasks(int task_count, const std::function<void(int)>& task) {
  // Without isolation, a thread that waits for these tasks would start another whole chain.
  tbb::this_task_arena::isolate([&] { tbb::parallel_for(0, task_count, task); });
}

// A file is read in order, so it needs no key form where a delta form exists. Only relays use
// bounds.
SharedLayer keep_smaller_forms(const EncodedLayer& layer) {
  auto copy = std::make_shared<EncodedLayer>(layer);
  for (EncodedSlice& slice : copy->slices) {
    if (!slice.delta_payload.empty()) slice.key_payload.clear();
    slice.bounds = {};
  }
  return copy;
}

struct InputFrame {
  VoxelGrid grid;
  std::vector<Voxel> voxels;
  EncodedCloud description;  // Without layers.
};

Result<InputFrame> voxelize_cloud(const PlyCloud& cloud, double voxel_size,
                                  const std::optional<VoxelGrid>& previous_grid,
                                  const CoordinateOffset& offset) {
  const Result<VoxelGrid> grid = fit_voxel_grid(cloud.points, voxel_size, previous_grid, offset);
  VOXCAST_RETURN_IF_ERROR(grid);
  if (cloud.max_rounding_error > max_rounding_fraction * voxel_size) {
    return make_error(
        ErrorCode::InvalidInput,
        fmt::format(
            "32-bit floats change its coordinates by up to {:g}, too much for voxel size {:g}; "
            "move the cloud closer to the origin or use a larger --voxel-size",
            cloud.max_rounding_error, voxel_size));
  }
  VoxelizedCloud voxelized = voxelize_points(cloud.points, *grid);
  if (voxelized.outside_grid_count > 0) {
    return make_error(
        ErrorCode::LimitExceeded,
        fmt::format("{} points do not fit a grid with voxel size {:g}; use a larger --voxel-size",
                    voxelized.outside_grid_count, voxel_size));
  }
  return InputFrame{*grid,
                    std::move(voxelized.voxels),
                    {{},
                     cloud.points.size(),
                     cloud.non_finite_count,
                     cloud.clipped_color_count,
                     cloud.warning,
                     offset}};
}

// Returns an upper bound of the size of a file that holds only chain.
std::size_t compute_file_size(const EncodedChain& chain) {
  constexpr std::size_t max_file_overhead = 72, max_record_overhead = 16;
  Bytes records;
  for (const EncodedCloud& cloud : chain) write_frame_record(cloud.layers, ByteWriter(records));
  return max_file_overhead + max_record_overhead * chain.size() + records.size();
}

// Tells whether the lossless geometry of chain is as costly as that of a single depth camera.
bool has_noisy_geometry(const EncodedChain& chain) {
  constexpr double min_noisy_bits_per_voxel = 1.3;
  double bit_count = 0, voxel_count = 0;
  for (const EncodedCloud& cloud : chain) {
    const FrameUnits frame = make_frame_units(cloud.layers, Form::Delta);
    voxel_count += estimate_point_count(frame);
    for (const FrameUnit& unit : frame.units)
      bit_count += unit.role.kind == LayerKind::Geometry ? 8.0 * unit.payload_size : 0;
  }
  return bit_count > min_noisy_bits_per_voxel * voxel_count;
}

class ChainEncoder {
 public:
  ChainEncoder(const PlySequence& sequence, std::size_t first_index,
               const VxcEncodeOptions& options, const std::function<void(double)>& report_progress)
      : sequence_(sequence),
        first_index_(first_index),
        options_(options),
        report_progress_(report_progress),
        cached_frames_(std::min<std::size_t>(options.keyframe_interval,
                                             sequence.get_paths().size() - first_index)) {}

  // progress_share is the fraction of the remaining progress that this pass reports.
  Result<EncodedChain> encode_frames(const OperatingPoint& point, double progress_share = 1,
                                     std::size_t max_frame_count = SIZE_MAX) {
    VerifiedFrameEncoder encoder({.quality = options_.quality,
                                  .step_code_offset = point.step_code_offset,
                                  .max_base_layer_size = max_base_layer_size_,
                                  .voxels_per_slice = voxels_per_slice,
                                  .parallel_for = run_encoder_tasks});
    EncodedChain chain;
    std::optional<VoxelGrid> grid;
    for (std::size_t index = 0; index < std::min(cached_frames_.size(), max_frame_count); ++index) {
      const Result<InputFrame> frame = load_frame(index, grid);
      VOXCAST_RETURN_IF_ERROR(frame);
      grid = frame->grid;
      const Result<FrameLayers> layers = encoder.encode_frame(
          frame->voxels, *grid,
          {.capture_time = ClusterTime(from_seconds((first_index_ + index) / ply_frame_rate_hz)),
           .layer_limit = point.layer_limit,
           .rung_mask = top_rung});
      if (!layers) return describe_error(index, layers.error());
      EncodedCloud& cloud = chain.emplace_back(frame->description);
      for (const SharedLayer& layer : *layers) cloud.layers.push_back(keep_smaller_forms(*layer));
      report_progress_(progress_share * remaining_progress_);
    }
    remaining_progress_ *= 1 - progress_share;
    return chain;
  }

  Result<EncodedChain> encode_at_bitrate(double bitrate_mbps) {
    constexpr double max_base_layer_share = 0.85;
    const double max_frame_size = bitrate_mbps * frame_bytes_per_mbps;
    const double max_size = max_frame_size * cached_frames_.size();
    max_base_layer_size_ = static_cast<std::size_t>(std::clamp<double>(
        max_base_layer_share * max_frame_size, min_base_layer_cap, default_base_layer_cap));
    Result<EncodedChain> lossless_chain = encode_frames({}, pass_progress_share);
    if (!lossless_chain || compute_file_size(*lossless_chain) <= max_size) {
      report_progress_(remaining_progress_ * cached_frames_.size());
      return lossless_chain;
    }
    Result<EncodedChain> chain = find_fitting_chain(max_size, *lossless_chain);
    report_progress_(remaining_progress_ * cached_frames_.size());
    if (!chain || compute_file_size(*chain) <= max_size) return chain;
    return describe_error(
        0, {ErrorCode::LimitExceeded,
            fmt::format("bitrate {} is below the {:.2g} Mbit/s that the base layer needs",
                        bitrate_mbps,
                        compute_file_size(*chain) / frame_bytes_per_mbps / chain->size())});
  }

 private:
  // Chooses a point from estimates, encodes the chain at it, and scales the estimates by the
  // result. It ends when it chooses a point whose size is already known.
  Result<EncodedChain> find_fitting_chain(double max_size, const EncodedChain& lossless_chain) {
    const bool is_noisy = has_noisy_geometry(lossless_chain);
    std::map<OperatingPoint, EncodedChain> chains{{{}, lossless_chain}};
    for (OperatingPoint last_point;;) {
      const Result<double> last_estimate = estimate_file_size(last_point);
      VOXCAST_RETURN_IF_ERROR(last_estimate);
      const double correction = compute_file_size(chains[last_point]) / *last_estimate;
      const Result<OperatingPoint> point = choose_operating_point(
          max_size, is_noisy, [&](const OperatingPoint& trial) -> Result<std::size_t> {
            if (chains.contains(trial)) return compute_file_size(chains[trial]);
            const Result<double> estimate = estimate_file_size(trial);
            VOXCAST_RETURN_IF_ERROR(estimate);
            return static_cast<std::size_t>(correction * *estimate);
          });
      VOXCAST_RETURN_IF_ERROR(point);
      if (chains.contains(*point)) return std::move(chains[*point]);
      Result<EncodedChain> chain = encode_frames(*point, pass_progress_share);
      VOXCAST_RETURN_IF_ERROR(chain);
      last_point = *point;
      chains[last_point] = std::move(*chain);
    }
  }

  // Extrapolates from the key frame and the first deltas.
  Result<double> estimate_file_size(const OperatingPoint& point) {
    constexpr std::size_t sample_frame_count = 3;
    if (size_estimates_.contains(point)) return size_estimates_[point];
    const Result<EncodedChain> sample = encode_frames(point, 0, sample_frame_count);
    VOXCAST_RETURN_IF_ERROR(sample);
    const double key_size = compute_file_size({sample->front()});
    const double delta_size =
        (compute_file_size(*sample) - key_size) / std::max<std::size_t>(sample->size() - 1, 1);
    return size_estimates_[point] = key_size + delta_size * (cached_frames_.size() - 1);
  }

  Error describe_error(std::size_t index, const Error& error) const {
    return prepend_path(sequence_.get_paths()[first_index_ + index], error);
  }

  // Keeps frames for further passes: as many as fit max_cached_voxel_count.
  Result<InputFrame> load_frame(std::size_t index, const std::optional<VoxelGrid>& previous_grid) {
    constexpr std::size_t max_cached_voxel_count = 10'000'000;
    if (cached_frames_[index]) return *cached_frames_[index];
    CoordinateOffset offset = sequence_.get_offset();
    Result<PlyCloud> cloud = sequence_.read_frame(first_index_ + index, offset);
    if (cloud && !cloud->points.empty() &&
        cloud->max_rounding_error > max_rounding_fraction * *options_.voxel_size) {
      offset = center_offset(offset, cloud->points);
      cloud = sequence_.read_frame(first_index_ + index, offset);
    }
    VOXCAST_RETURN_IF_ERROR(cloud);
    Result<InputFrame> frame = voxelize_cloud(*cloud, *options_.voxel_size, previous_grid, offset);
    if (!frame) return describe_error(index, frame.error());
    loaded_voxel_count_ += frame->voxels.size();
    if (options_.bitrate_mbps && loaded_voxel_count_ <= max_cached_voxel_count)
      cached_frames_[index] = *frame;
    return frame;
  }

  const PlySequence& sequence_;
  std::size_t first_index_;
  const VxcEncodeOptions& options_;
  const std::function<void(double)>& report_progress_;
  std::vector<std::optional<InputFrame>> cached_frames_;  // One entry for each frame of the chain.
  std::map<OperatingPoint, double> size_estimates_;
  std::size_t loaded_voxel_count_ = 0;
  std::size_t max_base_layer_size_ = default_base_layer_cap;
  double remaining_progress_ = 1;  // Of each frame.
};

}  // namespace

Result<EncodedChain> encode_chain(const PlySequence& sequence, std::size_t first_index,
                                  const VxcEncodeOptions& options,
                                  const std::function<void(double)>& report_progress) {
  ChainEncoder encoder(sequence, first_index, options, report_progress);
  return options.bitrate_mbps ? encoder.encode_at_bitrate(*options.bitrate_mbps)
                              : encoder.encode_frames({});
}

}  // namespace voxcast
