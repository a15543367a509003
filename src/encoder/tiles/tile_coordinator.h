#pragma once

#include <map>
#include <memory>
#include <set>

#include "encoder/tiles/pool_links.h"
#include "encoder/tiles/tile_planner.h"
#include "encoder/tiles/tile_time_table.h"
#include "encoder/tiles/tile_worker.h"

namespace voxcast {

// Of a stage whose base layer this node encodes.
struct TiledStageStatus {
  TilePlan plan;
  StageTileTimes times;
};

// Of the tile that this node runs.
struct TileWorkerStatus {
  TileReport report;
  std::uint32_t max_sample_count = unlimited_sample_count;  // Requested of all rigs together.
  std::vector<RigStatus> rigs;  // Empty unless this tile calibrates them.
};

// An encoder's part in dividing stages into tiles (docs/tiles.md).
//
// For each stage whose base layer it encodes, it repeats the newest plan to the pool, and plans
// itself if it made that plan or if nobody hears the encoder that did. While it encodes no base
// layer, it runs the tile that a plan gives it.
class TileCoordinator : public StateMachine {
 public:
  using PlanHandler = std::function<void(TimePoint now, const TilePlan& plan)>;

  // handle_plan gets each new plan of a stage between start_base() and stop_base().
  TileCoordinator(Transport& transport, const Timebase& timebase, NodeName name,
                  StagePipelineFactory make_pipeline, PlanHandler handle_plan);

  void set_membership(TimePoint now, const Membership& membership);
  // Ends this node's tile, so that its pipeline is gone before that of the base layer starts.
  void start_base(TimePoint now, const StageRecord& stage, TilePlanner::CellSource list_cells);
  void stop_base(const StageName& name) { bases_.erase(name); }
  // effort_level is as in TilingTrigger.
  void record_base_frame(TimePoint now, const StageName& name, ClusterTime capture_time,
                         int effort_level);
  // Call this for a periodic timer of the node, with the time by which it was late.
  void record_timer_delay(Duration delay);
  // Returns false if the layer is not of this node's tile, or that is on trial.
  bool record_tile_layer(TimePoint now, const StageName& name, const EncodedLayer& layer);
  // The node keeps its tile until a plan has moved it.
  void start_drain() { is_draining_ = true; }

  bool has_tile() const { return worker_ != nullptr; }
  std::optional<TiledStageStatus> find_stage_status(const StageName& name) const;
  std::optional<TileWorkerStatus> find_worker_status() const;

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer);
  // Returns true if no other handler needs the message.
  bool handle_message(TimePoint now, ConnectionId connection, ByteSpan message);
  void handle_closed(TimePoint now, ConnectionId connection);
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct KnownPlan {
    TilePlan plan;
    TimePoint adoption_time;
    TimePoint planner_time;  // When any encoder last heard plan.planner.
    TimePoint expiry_time;   // Advances while a base encoder repeats a plan.
    // When this node itself last heard plan.planner, and each base encoder.
    TimePoint direct_planner_time;
    std::map<ConnectionId, TimePoint> poll_times;
  };
  struct Base {
    Base(Transport& transport, const NodeName& name, const StageRecord& stage,
         TilePlanner::CellSource list_cells)
        : frame_interval(from_seconds(1 / stage.frame_rate_hz)),
          planner(name, stage, std::move(list_cells)),
          links(transport) {}
    Duration frame_interval;
    TilePlanner planner;
    PoolLinks links;
    std::unique_ptr<TileTimeTable> time_table;
    bool has_pool = false;
    TimePoint next_poll_time = TimePoint::min();
  };

  void update_pool(const StageName& name, Base& base);
  void update_base(TimePoint now, const StageName& name, Base& base);
  bool is_active(TimePoint now, const StageName& name, const Base& base) const;
  bool handle_pool_message(TimePoint now, ConnectionId connection, ByteSpan message);
  void handle_poll(TimePoint now, ConnectionId connection, const NodeName& sender,
                   const TilePlan& plan);
  // Returns the newest plan of the stage, or nullptr if plan is unacceptable.
  KnownPlan* adopt_plan(TimePoint now, const TilePlan& plan);
  void update_worker(TimePoint now);
  bool may_run_tile(const TilePlan& plan) const;
  std::uint32_t get_max_supply_percent() const;
  TileReport make_report(TimePoint now, const KnownPlan& known) const;

  Transport& transport_;
  const Timebase& timebase_;
  NodeName name_;
  StagePipelineFactory make_pipeline_;
  PlanHandler handle_plan_;
  Membership membership_;
  bool is_draining_ = false;
  Duration timer_delay_{};
  std::map<StageName, KnownPlan> plans_;
  std::map<StageName, Base> bases_;
  std::unique_ptr<TileWorker> worker_;
  TimePoint worker_stop_time_;  // Advances while the plan lists this node.
  std::map<ConnectionId, NodeName> encoder_connections_;  // Incoming, as are the next.
  std::set<ConnectionId> relay_connections_;
  TimePoint relay_message_time_;
  TimePoint update_time_, next_update_time_ = no_timeout;
};

}  // namespace voxcast
