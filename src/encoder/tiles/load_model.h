#pragma once

#include <map>
#include <vector>

#include "encoder/tiles/floor_cells.h"
#include "encoder/tiles/pool_monitor.h"

namespace voxcast {

using TileList = std::vector<TileAssignment>;

std::size_t count_boxes(const TileList& tiles);

// Predicts how long tiles take, from the scene's cells and each encoder's measured cost of a cell.
class LoadModel {
 public:
  struct Demand {
    double encoder_count = 0;        // That would finish a frame in the target duration.
    std::size_t tile_count = 0;      // That, rounded up and limited to max_tile_count.
    std::size_t max_tile_count = 0;  // More would be mostly margin.
  };

  explicit LoadModel(const StageRecord& stage);

  void update_model(TimePoint now, std::vector<FloorCell> cells, const TileList& tiles,
                    const PoolMonitor& monitor);

  // A frame costs as much as this many cells more than it has.
  double get_overhead_cell_count() const;
  std::size_t get_cell_count() const { return cells_.size(); }
  bool is_measured(const NodeName& encoder) const { return cell_costs_.contains(encoder); }
  // In seconds. That of the median tile for an encoder that is not measured.
  double get_cell_cost(const NodeName& encoder) const;
  double get_median_cell_cost() const { return median_cell_cost_; }
  Demand compute_demand(const TileList& tiles) const;

  // Gives the owners boxes that cover the stage and take equally long. Some may get none.
  void divide_stage(const std::vector<TileAssignment*>& owners) const;
  // Returns the slowest tile's duration at full effort, over the target. Requires a box.
  double predict_lateness(const TileList& tiles) const;
  // Returns the highest effort that the typical tile sustains. Each tile would otherwise find its
  // own, by probes that viewers see.
  int choose_effort_level(const TileList& tiles, int previous_level) const;

 private:
  std::vector<double> predict_durations(const TileList& tiles) const;

  int cell_level_;
  double cells_per_voxel_;
  double frame_interval_s_, target_duration_s_;
  std::vector<FloorCell> cells_;
  std::map<NodeName, double> cell_costs_;
  double median_cell_cost_;
};

}  // namespace voxcast
