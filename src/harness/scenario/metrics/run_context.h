#pragma once

#include "harness/scenario/metrics/interval_set.h"
#include "harness/scenario/metrics/quality_model.h"
#include "harness/scenario/plan/plan.h"

namespace voxcast {

// The inputs of an evaluation, and the facts about the whole run that each viewer's metrics need.
class RunContext {
 public:
  RunContext(const Plan& plan, const RunRecord& record, const QualityModel& quality);

  // Returns null if no capture is within half a frame interval of the frame's timestamp.
  const CaptureRecord* find_capture(const DisplayRecord& frame) const;
  // Returns the relay's lowest egress capacity per viewer served in interval.
  double get_min_relay_share_mbps(int node_index, Interval interval) const;
  // Returns the first instant from time on at which some node of role is reachable.
  RunTime get_reachable_time(Role role, RunTime time) const;
  // Returns when no node of role is reachable.
  const IntervalSet& get_outages(Role role) const { return outages_.at(role); }
  // Returns whether a target of record.faults[fault_index] is the relay, or supplies it with the
  // stage directly or through other relays.
  bool is_fault_upstream(int fault_index, int stage_index, int relay_node_index) const {
    return affected_nodes_[stage_index][fault_index][relay_node_index];
  }
  // True if the archive reported the capture, and returned it intact.
  bool is_archived(const CaptureRecord& capture) const {
    return std::ranges::binary_search(archived_times_, capture.time);
  }
  bool has_scene_cut(std::int64_t earlier_frame_index, std::int64_t later_frame_index) const;

  const Plan& plan;
  const RunRecord& record;
  const QualityModel& quality;
  const Duration frame_interval;

 private:
  void count_relay_viewers();
  void find_affected_nodes(int stage_index);
  IntervalSet find_outages(Role role) const;

  std::vector<std::vector<int>> viewer_counts_;                 // By node, then by second.
  std::vector<std::vector<std::vector<bool>>> affected_nodes_;  // By stage, fault and node.
  std::vector<const FaultRecord*> egress_limits_;
  std::map<Role, IntervalSet> outages_;
  std::vector<std::int64_t> cut_frame_indices_;
  std::vector<RunTime> archived_times_;  // In order.
};

}  // namespace voxcast
