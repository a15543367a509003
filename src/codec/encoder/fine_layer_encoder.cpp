#include "codec/encoder/fine_layer_encoder.h"

#include <utility>

#include "codec/ladder.h"

namespace voxcast::codec {

// One task encodes all layers of a slice: its data stays in the cache, and threads join only once.
// The tasks read the trunk's tree, and none changes it.
void FineLayerEncoder::encode_layers(FrameState& frame, const ParallelFor& parallel_for) {
  frame_ = &frame;
  needed_layers_ = 0;
  for (std::size_t index = 1; index < frame.layers.size(); ++index) {
    const LayerPlan& plan = frame.plans[index];
    if (!plan.is_sliced) frame.trunk.load_levels(plan.exact_level);
    const unsigned higher_rungs = frame.rung_mask >> index;
    if ((index + 1 == frame.layers.size() ? higher_rungs : higher_rungs & 1) != 0)
      needed_layers_ |= get_rung_layers(static_cast<int>(index), plan.role);
  }
  forms_ = plan_forms(frame.ladder, frame.plans, needed_layers_, *frame.source, options_);
  const int slice_count = frame.header.partition.slice_count;
  const int task_count = slice_count + 2 + frame.header.has_isolated_voxels;
  const auto run_task = [&](int index) {
    if (index <= slice_count) return encode_region(index < slice_count, index % slice_count);
    index == slice_count + 1 ? encode_trunk_geometry() : encode_isolated_voxels();
  };
  if (parallel_for) return parallel_for(task_count, run_task);
  for (int index = 0; index < task_count; ++index) run_task(index);
}

void FineLayerEncoder::encode_region(bool is_sliced, int slice_index) {
  RegionTask task{.box = is_sliced ? frame_->header.partition.get_box(slice_index) : VoxelBox{},
                  .history = is_sliced ? &slice_histories_[slice_index] : &trunk_history_,
                  .frame_index = frame_->frame_index};
  for (int index = 1; index < std::ssize(frame_->layers); ++index) {
    const LayerPlan& plan = frame_->plans[index];
    if (plan.is_sliced != is_sliced || (needed_layers_ >> index & 1) == 0 ||
        (!is_sliced && plan.role.kind == LayerKind::Geometry))
      continue;
    task.units.push_back(
        {index, &plan, &start_unit(index, slice_index), (forms_.delta_layers >> index & 1) != 0});
  }
  if (task.units.empty()) return;
  region_encoders_.acquire_object(options_)->encode_region(frame_->trunk, frame_->header.grid,
                                                           task);
}

void FineLayerEncoder::encode_trunk_geometry() const {
  const std::vector<LayerPlan>& plans = frame_->plans;
  int level = frame_->base_level;
  for (std::size_t index = 1; index < frame_->layers.size() && !plans[index].is_sliced; ++index) {
    if (plans[index].role.kind != LayerKind::Geometry) continue;
    EncodedSlice& slice = start_unit(index, 0);
    for (; level > plans[index].exact_level; --level) frame_->trunk.write_level(level, slice);
    slice.point_count = frame_->trunk.get_tree()[level].node_count;
  }
}

// The last geometry layer has every second isolated voxel, and each track after it has the others.
void FineLayerEncoder::encode_isolated_voxels() const {
  const std::vector<LayerPlan>& plans = frame_->plans;
  const std::vector<MortonVoxel>& all_voxels = frame_->source->isolated_voxels;
  std::vector<Position> positions;
  for (const MortonVoxel& voxel : all_voxels) positions.push_back(from_morton_code(voxel.code));
  EncodedSlice slice{.key_payload = Bytes(sizeof(Checksum)),
                     .bounds = compute_bounds(positions, 0, frame_->header.grid)};
  for (std::size_t index = 1, part = 0; index < frame_->layers.size(); ++index) {
    if (!plans[index].is_sliced || (needed_layers_ >> index & 1) == 0) continue;
    EncodedSlice& output = frame_->layers[index]->slices.back() = slice;
    if (plans[index].exact_level > 0) continue;
    std::vector<MortonVoxel> voxels;
    for (std::size_t voxel = part; voxel < all_voxels.size(); voxel += 2)
      voxels.push_back(all_voxels[voxel]);
    write_isolated_voxels(voxels, plans.back().steps.luma_step_code, output.key_payload);
    output.point_count = std::exchange(part, 1) == 0 ? voxels.size() : all_voxels.size();
  }
}

EncodedSlice& FineLayerEncoder::start_unit(std::size_t layer_index, int slice_index) const {
  EncodedSlice& slice = frame_->layers[layer_index]->slices[slice_index];
  slice.key_payload.resize(sizeof(Checksum));
  if ((forms_.fast_layers >> layer_index & 1) != 0) slice.fast_payload.resize(sizeof(Checksum));
  return slice;
}

}  // namespace voxcast::codec
