#include "encoder/tiles/load_model.h"

#include <algorithm>
#include <cmath>

#include "encoder/effort_controller.h"
#include "encoder/tiles/tile_layout.h"

namespace voxcast {
namespace {

// The time from a tile's last image to its last layer that the planner aims for. A machine then has
// the slack to catch up after a stall.
constexpr double max_target_duration_s = 0.02, max_target_frame_fraction = 0.6;

constexpr double voxels_per_cell_face = 0.75;  // Of an occupied cell, over its edge squared.
constexpr double min_tile_voxel_count = 100'000;
constexpr double overhead_voxel_count = 30'000;
// What an encoder finishes in the target duration, until one has been measured.
constexpr double default_tile_voxel_count = 180'000;
// The largest tile's load, with its margin, over the mean load without.
constexpr double usual_imbalance = 1.15;
// The tiles' cells, margins included, over the stage's. Any excess, as in a dense crowd, raises the
// demand. The usual part must not, since more tiles have more margin.
constexpr double usual_margin_ratio = 1.25;
// Costs within this ratio of the median are noise.
constexpr double cost_tolerance = 1.15;
// A machine that stalls is as late with a smaller tile, so it would otherwise shrink to nothing.
constexpr double min_share_of_mean = 0.3;
// A tile lowers its effort if it would take this many frame intervals, and raises
// it if it would then take at most that many.
constexpr double max_frame_load = 1, max_raised_frame_load = 0.85;
constexpr Duration raise_delay = 1s;
// A cheaper frame overstates the full effort's cost, so that limit grows to this within the delay.
constexpr double max_probed_frame_load = 1.4, probe_delay_s = 30;
constexpr Duration plan_lead = 100ms, plan_duration = 130ms;

}  // namespace

std::size_t count_boxes(const TileList& tiles) {
  return std::ranges::count_if(tiles, [](const TileAssignment& tile) { return !!tile.box; });
}

LoadModel::LoadModel(const StageRecord& stage)
    : cell_level_(compute_cell_level(stage)),
      cells_per_voxel_(1 / std::ldexp(voxels_per_cell_face, 2 * cell_level_)),
      frame_interval_s_(1 / stage.frame_rate_hz),
      target_duration_s_(
          std::min(max_target_duration_s, max_target_frame_fraction * frame_interval_s_)),
      median_cell_cost_(max_target_duration_s /
                        ((default_tile_voxel_count + overhead_voxel_count) * cells_per_voxel_)) {}

void LoadModel::update_model(TimePoint now, ClusterTime frame_time, std::vector<FloorCell> cells,
                             const TileList& tiles, const PoolMonitor& monitor) {
  update_cell_weight(cells, tiles, monitor);
  forecaster_.add_frame(frame_time, std::move(cells));
  cells_ = forecaster_.predict_cells(plan_lead);
  later_cells_ = forecaster_.predict_cells(plan_lead + plan_duration);
  cell_costs_.clear();
  std::vector<double> costs;
  for (const TileAssignment& tile : tiles) {
    const std::optional<double> cost = monitor.find_cell_cost(now, tile.encoder);
    if (cost) cell_costs_[tile.encoder] = *cost;
    if (cost && tile.box) costs.push_back(*cost);
  }
  std::ranges::sort(costs);
  if (!costs.empty()) median_cell_cost_ = costs[(costs.size() - 1) / 2];
}

void LoadModel::update_cell_weight(const std::vector<FloorCell>& cells, const TileList& tiles,
                                   const PoolMonitor& monitor) {
  constexpr double smoothing = 0.1, min_weight = 0.2, max_weight = 1.5;
  double reported_count = 0, count = 0;
  for (const TileAssignment& tile : tiles) {
    const std::optional<std::uint32_t> cell_count = monitor.find_cell_count(tile.encoder);
    if (!tile.box || !cell_count) continue;
    reported_count += *cell_count;
    count += count_tile_cells(cells, cell_level_, *tile.box);
  }
  if (2 * count > cells.size())
    cell_weight_ = std::lerp(cell_weight_,
                             std::clamp(reported_count / count, min_weight, max_weight), smoothing);
}

double LoadModel::get_overhead_cell_count() const {
  return overhead_voxel_count * cells_per_voxel_;
}

double LoadModel::get_cell_cost(const NodeName& encoder) const {
  const auto entry = cell_costs_.find(encoder);
  if (entry == cell_costs_.end()) return median_cell_cost_;
  return std::clamp(median_cell_cost_, entry->second / cost_tolerance,
                    entry->second * cost_tolerance);
}

LoadModel::Demand LoadModel::compute_demand(const TileList& tiles) const {
  double speed_sum = 0, tile_cell_count = 0;
  for (const TileAssignment& tile : tiles) {
    if (!tile.box) continue;
    speed_sum += 1 / get_cell_cost(tile.encoder);
    tile_cell_count += count_tile_cells(cells_, cell_level_, *tile.box);
  }
  const double cell_count = std::max<double>(cells_.size(), tile_cell_count / usual_margin_ratio);
  const double speed = speed_sum > 0 ? speed_sum / count_boxes(tiles) : 1 / median_cell_cost_;
  const double capacity = std::max(target_duration_s_ * speed - get_overhead_cell_count(), 1.0);
  Demand demand{.encoder_count = usual_imbalance * cell_weight_ * cell_count / capacity};
  demand.max_tile_count = std::clamp<std::size_t>(
      std::lround(cell_weight_ * cells_.size() / (min_tile_voxel_count * cells_per_voxel_)), 1,
      max_tile_id);
  demand.tile_count =
      std::clamp<std::size_t>(std::ceil(demand.encoder_count), 1, demand.max_tile_count);
  return demand;
}

void LoadModel::divide_stage(const std::vector<TileAssignment*>& owners) const {
  const double overhead = get_overhead_cell_count() / cell_weight_;
  double speed_sum = 0;
  for (const TileAssignment* tile : owners) speed_sum += 1 / get_cell_cost(tile->encoder);
  std::vector<TileShare> shares;
  for (const TileAssignment* tile : owners) {
    const double fraction = 1 / get_cell_cost(tile->encoder) / speed_sum;
    shares.push_back({std::max(fraction * (cells_.size() + owners.size() * overhead) - overhead,
                               1 + min_share_of_mean * cells_.size() / owners.size()),
                      tile->box});
  }
  const std::vector<std::optional<TileBox>> boxes =
      divide_floor(cells_, cell_level_, shares, later_cells_);
  for (std::size_t index = 0; index < owners.size(); ++index) owners[index]->box = boxes[index];
}

// Returns the seconds that the tile takes at full effort; 0 for a spare.
double LoadModel::predict_duration(const TileAssignment& tile) const {
  if (!tile.box) return 0;
  const double cell_count =
      cell_weight_ * std::max(count_tile_cells(cells_, cell_level_, *tile.box),
                              count_tile_cells(later_cells_, cell_level_, *tile.box));
  return (cell_count + get_overhead_cell_count()) * get_cell_cost(tile.encoder);
}

double LoadModel::predict_lateness(const TileList& tiles) const {
  double duration_s = 0;
  for (const TileAssignment& tile : tiles)
    duration_s = std::max(duration_s, predict_duration(tile));
  return duration_s / target_duration_s_;
}

void LoadModel::choose_effort_levels(TimePoint now, TileList& tiles) {
  std::vector<double> loads;
  for (const TileAssignment& tile : tiles)
    loads.push_back(predict_duration(tile) / frame_interval_s_);
  std::vector<double> sorted_loads = loads;
  std::ranges::sort(sorted_loads, std::greater());
  for (std::size_t index = 0; index < tiles.size(); ++index) {
    TileAssignment& tile = tiles[index];
    if (!tile.box) {
      tile.min_effort_level = 0;
      continue;
    }
    const double load = std::max(loads[index], sorted_loads[count_boxes(tiles) / 2]);
    tile.min_effort_level =
        choose_effort_level(now, load, tile.min_effort_level, effort_histories_[tile.encoder]);
  }
}

int LoadModel::choose_effort_level(TimePoint now, double load, int previous_level,
                                   EffortHistory& history) const {
  // Only frames with fusion are measured.
  if (cell_costs_.empty()) return std::min(previous_level, max_common_effort_level - 1);
  const double max_raised_load =
      std::lerp(max_raised_frame_load, max_probed_frame_load,
                std::min(to_seconds(now - history.change_time) / probe_delay_s, 1.0));
  int level = 0;
  while (level < max_common_effort_level &&
         load * get_relative_cost(level, cell_level_) >
             (level < previous_level ? max_raised_load : max_frame_load))
    ++level;
  if (level >= previous_level) history.next_raise_time = now + raise_delay;
  if (now < history.next_raise_time) level = std::max(level, previous_level);
  if (level != previous_level) history.change_time = now;
  return level;
}

}  // namespace voxcast
