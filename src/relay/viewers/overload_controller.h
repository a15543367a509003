#pragma once

#include <functional>
#include <limits>
#include <utility>

#include "relay/viewers/cpu_governor.h"
#include "relay/viewers/egress_governor.h"
#include "relay/viewers/fan_out.h"
#include "relay/viewers/viewer_session.h"

namespace voxcast {

// Keeps a ViewerShard within its egress and CPU (P5). It applies the governors' limits to the
// sessions: detail falls first, then frames are skipped. Everything else reads its one RelayLoad.
class OverloadController {
 public:
  // get_rate_cap_mbps is as in RelayOptions.
  OverloadController(Transport& transport, FanOut& fan_out, SessionMap& sessions, Random random,
                     std::function<double()> get_rate_cap_mbps)
      : transport_(transport),
        fan_out_(fan_out),
        sessions_(sessions),
        random_(random),
        get_rate_cap_mbps_(std::move(get_rate_cap_mbps)) {}

  // Call at least every 100 ms. layer_count is the number of layers at full detail. Returns true if
  // the layer limit has changed.
  bool update_cpu_limits(TimePoint now, int layer_count);
  // Call about every 100 ms. Adds what the senders have sent since to counters.
  void update_egress_limits(TimePoint now, const AdmissionBudget& budget,
                            SessionCounters& counters);
  // Call when a session's stream starts or its trial ends.
  void apply_limits(const ViewerSession& session) const;

  // Includes the viewers that have come and gone since the last measurement, so that those who move
  // here stop once the loads are even.
  RelayLoad get_load(int added_viewer_count = 0) const;
  CpuRoom get_cpu_room(std::size_t other_relay_count) const;
  bool is_egress_limited() const { return egress_.get_load() >= 1; }
  CpuGovernor& get_cpu_governor() { return cpu_; }
  void fill_report(ShardReport& report) const;

  double get_rate_cap_mbps() const { return rate_cap_mbps_; }  // 0 for none.

 private:
  // Returns how many more viewers the thread's CPU can serve at full detail.
  std::size_t count_spare_streams() const {
    return cpu_.count_spare_streams(fan_out_.get_stream_count() + time_shifted_count_);
  }
  void apply_limits_to_sessions();
  double compute_cpu_rate_limit(const ViewerSession& session) const;

  Transport& transport_;
  FanOut& fan_out_;
  SessionMap& sessions_;
  Random random_;
  std::function<double()> get_rate_cap_mbps_;
  double rate_cap_mbps_ = 0;  // Its last result.
  CpuGovernor cpu_;
  EgressGovernor egress_;
  double cpu_rate_limit_mbps_ = std::numeric_limits<double>::infinity();
  std::size_t measured_stream_count_ = 0;
  std::size_t time_shifted_count_ = 0;  // Each counts as a stream that is served in full.
  double served_stream_count_ = 0;      // As in ThreadState.
  TimePoint egress_update_time_;
};

}  // namespace voxcast
