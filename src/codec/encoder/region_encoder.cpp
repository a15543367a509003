#include "codec/encoder/region_encoder.h"

#include <algorithm>
#include <utility>

#include "codec/bitstream/unit_checksum.h"
#include "codec/color/color_prediction.h"
#include "codec/ladder.h"

namespace voxcast::codec {
namespace {

bool is_track(const UnitTask& unit) { return unit.plan->role.kind == LayerKind::ColorTrack; }

// True if unit would try a delta form in the frame that is frame_offset after that of task.
bool is_delta_due(const RegionTask& task, const UnitTask& unit, int frame_offset) {
  if (task.history->memo.is_at_rest()) return is_track(unit);
  return unit.may_have_delta && task.frame_index + frame_offset >=
                                    task.history->units[unit.layer_index].next_delta_frame_index;
}

bool can_try_delta(const RegionTask& task, const UnitTask& unit) {
  const RegionHistory::Unit& track = task.history->units[unit.layer_index];
  return is_delta_due(task, unit, 0) && track.frame_index == task.frame_index - 1;
}

// The key form of geometry and the leaves of a predicted track depend on the surroundings.
bool can_repeat(const SliceMemo& memo, const UnitTask& unit) {
  return !memo.units.empty() &&
         (memo.has_same_surroundings() ||
          (is_track(unit) && unit.plan->role.node_level == unit.plan->exact_level));
}

// The key and fast forms are those of the memo's frame, and an empty delta form repeats that frame.
void repeat_unit(const RegionTask& task, const UnitTask& unit) {
  const SliceMemo& memo = task.history->memo;
  *unit.output = memo.units[&unit - task.units.data()];
  RegionHistory::Unit& history = task.history->units[unit.layer_index];
  const bool has_reference = history.frame_index == memo.frame_index;
  if (has_reference) history.frame_index = task.frame_index;
  const bool has_delta = has_reference && memo.frame_index == task.frame_index - 1;
  unit.output->delta_payload.assign(has_delta ? sizeof(Checksum) : 0, 0);
}

std::vector<std::uint64_t> list_settings(const Region& region, const RegionTask& task) {
  std::vector<std::uint64_t> settings;
  const auto add_values = [&](auto... values) { (settings.push_back(values), ...); };
  add_values(region.get_upsampler_model(), region.get_cell_colors().level);
  for (const auto& [layer_index, plan, parent_level, output, may_have_delta] : task.units) {
    add_values(layer_index, pack_layer_role(plan->role), plan->exact_level,
               plan->steps.luma_step_code, plan->steps.chroma_step_code,
               output->fast_payload.size());
  }
  return settings;
}

}  // namespace

std::vector<std::span<const UnitTask>> RegionTask::list_groups() const {
  std::vector<std::span<const UnitTask>> groups;
  for (auto unit = units.begin(), end = unit; unit != units.end(); unit = end) {
    end = std::find_if(unit + 1, units.end(), [&](const UnitTask& other) {
      return !is_track(*unit) || !is_track(other) ||
             other.plan->role.node_level != unit->plan->role.node_level;
    });
    groups.emplace_back(unit, end);
  }
  return groups;
}

void RegionTask::store_units() const {
  SliceMemo& memo = history->memo;
  memo.units.resize(memo.is_at_rest() ? units.size() : 0);
  for (std::size_t index = 0; index < memo.units.size(); ++index)
    memo.units[index] = *units[index].output;
  memo.frame_index = frame_index;
}

void RegionEncoder::analyze_slice(const VoxelGrid& grid, const RegionTask& task,
                                  SliceSummary& summary) {
  const NodeTree& tree = source_.get_tree();
  const int level = source_.get_region().get_exact_level();
  summary.trunk_point_count = tree[level].node_count;
  summary.bounds = compute_bounds(tree[level].get_positions(), level, grid);
  SliceMemo& memo = task.history->memo;
  memo.start_frame(source_, task.box, list_settings(source_.get_region(), task));
  plan_motion(task);
  if (!memo.units.empty() || summary.trunk_point_count == 0 || task.units.empty()) return;
  source_.load_levels(task.units.back().plan->role.node_level + 1);
  update_luma_variances(*task.history);
}

void RegionEncoder::encode_group(const RegionTask& task, std::span<const UnitTask> units) {
  const UnitTask& first = units.front();
  if (can_repeat(task.history->memo, first)) {
    for (const UnitTask& unit : units) repeat_unit(task, unit);
    return;
  }
  const int node_level = first.plan->role.node_level;
  source_.load_levels(node_level);
  if (!is_track(first)) {
    encode_geometry(task, first);
  } else if (node_level < first.plan->exact_level) {
    encode_predicted_tracks(task, units);
  } else {
    encode_tracks(task, units, source_.load_colors(node_level));
  }
}

void RegionEncoder::encode_geometry(const RegionTask& task, const UnitTask& unit) {
  const int parent_level = unit.parent_level;
  const int node_level = unit.plan->role.node_level;
  for (int level = parent_level; level > node_level; --level)
    source_.write_level(level, *unit.output);
  unit.output->point_count = source_.get_tree()[node_level].node_count;
  if (parent_level != node_level + 1 || unit.output->point_count == 0) return;
  RegionHistory::Unit& history = task.history->units[unit.layer_index];
  if (history.frame_index == task.frame_index - 1)
    source_.write_level_delta(history.geometry, *unit.output);
  history.geometry.assign_level(source_.get_region(), parent_level);
  history.frame_index = task.frame_index;
}

// Smooths the variances over frames, since the noise of one frame's sample would make viewers
// switch rungs.
void RegionEncoder::update_luma_variances(RegionHistory& history) const {
  constexpr float new_weight = 0.125F;
  const LumaVariances variances = source_.measure_luma_variances();
  LumaVariances& means = history.luma_variances.emplace(history.luma_variances.value_or(variances));
  for (std::size_t level = 0; level < means.size(); ++level)
    means[level] += new_weight * (variances[level] - means[level]);
}

void RegionEncoder::plan_motion(const RegionTask& task) {
  RegionHistory& history = *task.history;
  for (const UnitTask& unit : task.units) history.units[unit.layer_index].motion.grid = nullptr;
  const auto is_due_next = [&](const UnitTask& unit) { return is_delta_due(task, unit, 1); };
  if (std::ranges::none_of(task.units, is_due_next)) return;
  MotionGrid& grid = history.motion_grid;
  if (history.memo.is_at_rest()) {
    const int cell_level = source_.get_region().get_cell_colors().level;
    grid.assign_blocks(source_.get_tree(), std::min(cell_level + 3, max_level));
  } else {
    if (!estimate_motion(task)) return;
    grid = motion_estimator_.get_grid();
  }
  for (const UnitTask& unit : task.units) {
    const int leaf_level = unit.plan->role.node_level;
    if (!can_try_delta(task, unit) || !is_valid_block_level(grid.block_level, leaf_level)) continue;
    MotionField& motion = history.units[unit.layer_index].motion;
    if (history.memo.is_at_rest()) {
      motion.vectors.assign(grid.vertices.size(), Int16x4{});
    } else {
      motion = motion_estimator_.quantize_motion(history.motion, leaf_level,
                                                 get_step(unit.plan->steps.luma_step_code));
    }
    motion.grid = &grid;
  }
}

bool RegionEncoder::estimate_motion(const RegionTask& task) {
  // With fewer of the finest nodes for each cell, the vectors would cost more than they save.
  constexpr std::uint32_t min_nodes_per_cell = 2;
  const int cell_level = source_.get_region().get_cell_colors().level;
  // The fine motion field is not worth its cost if all tracks use only the trunk's geometry.
  const bool is_fine = task.units.back().plan->exact_level < cell_level - 1;
  const int finest_level = cell_level - (is_fine ? 3 : 1);
  NodeTree& tree = source_.get_tree();
  source_.load_levels(finest_level - 1);
  if (tree[finest_level].node_count <= min_nodes_per_cell * tree[cell_level].node_count)
    return false;

  RegionHistory& history = *task.history;
  motion_estimator_.start_frame(tree, finest_level, cell_level, source_.load_colors(finest_level));
  const bool has_motion =
      history.motion_frame_index == task.frame_index - 1 &&
      std::ssize(history.motion.levels) == cell_level - finest_level + 1 &&
      std::ranges::any_of(task.units, [&](const auto& unit) { return can_try_delta(task, unit); });
  if (has_motion)
    motion_estimator_.estimate_motion(history.motion,
                                      std::min(cell_level + (is_fine ? 1 : 2), max_level));
  motion_estimator_.finish_frame(history.motion);
  history.motion_frame_index = task.frame_index;
  return has_motion;
}

void RegionEncoder::encode_predicted_tracks(const RegionTask& task,
                                            std::span<const UnitTask> units) {
  NodeTree& tree = source_.get_tree();
  const int level = units[0].plan->exact_level;
  const int leaf_level = units[0].plan->role.node_level;
  const auto swap_geometry = [&] {
    std::swap(tree[level].children, exact_children_);
    for (int index = leaf_level; index < level; ++index)
      std::swap(tree[index], exact_levels_[index - leaf_level]);
  };
  swap_geometry();
  tree[level].children.occupancy.reserve(tree[level].node_count);
  for (int parent_level = level; parent_level > leaf_level; --parent_level) {
    source_.get_region().predict_children(parent_level);
    tree.add_children(parent_level);
  }
  transfer_child_colors(tree[level].node_count, exact_children_, source_.load_colors(level - 1),
                        tree[level].children, tree[level - 1].colors.data());
  if (leaf_level < level - 1) {
    source_.get_region().interpolate_colors(level - 1, leaf_level);
    resampler_.resample_colors(exact_levels_[0].get_positions(), source_.load_colors(leaf_level),
                               tree[leaf_level]);
  }
  encode_tracks(task, units, tree[leaf_level].colors.data());
  swap_geometry();
}

void RegionEncoder::encode_tracks(const RegionTask& task, std::span<const UnitTask> units,
                                  ColorVector* colors) {
  const int leaf_level = units[0].plan->role.node_level;
  const std::uint32_t leaf_count = source_.get_tree()[leaf_level].node_count;
  if (leaf_count == 0) return;
  track_encoder_.set_error_bounded(units[0].plan->exact_level == 0);
  for (const UnitTask& unit : units) unit.output->point_count = leaf_count;
  // A smaller track decodes too quickly to pay for the bytes of blocks.
  constexpr std::uint32_t min_block_track_leaf_count = 16'000;
  const bool is_at_rest = task.history->memo.is_at_rest();
  if (is_at_rest && leaf_count >= min_block_track_leaf_count)
    return encode_block_tracks(task, units, colors);
  track_encoder_.assign_colors(
      source_.get_tree(), leaf_level, colors,
      is_at_rest ? no_cell_colors : source_.get_region().get_cell_colors());
  for (const UnitTask& unit : units) {
    task.history->units[unit.layer_index].blocks.clear();
    if (is_at_rest) write_track_marker(independent_track_marker, *unit.output);
    track_encoder_.set_leaves_needed(is_delta_due(task, unit, 1));
    if (task.history->units[unit.layer_index].motion.grid != nullptr) {
      encode_with_reference(task, unit);
    } else {
      track_encoder_.encode_track(unit.plan->steps, *unit.output);
    }
    if (!is_delta_due(task, unit, 1)) continue;
    RegionHistory::Unit& track = task.history->units[unit.layer_index];
    track.leaves.assign_leaves(source_.get_tree(), leaf_level);
    track.frame_index = task.frame_index;
  }
}

void RegionEncoder::encode_block_tracks(const RegionTask& task, std::span<const UnitTask> units,
                                        const ColorVector* colors) {
  const Region& region = source_.get_region();
  const int leaf_level = units[0].plan->role.node_level;
  const int block_level = get_track_block_level(leaf_level, region.get_cell_colors().level);
  for (const UnitTask& unit : units) {
    RegionHistory::Unit& track = task.history->units[unit.layer_index];
    EncodedSlice& output = *unit.output;
    const bool has_reference =
        can_try_delta(task, unit) && is_valid_block_level(block_level, leaf_level);
    if (has_reference) output.delta_payload = output.key_payload;
    write_track_marker(block_track_marker, output);
    block_encoder_.encode_track(
        region, leaf_level, colors, track_encoder_,
        {unit.plan->steps, has_reference ? &track.leaves : nullptr, track.blocks, output});
    if (output.delta_payload.size() >= output.key_payload.size()) output.delta_payload.clear();
  }
  // This loop overwrites the tree's colors, which the previous loop may have read, so the two
  // cannot be merged.
  for (const UnitTask& unit : units) {
    RegionHistory::Unit& track = task.history->units[unit.layer_index];
    copy_decoded_colors(track.blocks, source_.get_tree()[leaf_level]);
    track.leaves.assign_leaves(source_.get_tree(), leaf_level);
    track.frame_index = task.frame_index;
    track.failure_count = 0;
    track.next_delta_frame_index = task.frame_index + 1;
  }
}

void RegionEncoder::encode_with_reference(const RegionTask& task, const UnitTask& unit) {
  // One failure may be a scene cut or a flash, so only repeated ones pause the delta forms.
  constexpr int pause_frame_counts[] = {0, 0, 3, 7, 15};
  RegionHistory::Unit& track = task.history->units[unit.layer_index];
  EncodedSlice& output = *unit.output;
  output.delta_payload = output.key_payload;
  track_encoder_.encode_track(unit.plan->steps, track.leaves, track.motion, output);
  const double saving =
      1 - static_cast<double>(output.delta_payload.size()) / output.key_payload.size();
  if (saving <= 0) output.delta_payload.clear();
  const bool has_failed = min_delta_saving_ > 0 && saving < min_delta_saving_;
  track.failure_count =
      has_failed ? std::min<int>(track.failure_count + 1, std::size(pause_frame_counts) - 1) : 0;
  track.next_delta_frame_index = task.frame_index + 1 + pause_frame_counts[track.failure_count];
}

}  // namespace voxcast::codec
