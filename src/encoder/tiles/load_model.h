#pragma once

#include <map>
#include <vector>

#include "encoder/tiles/motion_forecaster.h"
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

  void update_model(TimePoint now, ClusterTime frame_time, std::vector<FloorCell> cells,
                    const TileList& tiles, const PoolMonitor& monitor);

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
  // Sets the highest effort that each tile and the median tile sustain. A tile would otherwise find
  // its level with a queue, and with probes that viewers see.
  void choose_effort_levels(TimePoint now, TileList& tiles);

 private:
  struct EffortHistory {
    TimePoint change_time;
    TimePoint next_raise_time = TimePoint::min();
  };

  void update_cell_weight(const std::vector<FloorCell>& cells, const TileList& tiles,
                          const PoolMonitor& monitor);
  double predict_duration(const TileAssignment& tile) const;
  int choose_effort_level(TimePoint now, double load, int previous_level,
                          EffortHistory& history) const;

  int cell_level_;
  double cells_per_voxel_;
  double frame_interval_s_, target_duration_s_;
  MotionForecaster forecaster_;
  // When a new plan would apply, and when the next one would.
  std::vector<FloorCell> cells_, later_cells_;
  // The cells that tiles report over those counted here, which include confetti and miss some
  // edges.
  double cell_weight_ = 1;
  std::map<NodeName, EffortHistory> effort_histories_;
  std::map<NodeName, double> cell_costs_;
  double median_cell_cost_;
};

}  // namespace voxcast
