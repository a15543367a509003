#include "delivery/receiver/job_planner.h"

#include <algorithm>
#include <cmath>
#include <limits>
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
// Where a tile is missing, the base layer's first upsampled level precedes those of all slices. Its
// second counts as that of a slice of this rank, and further ones do not lower its error.
constexpr int base_layer_rank = 2 * SliceHint::ranks_per_level;
constexpr int max_base_layer_depth = 2;

std::uint32_t get_point_budget(const JobLimits& limits) {
  return limits.max_point_count > 0
             ? std::min<std::uint32_t>(limits.max_point_count, max_frame_point_count)
             : max_frame_point_count;
}

// Returns none if they are for another number of slices than stream has.
std::span<const SliceHint> get_valid_hints(const FrameUnits& stream,
                                           std::span<const SliceHint> hints) {
  const auto is_covered = [&](const FrameUnit& unit) {
    return unit.slice_count == 1 || unit.slice_count == hints.size();
  };
  if (stream.units.front().slice_count > 1 || !std::ranges::all_of(stream.units, is_covered))
    return {};
  return hints;
}

// A crowded stage's base layer has nodes larger than a cell. It has base quality only if it is
// upsampled to half of a cell's edge. Returns that depth, or 0 if its nodes are cells.
int get_required_base_depth(const FrameUnits& frame) {
  if (frame.tiles.empty() || frame.tiles.front().units.empty()) return 0;
  const LayerRole& role = frame.units.front().role;
  const int excess_level_count =
      role.node_level - frame.tiles.front().units.front().role.node_level;
  return excess_level_count > 0 ? std::min<int>(excess_level_count + 1, role.upsampling_depth) : 0;
}

// Returns limits without the points and the cost of the base layer's required upsampling.
JobLimits reserve_base_upsampling(const PendingFrame& pending, int depth, JobLimits limits) {
  double share = 1;
  for (const PendingTile& tile : pending.tiles) share -= 1.0 * tile.shares.area / TileShares::whole;
  if (depth == 0 || share <= 0) return limits;
  const double added_count =
      (std::pow(typical_upsampling_factor, depth) - 1) * pending.frame.units.front().point_count;
  limits.max_cost -= cost_per_upsampled_point * added_count;
  if (limits.max_point_count > 0)
    limits.max_point_count = std::max(get_point_budget(limits) - share * added_count, 1.0);
  return limits;
}

}  // namespace

// The second share is that of estimate_point_count().
double JobPlanner::PointTally::count_points() const {
  return fine_count + trunk_count * std::max(coarse_area_share, coarse_slice_share);
}

JobPlanner::PointTally JobPlanner::Stream::tally_unit(const FrameUnit& unit) const {
  PointTally result = tally;
  if (unit.slice_count == 1) {
    result.trunk_count = unit.point_count;
    return result;
  }
  result.fine_count += unit.point_count;
  if (const FrameUnit* replaced = top_units[unit.slice_index]) {
    result.fine_count -= replaced->point_count;
    return result;
  }
  result.coarse_slice_share -= 1.0 / unit.slice_count;
  if (!hints.empty()) result.coarse_area_share -= hints[unit.slice_index].area / area_sum;
  // Without hints, the whole trunk may lie in the last slice without a unit.
  if (result.coarse_slice_share < 0.5 / unit.slice_count)
    result.coarse_area_share = result.coarse_slice_share = 0;
  return result;
}

int JobPlanner::plan_job(const PendingFrame& pending, const DecodedUnits& reference,
                         const JobLimits& limits, FrameUnits& frame,
                         std::span<const DecodedUnits> tile_references) {
  start_streams(pending, reference, tile_references, frame);
  required_base_depth_ = get_required_base_depth(pending.frame);
  select_units(reserve_base_upsampling(pending, required_base_depth_, limits));
  finish_tiles(pending, frame);
  const Stream& stage = streams_.front();
  if (frame.tiles.empty() && (stage.hints.empty() || !stage.has_sliced_units())) {
    plan_uniform_upsampling(limits, frame);
  } else {
    plan_upsampling_by_rank(limits, frame);
  }
  return stage.intact_layer_count;
}

void JobPlanner::start_streams(const PendingFrame& pending, const DecodedUnits& reference,
                               std::span<const DecodedUnits> tile_references, FrameUnits& frame) {
  static constexpr DecodedUnits no_reference;
  streams_.clear();
  frame.tiles.resize(pending.tiles.size());
  const auto add_stream = [&](const FrameUnits& input, FrameUnits& output,
                              const DecodedUnits& stream_reference,
                              std::span<const SliceHint> hints, int layer_count) {
    output.frame_id = input.frame_id;
    output.reference_time = input.reference_time;
    output.tile_id = input.tile_id;
    output.upsampling_depths.reset();
    output.units.clear();
    Stream& stream =
        streams_.emplace_back(&input, &output, &stream_reference, get_valid_hints(input, hints));
    for (const SliceHint& hint : stream.hints) stream.area_sum += hint.area;
    stream.units.frame_id = input.frame_id;
    stream.intact_layer_count = layer_count;
  };
  add_stream(pending.frame, frame, reference, pending.hints, pending.count_prefix_layers());
  for (std::size_t index = 0; index < pending.tiles.size(); ++index) {
    const PendingTile& tile = pending.tiles[index];
    const auto match =
        std::ranges::find(tile_references, tile.stream_id,
                          [](const DecodedUnits& units) { return units.frame_id.stream_id; });
    add_stream(pending.frame.tiles[index], frame.tiles[index],
               match != tile_references.end() ? *match : no_reference, tile.hints,
               tile.is_complete ? max_layer_count : 0);
  }
}

void JobPlanner::select_units(const JobLimits& limits) {
  ranked_units_.clear();
  for (std::uint8_t index = 0; index < streams_.size(); ++index) {
    const Stream& stream = streams_[index];
    if (index > 0 && stream.hints.empty()) continue;
    for (const FrameUnit& unit : stream.input->units) {
      const bool has_rank = unit.slice_count > 1 && !stream.hints.empty();
      ranked_units_.push_back({has_rank ? stream.hints[unit.slice_index].rank : -1, index,
                               has_rank ? unit.slice_index : std::uint8_t{0}, &unit});
    }
  }
  // In layer order, the first units to be dropped would be the colors of the nearest slices.
  const bool is_ranked = streams_.size() > 1 || !streams_.front().hints.empty();
  if (is_ranked) std::ranges::sort(ranked_units_);

  unit_cost_ = point_count_ = 0;
  for (const auto& [rank, stream_index, slice_index, unit] : ranked_units_) {
    Stream& stream = streams_[stream_index];
    if ((stream.units.slices[unit->layer_index] >> unit->slice_index & 1) != 0)
      continue;  // Other form.
    const double cost = get_decode_cost(*unit);
    const PointTally tally = stream.tally_unit(*unit);
    const double point_count = point_count_ - stream.tally.count_points() + tally.count_points();
    const bool exceeds_limit =
        unit_cost_ + cost > limits.max_cost ||
        (limits.max_point_count > 0 && point_count > get_point_budget(limits));
    if (((unit->layer_index > 0 || stream_index > 0) && exceeds_limit) ||
        !is_unit_decodable(*unit, stream.input->reference_time, stream.units, *stream.reference)) {
      stream.intact_layer_count = std::min<int>(stream.intact_layer_count, unit->layer_index);
      continue;
    }
    stream.output->units.push_back(*unit);
    stream.units.add_unit(*unit);
    stream.tally = tally;
    (unit->slice_count > 1 ? stream.top_units[unit->slice_index] : stream.trunk_unit) = unit;
    unit_cost_ += cost;
    point_count_ = point_count;
  }
  if (!is_ranked) return;
  for (const Stream& stream : streams_) {
    std::ranges::sort(stream.output->units, {}, [](const FrameUnit& unit) {
      return std::pair(unit.layer_index, unit.slice_index);
    });
  }
}

// Removes the tiles that lack layer 1, which the decoder would ignore.
void JobPlanner::finish_tiles(const PendingFrame& pending, FrameUnits& frame) {
  tile_units_.clear();
  intact_tiles_ = 0;
  base_layer_share_ = 1;
  std::size_t count = 0;
  for (std::size_t index = 0; index < pending.tiles.size(); ++index) {
    Stream& stream = streams_[1 + index];
    if (stream.units.slices[1] == 0) {
      point_count_ -= stream.tally.count_points();
      for (const FrameUnit& unit : stream.output->units) unit_cost_ -= get_decode_cost(unit);
      continue;
    }
    const TileId tile_id = stream.input->tile_id;
    tile_units_.push_back(stream.units);
    if (stream.intact_layer_count == max_layer_count) intact_tiles_ |= get_tile_bit(tile_id);
    base_layer_share_ -= 1.0 * pending.tiles[index].shares.area / TileShares::whole;
    displayed_levels_.resize(std::max<std::size_t>(displayed_levels_.size(), tile_id + 1));
    if (count < index) {
      std::swap(frame.tiles[count], frame.tiles[index]);
      stream.output = &frame.tiles[count];
      streams_[1 + count] = stream;
    }
    ++count;
  }
  frame.tiles.resize(count);
  streams_.resize(1 + count);
}

void JobPlanner::plan_uniform_upsampling(const JobLimits& limits, FrameUnits& frame) {
  const PointTally& tally = streams_.front().tally;
  frame.point_budget = static_cast<std::uint32_t>(
      std::min<double>(get_point_budget(limits), upsampling_growth * upsampling_point_budget_));
  limit_upsampling(limits.sustainable_cost, frame);
  upsampling_point_budget_ = std::max<double>(
      frame.point_budget, tally.fine_count + tally.trunk_count * tally.coarse_slice_share);
  limit_upsampling(limits.max_cost, frame);
}

void JobPlanner::plan_upsampling_by_rank(const JobLimits& limits, FrameUnits& frame) {
  const double point_budget = get_point_budget(limits);
  list_steps();
  double added_count = choose_depths(point_budget, limits.sustainable_cost);
  for (const Stream& stream : streams_) {
    for (int slice = 0; slice < std::ssize(stream.hints); ++slice) {
      displayed_levels_[stream.input->tile_id][slice] =
          stream.get_top_unit(slice).role.node_level -
          (*stream.output->upsampling_depths)[stream.has_sliced_units() ? slice : 0];
    }
  }
  if (limits.max_cost < limits.sustainable_cost)
    added_count = choose_depths(point_budget, limits.max_cost);
  // The budget also sizes the vertex buffer, so it stays near the plan.
  frame.point_budget = static_cast<std::uint32_t>(
      std::min(point_count_ + max_plan_error * added_count + 1, point_budget));
  upsampling_point_budget_ = max_frame_point_count;
}

// The nodes that look largest come first.
void JobPlanner::list_steps() {
  steps_.clear();
  for (std::uint8_t index = 0; index < streams_.size(); ++index) {
    const Stream& stream = streams_[index];
    if (stream.hints.empty()) {
      add_base_layer_steps();
    } else if (!stream.has_sliced_units()) {  // The decoder then takes one depth for all slices.
      const auto get_rank = [](const SliceHint& hint) { return hint.rank; };
      add_steps(index, 0, std::ranges::min(stream.hints, {}, get_rank),
                stream.trunk_unit->point_count);
    } else {
      for (std::uint8_t slice = 0; slice < stream.hints.size(); ++slice) {
        const SliceHint& hint = stream.hints[slice];
        const double share = stream.top_units[slice] ? 1 : hint.area / stream.area_sum;
        add_steps(index, slice, hint, share * stream.get_top_unit(slice).point_count);
      }
    }
  }
  std::ranges::sort(steps_, {}, [](const Step& step) {
    return std::tuple(step.order, step.stream_index, step.slice_index, step.depth);
  });
}

void JobPlanner::add_steps(std::uint8_t stream_index, std::uint8_t slice_index, SliceHint hint,
                           double point_count) {
  const Stream& stream = streams_[stream_index];
  const LayerRole& role = stream.get_top_unit(slice_index).role;
  for (std::uint8_t depth = 1; depth <= role.upsampling_depth; ++depth) {
    const int level = role.node_level - depth;
    if (level < hint.min_level || point_count == 0) break;
    const bool is_held = level >= displayed_levels_[stream.input->tile_id][slice_index];
    steps_.push_back({hint.rank - SliceHint::ranks_per_level * level - is_held * held_rank_bonus,
                      stream_index, slice_index, depth, is_held,
                      (typical_upsampling_factor - 1) * point_count});
    point_count *= typical_upsampling_factor;
  }
}

// The decoder upsamples the whole base layer if any of it is displayed.
void JobPlanner::add_base_layer_steps() {
  const Stream& stage = streams_.front();
  if (base_layer_share_ <= 0 || stage.has_sliced_units()) return;
  const FrameUnit& unit = *stage.trunk_unit;
  // Its grid may differ from that of the tiles, but its cells are about as large as theirs.
  const int cell_level = streams_[1].output->units.front().role.node_level;
  double count = (typical_upsampling_factor - 1) * unit.point_count;
  const int max_depth = std::min<int>(unit.role.upsampling_depth,
                                      std::max(max_base_layer_depth, required_base_depth_));
  for (std::uint8_t depth = 1; depth <= max_depth; ++depth) {
    const int order = depth <= std::max(required_base_depth_, 1)
                          ? std::numeric_limits<int>::min()
                          : base_layer_rank - SliceHint::ranks_per_level * (cell_level - depth);
    steps_.push_back(
        {order, 0, 0, depth, true, base_layer_share_ * count, (1 - base_layer_share_) * count});
    count *= typical_upsampling_factor;
  }
}

double JobPlanner::choose_depths(double max_point_count, double max_cost) {
  for (const Stream& stream : streams_) stream.output->upsampling_depths.emplace();
  const double max_added_count = max_point_count - point_count_;
  const double max_decoded_count = (max_cost - unit_cost_) / cost_per_upsampled_point;
  const double new_margin = new_level_margin * std::min(max_added_count, max_decoded_count);
  double added_count = 0, hidden_count = 0;
  for (const Step& step : steps_) {
    std::uint8_t& depth =
        (*streams_[step.stream_index].output->upsampling_depths)[step.slice_index];
    const double count = added_count + step.added_count + (step.is_held ? 0 : new_margin);
    const bool is_required = step.stream_index == 0 && step.depth <= required_base_depth_;
    if (depth + 1 != step.depth || count > max_added_count ||
        (!is_required && count + hidden_count + step.hidden_count > max_decoded_count))
      continue;
    depth = step.depth;
    added_count += step.added_count;
    hidden_count += step.hidden_count;
  }
  return added_count;
}

}  // namespace voxcast
