#pragma once

#include <map>

#include "protocol/tile_messages.h"

namespace voxcast {

// What a base encoder knows about the other encoders from their TileReports: which can take a tile,
// which have failed, and how fast each is.
class PoolMonitor {
 public:
  // A frame costs as much as overhead_cell_count cells more than it has.
  explicit PoolMonitor(double overhead_cell_count) : overhead_cell_count_(overhead_cell_count) {}

  void record_report(TimePoint now, const NodeName& encoder, const TileReport& report);
  // Call this every few milliseconds, before the other methods. frame_time is that of the newest
  // base frame.
  void update_health(TimePoint now, const TilePlan& plan, ClusterTime frame_time);
  // Keeps an encoder from getting a box for a time that grows if that happens again soon.
  void exclude_encoder(TimePoint now, const NodeName& encoder);

  // These three take an entry of the plan.
  bool has_failed(TimePoint now, const TileAssignment& tile) const;
  // True if it receives the rigs and reaches the relays as well as the others do, and is neither
  // excluded nor leaving.
  bool is_ready(const TileAssignment& tile) const;
  Duration get_listed_duration(TimePoint now, const TileAssignment& tile) const;
  // True until it has finished the first frames of its listing.
  bool is_cold(const TileAssignment& tile) const;
  bool is_excluded(TimePoint now, const NodeName& encoder) const;
  // Higher for a machine whose timers are later, as when its host takes the CPU away.
  int get_stall_grade(const NodeName& encoder) const;
  // Returns the last report of an encoder that answers and is not excluded, or nullptr.
  const TileReport* find_candidate(TimePoint now, const NodeName& encoder) const;
  // Returns the seconds for each cell at full effort, if that was measured recently.
  std::optional<double> find_cell_cost(TimePoint now, const NodeName& encoder) const;
  // Returns the mean effort level of the tiles' newest frames. One that is late has no detail.
  double compute_mean_level(const TilePlan& plan, ClusterTime frame_time) const;
  // Returns the cells of a tile's last frame, unless it has only just got its box.
  std::optional<std::uint32_t> find_cell_count(const NodeName& encoder) const;
  // Returns the mean TileFrameReport::duration of about the last four frames.
  Duration get_recent_duration(const NodeName& name) const;

 private:
  struct Encoder {
    TileReport report;
    TimePoint report_time = TimePoint::min();
    std::uint8_t listed_id = 0;  // 0 while the plan does not list it.
    TimePoint listing_time;
    bool has_box = false, is_ready = false;
    TimePoint healthy_time;    // When it last had no fault. Later than now during a grace period.
    int frame_count = 0;       // Since it got a box.
    int cold_frame_count = 0;  // Left of the first frames of this listing.
    Duration recent_duration{};
    double cell_cost_s = 0;
    int cost_sample_count = 0;
    TimePoint cost_expiry_time = TimePoint::min();
    Duration exclusion_duration{};
    TimePoint exclusion_end_time = TimePoint::min();
  };

  double overhead_cell_count_;
  std::map<NodeName, Encoder, std::less<>> encoders_;
  TimePoint update_time_ = TimePoint::min();
  TimePoint responsive_time_;  // Since then, this node has read its messages without a pause.
};

}  // namespace voxcast
