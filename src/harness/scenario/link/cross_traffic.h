#pragma once

#include <deque>
#include <vector>

#include "core/random.h"
#include "harness/scenario/link/link_queue.h"

namespace voxcast {

// Bulk downloads with TCP Reno's congestion control, modeled packet by packet in a link's queue.
class CrossTraffic {
 public:
  explicit CrossTraffic(const LinkPlan& plan);

  // Enqueues every packet that the flows send up to now.
  void advance_to(RunTime now, LinkQueue& queue);

 private:
  struct Flow {
    Interval interval;
    double window = 10;  // Packets; the initial window of RFC 6928.
    bool is_in_slow_start = true;
    int in_flight_count = 0;
    RunTime last_reduction_time = -infinite_run_time;
  };
  // The instant at which a sender learns that one packet arrived or was lost.
  struct Feedback {
    RunTime time;
    RunTime send_time;
    std::size_t flow_index;
    bool is_loss;
  };

  void handle_feedback(const Feedback& feedback);
  void fill_window(RunTime now, std::size_t flow_index, LinkQueue& queue);

  Random random_;
  std::vector<Flow> flows_;  // Ordered by start.
  std::size_t started_flow_count_ = 0;
  std::deque<Feedback> pending_feedback_;
};

}  // namespace voxcast
