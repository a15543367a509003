#include "encoder/tiles/load_model.h"

#include <algorithm>
#include <cmath>

#include "encoder/effort_controller.h"
#include "encoder/tiles/tile_layout.h"

namespace voxcast {
namespace {

// The time from a tile's last image to its last layer that the planner aims for.
constexpr double max_target_duration_s = 0.025, max_target_frame_fraction = 0.75;

constexpr double voxels_per_cell_face = 0.75;  // Of an occupied cell, over its edge squared.
constexpr double min_tile_voxel_count = 100'000;
constexpr double overhead_voxel_count = 30'000;
// What an encoder finishes in the target duration, until one has been measured.
constexpr double default_tile_voxel_count = 220'000;
// The largest tile's load, with its margin, over the mean load without.
constexpr double usual_imbalance = 1.15;
// Costs within this ratio of the median are noise.
constexpr double cost_tolerance = 1.15;
// A machine that stalls is as late with a smaller tile, so it would otherwise shrink to nothing.
constexpr double min_share_of_mean = 0.3;
// All tiles lower their effort if the typical one would take this many frame intervals, and raise
// it if it would then take at most that many.
constexpr double max_frame_load = 1.1, max_raised_frame_load = 0.9;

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

void LoadModel::update_model(TimePoint now, std::vector<FloorCell> cells, const TileList& tiles,
                             const PoolMonitor& monitor) {
  cells_ = std::move(cells);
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
  double speed_sum = 0;
  for (const TileAssignment& tile : tiles)
    speed_sum += tile.box ? 1 / get_cell_cost(tile.encoder) : 0;
  const double speed = speed_sum > 0 ? speed_sum / count_boxes(tiles) : 1 / median_cell_cost_;
  const double capacity = std::max(target_duration_s_ * speed - get_overhead_cell_count(), 1.0);
  Demand demand{.encoder_count = usual_imbalance * cells_.size() / capacity};
  demand.max_tile_count = std::clamp<std::size_t>(
      std::lround(cells_.size() / (min_tile_voxel_count * cells_per_voxel_)), 1, max_tile_id);
  demand.tile_count =
      std::clamp<std::size_t>(std::ceil(demand.encoder_count), 1, demand.max_tile_count);
  return demand;
}

void LoadModel::divide_stage(const std::vector<TileAssignment*>& owners) const {
  const double overhead = get_overhead_cell_count();
  double speed_sum = 0;
  for (const TileAssignment* tile : owners) speed_sum += 1 / get_cell_cost(tile->encoder);
  std::vector<TileShare> shares;
  for (const TileAssignment* tile : owners) {
    const double fraction = 1 / get_cell_cost(tile->encoder) / speed_sum;
    shares.push_back({std::max(fraction * (cells_.size() + owners.size() * overhead) - overhead,
                               1 + min_share_of_mean * cells_.size() / owners.size()),
                      tile->box});
  }
  const std::vector<std::optional<TileBox>> boxes = divide_floor(cells_, cell_level_, shares);
  for (std::size_t index = 0; index < owners.size(); ++index) owners[index]->box = boxes[index];
}

// Returns the seconds that each tile takes at full effort, in ascending order.
std::vector<double> LoadModel::predict_durations(const TileList& tiles) const {
  std::vector<double> durations_s;
  for (const TileAssignment& tile : tiles) {
    if (!tile.box) continue;
    durations_s.push_back(
        (count_tile_cells(cells_, cell_level_, *tile.box) + get_overhead_cell_count()) *
        get_cell_cost(tile.encoder));
  }
  std::ranges::sort(durations_s);
  return durations_s;
}

double LoadModel::predict_lateness(const TileList& tiles) const {
  return predict_durations(tiles).back() / target_duration_s_;
}

int LoadModel::choose_effort_level(const TileList& tiles, int previous_level) const {
  const std::vector<double> durations_s = predict_durations(tiles);
  if (durations_s.empty()) return 0;
  // Only frames with fusion are measured.
  if (cell_costs_.empty()) return std::min(previous_level, max_common_effort_level - 1);
  const double load = durations_s[durations_s.size() / 2] / frame_interval_s_;
  int level = 0;
  while (level < max_common_effort_level &&
         load * get_relative_cost(level) >
             (level < previous_level ? max_raised_frame_load : max_frame_load))
    ++level;
  return level;
}

}  // namespace voxcast
