#include "codec/encoder/fine_layer_encoder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "codec/ladder.h"

namespace voxcast::codec {
namespace {

constexpr std::size_t first_sliced_layer = 2;
// With more slices, a second parallel pass costs what it gains (journal/slices-in-the-codec.md).
constexpr int max_divided_box_count = 6;

bool holds_center(const Bounds& box, const Bounds& bounds) {
  for (int axis = 0; axis < 3; ++axis) {
    const float center = (bounds.min[axis] + bounds.max[axis]) / 2;
    if (center < box.min[axis] || center > box.max[axis]) return false;
  }
  return true;
}

}  // namespace

// The tasks read the trunk's tree, and none changes it.
void FineLayerEncoder::encode_layers(FrameState& frame, const ParallelFor& parallel_for) {
  frame_ = &frame;
  frame.trunk.load_levels(frame.plans[1].exact_level);
  plan_ = &planner_.start_frame(frame);
  const int box_count = frame.layers.size() > first_sliced_layer ? plan_->boxes.count : 0;
  summaries_.assign(box_count + frame.header.has_isolated_voxels, {});
  needed_layers_ = 0;
  rungs_ = {describe_rung({}, {.node_level = static_cast<std::uint8_t>(frame.base_level)},
                          frame.base_step_code)};
  for (std::size_t index = 1; index < frame.layers.size(); ++index) {
    const LayerPlan& plan = frame.plans[index];
    if (plan.is_sliced) frame.layers[index]->slices.assign(summaries_.size(), {});
    rungs_.push_back(describe_rung(rungs_, plan.role, plan.steps.luma_step_code));
    const unsigned higher_rungs = frame.rung_mask >> index;
    if ((index + 1 == frame.layers.size() ? higher_rungs : higher_rungs & 1) != 0)
      needed_layers_ |= get_rung_layers(static_cast<int>(index), plan.role);
  }
  forms_ = plan_forms(frame.ladder, frame.plans, needed_layers_, *frame.source, options_);

  slice_tasks_.clear();
  for (int index = 0; index < box_count; ++index) slice_tasks_.push_back(plan_slice(index));
  // A task's cost is the number of cells that a whole slice encodes in the same time.
  const double cell_count = frame.get_cells().size();
  std::vector<Task> tasks = {{cell_count / 40, [&] { planner_.plan_next_frame(frame); }},
                             {cell_count / 200, [&] { encode_trunk(); }}};
  if (frame.header.has_isolated_voxels && box_count > 0)
    tasks.push_back({cell_count, [&] { encode_isolated_voxels(); }});
  if (parallel_for && box_count <= max_divided_box_count) {
    add_group_tasks(parallel_for, tasks);
  } else {
    add_slice_tasks(tasks);
  }
  run_tasks(std::move(tasks), parallel_for);

  if (box_count == 0 || !frame.ladder.is_live) return;
  if (frame.header.has_isolated_voxels) describe_slice(box_count, typical_luma_variances);
  frame.layers[1]->slice_table = serialize_slice_table(
      summaries_, static_cast<int>(frame.layers.size()), frame.header.grid.voxel_size);
}

// Starts the tasks in descending order of cost, whatever order parallel_for uses for its indices.
void FineLayerEncoder::run_tasks(std::vector<Task> tasks, const ParallelFor& parallel_for) {
  std::ranges::stable_sort(tasks, std::greater(), &Task::cost);
  std::atomic<std::size_t> next_index = 0;
  const auto run_task = [&](int) { tasks[next_index++].run(); };
  if (parallel_for && tasks.size() > 1) parallel_for(static_cast<int>(tasks.size()), run_task);
  while (next_index < tasks.size()) run_task(0);
}

// One task encodes all layers of a slice, whose data then stays in the cache.
void FineLayerEncoder::add_slice_tasks(std::vector<Task>& tasks) {
  for (int index = 0; index < std::ssize(slice_tasks_); ++index) {
    tasks.push_back({1.0 * plan_->slices[index].cell_count, [this, index] {
                       const RegionTask& task = slice_tasks_[index];
                       const auto encoder = region_encoders_.acquire_object(options_);
                       encoder->load_slice(frame_->trunk, task);
                       encoder->analyze_slice(frame_->header.grid, task, summaries_[index]);
                       for (const std::span<const UnitTask> units : task.list_groups())
                         encoder->encode_group(task, units);
                       finish_slice(index);
                     }});
  }
}

// Each group loads its slice again, which takes more CPU time, but less than half the latency.
void FineLayerEncoder::add_group_tasks(const ParallelFor& parallel_for, std::vector<Task>& tasks) {
  std::vector<Task> analysis_tasks;
  for (int index = 0; index < std::ssize(slice_tasks_); ++index) {
    const RegionTask& task = slice_tasks_[index];
    const double cell_count = plan_->slices[index].cell_count;
    const std::vector<std::span<const UnitTask>> groups = task.list_groups();
    remaining_group_counts_[index] = groups.size();
    const auto load_slice = [this, &task] {
      auto encoder = region_encoders_.acquire_object(options_);
      encoder->load_slice(frame_->trunk, task);
      return encoder;
    };
    analysis_tasks.push_back({cell_count, [=, this, &task] {
                                load_slice()->analyze_slice(frame_->header.grid, task,
                                                            summaries_[index]);
                              }});
    for (const std::span<const UnitTask> units : groups) {
      const LayerRole& role = units.front().plan->role;
      // A track at the voxel level takes about a quarter of a slice's time, and the geometry of
      // that level an eighth. Each coarser level takes a quarter as long.
      const double share =
          std::ldexp(role.kind == LayerKind::Geometry ? 0.125 : 0.25, -2 * role.node_level);
      tasks.push_back({cell_count * share * static_cast<double>(units.size()), [=, this, &task] {
                         load_slice()->encode_group(task, units);
                         if (--remaining_group_counts_[index] == 0) finish_slice(index);
                       }});
    }
  }
  run_tasks(std::move(analysis_tasks), parallel_for);
}

void FineLayerEncoder::encode_trunk() const {
  EncodedSlice& slice = start_unit(1, 0);
  for (Bytes* payload : {&slice.key_payload, &slice.fast_payload}) {
    if (!payload->empty()) write_slice_tree(plan_->tree, ByteWriter(*payload));
  }
  int level = frame_->base_level;
  for (; level > frame_->plans[1].exact_level; --level) frame_->trunk.write_level(level, slice);
  slice.point_count = frame_->trunk.get_tree()[level].node_count;
  frame_->write_checksums(*frame_->layers[1], 0);
}

RegionTask FineLayerEncoder::plan_slice(int slice_index) {
  RegionHistory& history = slice_histories_[slice_index];
  const SlicePlan::Slice& slice = plan_->slices[slice_index];
  if (slice.is_new) history = {};
  RegionTask task{.box = plan_->boxes.boxes[slice_index],
                  .history = &history,
                  .frame_index = frame_->frame_index};
  for (int index = first_sliced_layer; index < std::ssize(frame_->layers); ++index) {
    if ((needed_layers_ >> index & 1) == 0) continue;
    const LayerPlan& plan = frame_->plans[index];
    // A head is small, and the viewers near it get its highest tracks.
    const bool may_have_delta = (forms_.delta_layers >> index & 1) != 0 ||
                                (slice.is_head && plan.role.kind == LayerKind::ColorTrack);
    task.units.push_back({index, &plan,
                          frame_->plans[index - plan.role.parent_distance].exact_level,
                          &start_unit(index, slice_index), may_have_delta});
  }
  return task;
}

void FineLayerEncoder::finish_slice(int slice_index) {
  const RegionTask& task = slice_tasks_[slice_index];
  task.store_units();
  for (const UnitTask& unit : task.units) unit.output->bounds = summaries_[slice_index].bounds;
  write_checksums(slice_index);
  describe_slice(slice_index, task.history->luma_variances.value_or(typical_luma_variances));
}

void FineLayerEncoder::describe_slice(int slice_index, const LumaVariances& variances) {
  SliceSummary& summary = summaries_[slice_index];
  for (const PriorityBox& box : options_.priority_boxes) {
    if (summary.trunk_point_count > 0 && holds_center(box.bounds, summary.bounds))
      summary.priority = std::max(summary.priority, box.priority);
  }
  if (slice_index < plan_->boxes.count && plan_->slices[slice_index].is_head)
    summary.priority *= head_priority;
  for (std::size_t index = 0; index < rungs_.size(); ++index)
    summary.errors[index] =
        predict_rung_errors(rungs_[index], variances, frame_->header.grid.voxel_size);
}

void FineLayerEncoder::write_checksums(int slice_index) const {
  for (const auto& layer : std::span(frame_->layers).subspan(first_sliced_layer))
    frame_->write_checksums(*layer, slice_index);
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
  write_checksums(plan_->boxes.count);
}

EncodedSlice& FineLayerEncoder::start_unit(std::size_t layer_index, int slice_index) const {
  EncodedSlice& slice = frame_->layers[layer_index]->slices[slice_index];
  slice.key_payload.resize(sizeof(Checksum));
  if ((forms_.fast_layers >> layer_index & 1) != 0) slice.fast_payload.resize(sizeof(Checksum));
  return slice;
}

}  // namespace voxcast::codec
