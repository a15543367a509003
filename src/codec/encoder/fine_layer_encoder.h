#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <vector>

#include "codec/encoder/frame_state.h"
#include "codec/encoder/object_pool.h"
#include "codec/encoder/region_encoder.h"
#include "codec/encoder/slice_planner.h"
#include "codec/slice_summary.h"

namespace voxcast::codec {

// Encodes the layers above the base layer, and keeps the references of their delta forms.
class FineLayerEncoder {
 public:
  // options must outlive the encoder.
  explicit FineLayerEncoder(const FrameEncoderOptions& options)
      : options_(options), planner_(options) {}

  // Cuts frame's layers into slices, and completes them. parallel_for may be empty.
  void encode_layers(FrameState& frame, const ParallelFor& parallel_for);

 private:
  struct Task {
    double cost;  // Only orders the tasks.
    std::function<void()> run;
  };

  static void run_tasks(std::vector<Task> tasks, const ParallelFor& parallel_for);
  void encode_trunk() const;
  RegionTask plan_slice(int slice_index);
  // Both append the tasks that complete every slice.
  void add_slice_tasks(std::vector<Task>& tasks);
  void add_group_tasks(const ParallelFor& parallel_for, std::vector<Task>& tasks);
  void finish_slice(int slice_index);
  void encode_isolated_voxels() const;
  EncodedSlice& start_unit(std::size_t layer_index, int slice_index) const;
  void write_checksums(int slice_index) const;
  void describe_slice(int slice_index, const LumaVariances& variances);

  const FrameEncoderOptions& options_;
  SlicePlanner planner_;
  std::array<RegionHistory, max_box_count> slice_histories_;
  ObjectPool<RegionEncoder> region_encoders_;

  // Valid within encode_layers().
  FrameState* frame_ = nullptr;
  const SlicePlan* plan_ = nullptr;
  LayerMask needed_layers_ = 0;
  FormPlan forms_;
  std::vector<RungDescription> rungs_;
  std::vector<SliceSummary> summaries_;
  std::vector<RegionTask> slice_tasks_;
  std::array<std::atomic<std::size_t>, max_box_count> remaining_group_counts_;
};

}  // namespace voxcast::codec
