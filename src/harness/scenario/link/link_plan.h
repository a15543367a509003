#pragma once

#include <cstdint>
#include <vector>

#include "harness/scenario/link/link_parameters.h"
#include "harness/scenario/link/ramp.h"

namespace voxcast {

struct LinkChange {
  Ramp ramp;
  std::vector<std::pair<LinkField, double>> fields;
  std::shared_ptr<const CapacityTrace> downlink_trace;
};

// What happens to the packets of one direction.
struct LinkInterruption {
  Interval interval;
  bool is_downlink = true;
  bool is_stall = false;  // Packets are queued; otherwise they are dropped.
};

struct CrossTrafficPeriod {
  Interval interval;
  int flow_count = 1;
};

// One access link over the whole run, with every draw and event resolved.
struct LinkPlan {
  std::uint64_t seed = 0;
  int viewer_count = 1;
  LinkParameters parameters;
  std::vector<LinkChange> changes;  // Ordered by start; a later one overrides an earlier one.
  std::vector<LinkInterruption> interruptions;
  std::vector<CrossTrafficPeriod> cross_traffic;  // Ordered by start.
};

// One direction of a link while nothing about it changes.
struct LinkConditions {
  Interval validity{0us, 0us};
  LinkParameters parameters;  // downlink_trace is null for the uplink.
  double rate_mbps = 0;       // Of this direction, with the rate_sigma factor.
  Duration trace_offset{};    // Added to a run time, gives the position in downlink_trace.
  bool is_dropping = false;
  bool is_stalled = false;
  int cross_flow_count = 0;
};

LinkConditions get_link_state(const LinkPlan& plan, bool is_downlink, RunTime time);

// Returns half of the lowest rtt_ms that the link ever has.
Duration get_min_one_way_delay(const LinkPlan& plan);

// Returns the lowest downlink capacity in interval, divided equally among viewer_count viewers and
// the cross-traffic flows. A trace's capacity is its mean over each 500 ms.
double get_min_fair_share_mbps(const LinkPlan& plan, Interval interval, int viewer_count);

}  // namespace voxcast
