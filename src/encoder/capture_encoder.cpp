#include "encoder/capture_encoder.h"

#include <algorithm>

#include "encoder/tiles/floor_cells.h"

namespace voxcast {
namespace {

// journal/capture-pipeline.md has the time and the bytes that this trades.
constexpr double min_delta_saving = 0.1;
constexpr std::size_t max_delta_point_count = 650'000;
// A smaller base layer reaches more viewers of a relay that has lost egress capacity.
constexpr double base_layer_target_fraction = 0.5;

// Scales the codec's default cap, which leaves room for packet headers on a default stage.
std::size_t compute_base_layer_cap(const StageRecord& stage) {
  const auto get_frame_budget = [](const StageRecord& record) {
    return record.base_layer_cap_mbps / record.frame_rate_hz;
  };
  const double ratio = get_frame_budget(stage) / get_frame_budget({});
  return std::max(min_base_layer_cap, static_cast<std::size_t>(ratio * default_base_layer_cap));
}

// A setting that this release cannot apply must not stop the stage.
std::vector<PriorityBox> convert_priority_boxes(const StageRecord& stage) {
  std::vector<PriorityBox> boxes;
  for (const auto& [from_m, to_m, priority] : stage.priority_boxes) {
    if (boxes.size() == max_priority_box_count) break;
    PriorityBox& box = boxes.emplace_back();
    box.priority = static_cast<std::uint8_t>(std::clamp(priority, 1, max_box_priority));
    for (int axis = 0; axis < 3; ++axis) {
      box.bounds.min[axis] = static_cast<float>(std::min(from_m[axis], to_m[axis]));
      box.bounds.max[axis] = static_cast<float>(std::max(from_m[axis], to_m[axis]));
    }
  }
  return boxes;
}

FrameParameters describe_frame(const FusedFrame& frame, FrameParameters parameters) {
  parameters.is_subsample = frame.is_subsample;
  parameters.source_level = frame.node_level;
  return parameters;
}

}  // namespace

CaptureEncoder::CaptureEncoder(const StageRecord& stage, StreamId stream_id,
                               const ParallelFor& parallel_for)
    : fuser_({.volume_m = stage.volume_m,
              .voxel_size_m = stage.voxel_size_m,
              .parallel_for = parallel_for}),
      encoder_({.stream_id = stream_id,
                .quality = stage.color_quality,
                .max_base_layer_size = compute_base_layer_cap(stage),
                .base_layer_target_fraction = base_layer_target_fraction,
                .min_delta_saving = min_delta_saving,
                .parallel_for = parallel_for,
                .cell_level = compute_cell_level(stage),
                .max_delta_point_count = max_delta_point_count,
                .has_fast_forms = true,
                .priority_boxes = convert_priority_boxes(stage)}) {
  if (const int node_level = compute_cell_level(stage) - 4; node_level > 0)
    coarse_fuser_.emplace(
        FusionOptions{stage.volume_m, stage.voxel_size_m, parallel_for, node_level});
}

Status CaptureEncoder::encode_images(std::span<const RigImage> images,
                                     const FrameParameters& parameters,
                                     const LayerCallback& emit_layer) {
  return encode_frame(fuse_images(images, parameters), parameters, emit_layer);
}

FusedFrame CaptureEncoder::fuse_images(std::span<const RigImage> images,
                                       const FrameParameters& parameters,
                                       std::vector<Voxel> recycled_voxels) {
  if (parameters.layer_limit <= max_unfused_layer_count) return fuser_.subsample_images(images);
  const bool is_coarse =
      coarse_fuser_ && parameters.tile && parameters.layer_limit <= max_coarse_layer_count;
  is_coarse_ = is_coarse;
  return (is_coarse ? *coarse_fuser_ : fuser_).fuse_images(images, std::move(recycled_voxels));
}

Status CaptureEncoder::encode_frame(const FusedFrame& frame, const FrameParameters& parameters,
                                    const LayerCallback& emit_layer) {
  return encoder_.encode(frame.voxels, frame.grid, describe_frame(frame, parameters), emit_layer);
}

Result<FineLayerJob> CaptureEncoder::encode_base_layer(const FusedFrame& frame,
                                                       const FrameParameters& parameters,
                                                       const LayerCallback& emit_layer) {
  return encoder_.encode_base_layer(frame.voxels, frame.grid, describe_frame(frame, parameters),
                                    emit_layer);
}

Result<FrameLayers> CaptureEncoder::encode_images(std::span<const RigImage> images,
                                                  const FrameParameters& parameters) {
  FrameLayers layers;
  VOXCAST_RETURN_IF_ERROR(encode_images(
      images, parameters, [&](SharedLayer layer) { layers.push_back(std::move(layer)); }));
  return layers;
}

}  // namespace voxcast
