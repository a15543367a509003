#include "harness/scenario/link/link_queue.h"

#include <cmath>

namespace voxcast {

std::optional<RunTime> LinkQueue::enqueue_packet(RunTime now, int size) {
  const LinkConditions& state = get_state(now);
  for (; !packets_.empty() && packets_.front().departure_time <= now; packets_.pop_front()) {
    queued_size_ -= packets_.front().size;
  }
  if (state.is_dropping || size > state.parameters.mtu_bytes ||
      !consume_policer_tokens(now, size) ||
      (queued_size_ > 0 && queued_size_ + size > state.parameters.buffer_kib * 1024)) {
    return std::nullopt;
  }
  serialize_packet(now, size);
  packets_.push_back({drain_time_, size});
  queued_size_ += size;
  if (exit_state_.is_dropping || drain_time_ >= infinite_run_time) return std::nullopt;
  return drain_time_;
}

bool LinkQueue::consume_policer_tokens(RunTime now, int size) {
  const LinkParameters& parameters = entry_state_.parameters;
  if (!is_downlink_ || std::isinf(parameters.policer_mbps)) return true;
  const double refill_size = (now - policer_time_).count() * parameters.policer_mbps / 8;
  policer_deficit_ = std::max(0.0, policer_deficit_ - refill_size);
  policer_time_ = now;
  if (policer_deficit_ + size > parameters.policer_burst_kib * 1024) return false;
  policer_deficit_ += size;
  return true;
}

void LinkQueue::serialize_packet(RunTime now, int size) {
  drain_time_ = std::max(drain_time_, now);
  double remaining_bits = 8.0 * size;
  while (drain_time_ < infinite_run_time) {
    const LinkConditions& state = refresh_state(exit_state_, drain_time_);
    if (!state.is_stalled && state.parameters.downlink_trace) {
      if (serialize_on_trace(state, size)) return;
    } else if (!state.is_stalled) {
      const double available_bits = (state.validity.end - drain_time_).count() * state.rate_mbps;
      if (remaining_bits < available_bits) {
        const double duration_us = remaining_bits / state.rate_mbps + drain_fraction_us_;
        const Duration whole_duration(static_cast<std::int64_t>(duration_us));
        drain_fraction_us_ = duration_us - whole_duration.count();
        drain_time_ += whole_duration;
        return;
      }
      remaining_bits -= available_bits;
    }
    drain_time_ = state.validity.end;
  }
}

bool LinkQueue::serialize_on_trace(const LinkConditions& state, int size) {
  const CapacityTrace& trace = *state.parameters.downlink_trace;
  if (std::exchange(positioned_trace_, &trace) != &trace) trace_position_ = 0;
  const std::int64_t expired_size =
      CapacityTrace::opportunity_size *
      trace.count_opportunities_before(drain_time_ + state.trace_offset);
  const std::int64_t end_position = std::max(trace_position_, expired_size) + size;
  const RunTime departure_time =
      trace.get_opportunity_time((end_position - 1) / CapacityTrace::opportunity_size) -
      state.trace_offset;
  if (departure_time >= state.validity.end) return false;
  trace_position_ = end_position;
  drain_time_ = departure_time;
  return true;
}

}  // namespace voxcast
