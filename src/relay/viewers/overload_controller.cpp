#include "relay/viewers/overload_controller.h"

#include "delivery/sender/wire_rate.h"
#include "relay/viewers/load_announcer.h"

namespace voxcast {

bool OverloadController::update_cpu_limits(TimePoint now, int layer_count) {
  const int layer_limit = cpu_.get_layer_limit();
  const double frame_fraction = cpu_.get_frame_fraction();
  cpu_.update_layer_limit(now, transport_.get_busy_time(now), layer_count);
  const bool has_changed = cpu_.get_layer_limit() != layer_limit;
  if (has_changed || cpu_.get_frame_fraction() != frame_fraction) apply_limits_to_sessions();
  return has_changed;
}

void OverloadController::update_egress_limits(TimePoint now, const AdmissionBudget& budget) {
  std::vector<StreamSample> streams;
  for (auto& [connection, session] : sessions_) {
    if (!session.sender) continue;
    streams.push_back(session.sample_stream());
    sent_size_ += static_cast<std::uint64_t>(streams.back().sent_size);
  }
  egress_.update_rate_limit(now, streams, budget.get_egress_share_mbps(streams.size()));
  if (egress_.has_loss()) fan_out_.shuffle_streams(random_);
  apply_limits_to_sessions();
  if (now >= next_announcement_time_) send_load(now);
}

void OverloadController::apply_limits(MediaSender& sender) const {
  sender.set_layer_limit(cpu_.get_layer_limit());
  double limit_mbps = egress_.get_rate_limit_mbps();
  if (cpu_.get_frame_fraction() < 1) {
    limit_mbps = std::min(
        limit_mbps, std::lerp(to_megabits_per_second(fixed_overhead_rate),
                              sender.get_status().base_layer_mbps, cpu_.get_frame_fraction()));
  }
  sender.set_rate_limit(limit_mbps);
}

void OverloadController::fill_report(ShardReport& report) const {
  report.sessions.sent_size = sent_size_;
  report.egress_mbps = egress_.get_egress_mbps();
  report.is_overloaded = egress_.is_overloaded() || cpu_.is_limiting();
  report.layer_limit = cpu_.get_layer_limit();
  report.is_saturated = cpu_.is_saturated();
}

void OverloadController::apply_limits_to_sessions() {
  for (const auto& [connection, session] : sessions_) {
    if (session.sender) apply_limits(*session.sender);
  }
}

void OverloadController::send_load(TimePoint now) {
  const double load_percent = 100 * egress_.get_base_layer_load();
  if (load_percent <= EgressLoad::min_percent) return;
  std::vector<ConnectionId> active_connections;
  std::vector<ConnectionId> standby_connections;
  for (const auto& [connection, session] : sessions_) {
    if (session.stage_id == 0) continue;
    (session.sender ? active_connections : standby_connections).push_back(connection);
  }
  // A viewer may have no standby with a lower load, so each announcement starts with other viewers.
  random_.shuffle_range(active_connections);
  announce_load(transport_, load_percent, active_connections, standby_connections);
  next_announcement_time_ = now + EgressLoad::interval;
}

}  // namespace voxcast
