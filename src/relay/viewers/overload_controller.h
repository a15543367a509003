#pragma once

#include "relay/viewers/cpu_governor.h"
#include "relay/viewers/egress_governor.h"
#include "relay/viewers/fan_out.h"
#include "relay/viewers/viewer_session.h"

namespace voxcast {

// Keeps a ViewerShard within its egress and CPU (P5). It applies the governors' limits to the
// sessions: detail falls first, then frames are skipped and viewers move to other relays.
class OverloadController {
 public:
  OverloadController(Transport& transport, FanOut& fan_out, SessionMap& sessions, Random random)
      : transport_(transport), fan_out_(fan_out), sessions_(sessions), random_(random) {}

  // Call at least every 100 ms. layer_count is the number of layers at full detail. Returns true if
  // the layer limit has changed.
  bool update_cpu_limits(TimePoint now, int layer_count);
  // Call about every 100 ms.
  void update_egress_limits(TimePoint now, const AdmissionBudget& budget);
  // Call for a new sender.
  void apply_limits(MediaSender& sender) const;

  bool is_overloaded() const { return cpu_.is_limiting() || egress_.is_congested(); }
  bool is_cpu_saturated() const { return cpu_.is_saturated(); }
  bool is_egress_limited() const { return egress_.is_overloaded(); }
  // The frames that a viewer missed in a failover must not displace the others' new frames.
  bool allows_backfill() const { return egress_.get_base_layer_load() <= 1; }
  void fill_report(ShardReport& report) const;

 private:
  void apply_limits_to_sessions();
  void send_load(TimePoint now);

  Transport& transport_;
  FanOut& fan_out_;
  SessionMap& sessions_;
  Random random_;
  CpuGovernor cpu_;
  EgressGovernor egress_;
  std::uint64_t sent_size_ = 0;
  TimePoint next_announcement_time_ = TimePoint::min();
};

}  // namespace voxcast
