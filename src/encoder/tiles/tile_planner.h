#pragma once

#include <functional>

#include "encoder/tiles/load_model.h"
#include "encoder/tiles/repeat_planner.h"
#include "encoder/tiles/tiling_trigger.h"

namespace voxcast {

// Decides how many encoders a stage needs, which ones, and their boxes. Every base encoder has one
// and keeps it informed, so that it can continue from another's last plan.
class TilePlanner {
 public:
  using CellSource = std::function<std::vector<FloorCell>()>;

  TilePlanner(NodeName name, const StageRecord& stage, CellSource list_cells);

  // The other encoders, in the order in which they get tiles if they are equally responsive.
  void set_pool(std::vector<NodeName> pool) { pool_ = std::move(pool); }
  PoolMonitor& get_monitor() { return monitor_; }
  const PoolMonitor& get_monitor() const { return monitor_; }
  // Call this for each frame of the base layer. effort_level is as in TilingTrigger.
  void record_frame(TimePoint now, ClusterTime capture_time, int effort_level);
  ClusterTime get_frame_time() const { return frame_time_; }
  // True while frames arrive, without which a node cannot plan.
  bool has_frames(TimePoint now) const;
  bool needs_tiles() const { return trigger_.needs_tiles(); }

  // Returns the successor of published, if one is due. The monitor's health is that of published.
  std::optional<TilePlan> update_plan(TimePoint now, const TilePlan& published);

 private:
  std::vector<TileAssignment*> list_ready_spares(TileList& tiles) const;
  bool replace_failed_encoders(TimePoint now, TileList& tiles);
  bool replace_slow_encoder(TimePoint now, const LoadModel::Demand& demand, TileList& tiles);
  void update_layout(TimePoint now, const LoadModel::Demand& demand, bool has_vacant_box,
                     TileList& tiles);
  TileList assign_boxes(TileList tiles, std::size_t tile_count) const;
  void recruit_encoders(TimePoint now, const TilePlan& previous, TilePlan& plan);
  std::uint8_t allocate_tile_id(const TilePlan& previous, const TilePlan& plan);
  TilePlan number_plan(TimePoint now, const TilePlan& previous, TilePlan plan, double lead_frames);

  NodeName name_;
  Duration frame_interval_;
  CellSource list_cells_;
  std::vector<NodeName> pool_;
  LoadModel model_;
  PoolMonitor monitor_;
  TilingTrigger trigger_;
  RepeatPlanner repeats_;

  ClusterTime frame_time_;
  TimePoint frame_arrival_time_ = TimePoint::min();
  TimePoint busy_time_;  // When the stage last needed as many tiles as it has.
  TimePoint move_time_ = TimePoint::min();
  TimePoint even_speed_time_;  // When no tile's encoder was slow.
  TimePoint next_update_time_ = TimePoint::min(), renewal_time_ = TimePoint::min();
  std::size_t layout_attempt_count_ = 0;
  std::uint8_t last_tile_id_ = 0;
};

}  // namespace voxcast
