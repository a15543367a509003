#include "delivery/receiver/job_planner.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace voxcast {
namespace {

// Without hints, the upsampled points grow by at most this factor a frame, so they do not follow
// the cost of each frame.
constexpr double upsampling_growth = 1.04;
// With hints, a slice keeps its level against one that is ahead by up to this many ranks, and a
// finer level must leave this fraction of the points that upsampling may add.
constexpr int held_rank_bonus = SliceHint::ranks_per_level / 4;
constexpr double new_level_margin = 0.05;
// Upsampling may add this many times the points that were planned.
constexpr double max_plan_error = 1.25;

std::uint32_t get_point_budget(const JobLimits& limits) {
  return limits.max_point_count > 0
             ? std::min<std::uint32_t>(limits.max_point_count, max_frame_point_count)
             : max_frame_point_count;
}

// Returns none if they are for another number of slices than the frame has.
std::span<const SliceHint> get_valid_hints(const PendingFrame& pending) {
  const auto is_covered = [&](const FrameUnit& unit) {
    return unit.slice_count == 1 || unit.slice_count == pending.hints.size();
  };
  if (pending.frame.units.front().slice_count > 1 ||
      !std::ranges::all_of(pending.frame.units, is_covered))
    return {};
  return pending.hints;
}

}  // namespace

// The second share is that of estimate_point_count().
double JobPlanner::PointTally::count_points() const {
  return fine_count + trunk_count * std::max(coarse_area_share, coarse_slice_share);
}

int JobPlanner::plan_job(const PendingFrame& pending, const DecodedUnits& reference,
                         const JobLimits& limits, FrameUnits& frame) {
  hints_ = get_valid_hints(pending);
  area_sum_ = 1e-9;
  for (const SliceHint& hint : hints_) area_sum_ += hint.area;
  frame.frame_id = pending.frame.frame_id;
  frame.reference_time = pending.frame.reference_time;
  frame.upsampling_depths.reset();
  const int intact_layer_count = select_units(pending, reference, limits, frame);
  if (hints_.empty() || frame.units.back().slice_count == 1) {
    plan_uniform_upsampling(limits, frame);
  } else {
    plan_upsampling_by_rank(limits, frame);
  }
  return intact_layer_count;
}

int JobPlanner::select_units(const PendingFrame& pending, const DecodedUnits& reference,
                             const JobLimits& limits, FrameUnits& frame) {
  frame.units.clear();
  units_ = {.frame_id = pending.frame.frame_id};
  unit_cost_ = 0;
  tally_ = {};
  top_units_.fill(nullptr);
  ordered_units_.clear();
  for (const FrameUnit& unit : pending.frame.units) ordered_units_.push_back(&unit);
  // In layer order, the first units to be dropped would be the colors of the nearest slices.
  if (!hints_.empty()) {
    std::ranges::sort(ordered_units_, {}, [&](const FrameUnit* unit) {
      const int rank = unit->slice_count > 1 ? hints_[unit->slice_index].rank : -1;
      return std::tuple(rank, unit->slice_index, unit);
    });
  }

  int intact_layer_count = pending.count_prefix_layers();
  for (const FrameUnit* unit : ordered_units_) {
    if ((units_.slices[unit->layer_index] >> unit->slice_index & 1) != 0) continue;  // Other form.
    const double cost = get_decode_cost(*unit);
    const PointTally tally = tally_unit(*unit);
    const bool exceeds_limit =
        unit_cost_ + cost > limits.max_cost ||
        (limits.max_point_count > 0 && tally.count_points() > get_point_budget(limits));
    if ((unit->layer_index > 0 && exceeds_limit) ||
        !is_unit_decodable(*unit, pending.frame.reference_time, units_, reference)) {
      intact_layer_count = std::min<int>(intact_layer_count, unit->layer_index);
      continue;
    }
    frame.units.push_back(*unit);
    units_.add_unit(*unit);
    unit_cost_ += cost;
    tally_ = tally;
    (unit->slice_count > 1 ? top_units_[unit->slice_index] : trunk_unit_) = unit;
  }
  if (!hints_.empty()) {
    std::ranges::sort(frame.units, {}, [](const FrameUnit& unit) {
      return std::pair(unit.layer_index, unit.slice_index);
    });
  }
  return intact_layer_count;
}

JobPlanner::PointTally JobPlanner::tally_unit(const FrameUnit& unit) const {
  PointTally tally = tally_;
  if (unit.slice_count == 1) {
    tally.trunk_count = unit.point_count;
    return tally;
  }
  tally.fine_count += unit.point_count;
  if (const FrameUnit* replaced = top_units_[unit.slice_index]) {
    tally.fine_count -= replaced->point_count;
    return tally;
  }
  tally.coarse_slice_share -= 1.0 / unit.slice_count;
  if (!hints_.empty()) tally.coarse_area_share -= hints_[unit.slice_index].area / area_sum_;
  // Without hints, the whole trunk may lie in the last slice without a unit.
  if (tally.coarse_slice_share < 0.5 / unit.slice_count)
    tally.coarse_area_share = tally.coarse_slice_share = 0;
  return tally;
}

void JobPlanner::plan_uniform_upsampling(const JobLimits& limits, FrameUnits& frame) {
  frame.point_budget = static_cast<std::uint32_t>(
      std::min<double>(get_point_budget(limits), upsampling_growth * upsampling_point_budget_));
  limit_upsampling(limits.sustainable_cost, frame);
  upsampling_point_budget_ = std::max<double>(
      frame.point_budget, tally_.fine_count + tally_.trunk_count * tally_.coarse_slice_share);
  limit_upsampling(limits.max_cost, frame);
}

void JobPlanner::plan_upsampling_by_rank(const JobLimits& limits, FrameUnits& frame) {
  frame.point_budget = get_point_budget(limits);
  const auto count_spare_points = [&](double cost) {
    return std::min(frame.point_budget - tally_.count_points(),
                    (cost - unit_cost_) / cost_per_upsampled_point);
  };
  list_steps();
  UpsamplingDepths depths = choose_depths(count_spare_points(limits.sustainable_cost));
  for (int slice = 0; slice < std::ssize(hints_); ++slice)
    displayed_levels_[slice] = get_top_unit(slice).role.node_level - depths[slice];
  if (limits.max_cost < limits.sustainable_cost)
    depths = choose_depths(count_spare_points(limits.max_cost));
  frame.upsampling_depths = depths;
  // The budget also sizes the vertex buffer, so it stays near the plan.
  double point_count = tally_.count_points();
  for (const Step& step : steps_) {
    if (step.depth <= depths[step.slice_index]) point_count += max_plan_error * step.added_count;
  }
  frame.point_budget =
      static_cast<std::uint32_t>(std::min<double>(point_count + 1, frame.point_budget));
  upsampling_point_budget_ = max_frame_point_count;
}

// The nodes that look largest come first.
void JobPlanner::list_steps() {
  steps_.clear();
  for (std::uint8_t slice = 0; slice < hints_.size(); ++slice) {
    const SliceHint& hint = hints_[slice];
    const FrameUnit& unit = get_top_unit(slice);
    double point_count = unit.point_count * (top_units_[slice] ? 1 : hint.area / area_sum_);
    for (std::uint8_t depth = 1; depth <= unit.role.upsampling_depth; ++depth) {
      const int level = unit.role.node_level - depth;
      if (level < hint.min_level || point_count == 0) break;
      const bool is_held = level >= displayed_levels_[slice];
      steps_.push_back({hint.rank - SliceHint::ranks_per_level * level - is_held * held_rank_bonus,
                        slice, depth, is_held, (typical_upsampling_factor - 1) * point_count});
      point_count *= typical_upsampling_factor;
    }
  }
  std::ranges::sort(steps_, {},
                    [](const Step& step) { return std::pair(step.order, step.slice_index); });
}

UpsamplingDepths JobPlanner::choose_depths(double max_added_count) const {
  UpsamplingDepths depths{};
  double spare_count = max_added_count;
  for (const Step& step : steps_) {
    const double margin = step.is_held ? 0 : new_level_margin * max_added_count;
    if (depths[step.slice_index] + 1 != step.depth || step.added_count + margin > spare_count)
      continue;
    depths[step.slice_index] = step.depth;
    spare_count -= step.added_count;
  }
  return depths;
}

const FrameUnit& JobPlanner::get_top_unit(int slice_index) const {
  return top_units_[slice_index] ? *top_units_[slice_index] : *trunk_unit_;
}

}  // namespace voxcast
