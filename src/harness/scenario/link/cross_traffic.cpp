#include "harness/scenario/link/cross_traffic.h"

namespace voxcast {
namespace {

constexpr double min_window = 2;
constexpr Duration min_round_trip_time = 1ms;  // Keeps time advancing if rtt_ms is 0.

}  // namespace

CrossTraffic::CrossTraffic(const LinkPlan& plan)
    : random_(Random(plan.seed).derive_stream("cross traffic")) {
  for (const CrossTrafficPeriod& period : plan.cross_traffic) {
    flows_.insert(flows_.end(), period.flow_count, Flow{.interval = period.interval});
  }
}

void CrossTraffic::advance_to(RunTime now, LinkQueue& queue) {
  while (!flows_.empty()) {
    const RunTime start_time = started_flow_count_ < flows_.size()
                                   ? flows_[started_flow_count_].interval.begin
                                   : infinite_run_time;
    const RunTime feedback_time =
        pending_feedback_.empty() ? infinite_run_time : pending_feedback_.front().time;
    if (std::min(start_time, feedback_time) > now) return;
    if (start_time <= feedback_time) {
      fill_window(start_time, started_flow_count_++, queue);
      continue;
    }
    const Feedback feedback = pending_feedback_.front();
    pending_feedback_.pop_front();
    handle_feedback(feedback);
    fill_window(feedback.time, feedback.flow_index, queue);
  }
}

void CrossTraffic::handle_feedback(const Feedback& feedback) {
  Flow& flow = flows_[feedback.flow_index];
  --flow.in_flight_count;
  if (feedback.send_time < flow.last_reduction_time) return;  // One reduction per round trip.
  if (feedback.is_loss) {
    flow.window = std::max(min_window, flow.window / 2);
    flow.is_in_slow_start = false;
    flow.last_reduction_time = feedback.time;
  } else {
    flow.window += flow.is_in_slow_start ? 1 : 1 / flow.window;
  }
}

void CrossTraffic::fill_window(RunTime now, std::size_t flow_index, LinkQueue& queue) {
  Flow& flow = flows_[flow_index];
  for (; flow.interval.contains(now) && flow.in_flight_count + 1 <= flow.window;
       ++flow.in_flight_count) {
    const LinkParameters& parameters = queue.get_state(now).parameters;
    // A burst of losses is one congestion signal.
    const bool is_loss =
        !queue.enqueue_packet(now, static_cast<int>(parameters.mtu_bytes)) ||
        random_.draw_bernoulli(parameters.loss_percent / 100 / parameters.loss_burst_packets);
    RunTime time = std::max(now, queue.get_drain_time()) +
                   std::max(min_round_trip_time, from_milliseconds(parameters.rtt_ms));
    if (!pending_feedback_.empty()) time = std::max(time, pending_feedback_.back().time);
    pending_feedback_.push_back({time, now, flow_index, is_loss});
  }
}

}  // namespace voxcast
