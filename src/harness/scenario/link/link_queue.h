#pragma once

#include <deque>
#include <optional>

#include "harness/scenario/link/link_plan.h"

namespace voxcast {

// The tail-drop FIFO of one direction of a link. Capacity is a function of time alone, so a
// packet's departure time is known when it is enqueued.
class LinkQueue {
 public:
  LinkQueue(const LinkPlan& plan, bool is_downlink) : plan_(plan), is_downlink_(is_downlink) {}

  const LinkConditions& get_state(RunTime now) { return refresh_state(entry_state_, now); }
  // Returns when the packet's last byte leaves, or nothing if an outage, the MTU, the policer or a
  // full buffer drops it. now must not decrease.
  std::optional<RunTime> enqueue_packet(RunTime now, int size);
  // Returns when the packet enqueued last leaves.
  RunTime get_drain_time() const { return drain_time_; }

 private:
  struct QueuedPacket {
    RunTime departure_time;
    int size;
  };

  const LinkConditions& refresh_state(LinkConditions& state, RunTime time) const {
    if (!state.validity.contains(time)) state = get_link_state(plan_, is_downlink_, time);
    return state;
  }
  bool consume_policer_tokens(RunTime now, int size);
  void serialize_packet(RunTime now, int size);
  bool serialize_on_trace(const LinkConditions& state, int size);

  const LinkPlan& plan_;
  bool is_downlink_;
  LinkConditions entry_state_;
  LinkConditions exit_state_;
  std::deque<QueuedPacket> packets_;
  std::int64_t queued_size_ = 0;
  RunTime drain_time_{};
  double drain_fraction_us_ = 0;     // The part of the drain time below one microsecond.
  std::int64_t trace_position_ = 0;  // Bytes of the trace's capacity that are used or expired.
  const CapacityTrace* positioned_trace_ = nullptr;
  double policer_deficit_ = 0;  // Bytes missing from a full token bucket.
  RunTime policer_time_{};
};

}  // namespace voxcast
