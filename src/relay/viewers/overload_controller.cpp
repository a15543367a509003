#include "relay/viewers/overload_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "delivery/sender/wire_rate.h"

namespace voxcast {
namespace {

// From here on, a separate pass for the base layers takes about a millisecond of each frame.
constexpr std::size_t min_batched_stream_count = 64;
// From here on, a join storm that doubles the streams would overload the thread with two sends for
// each.
constexpr double min_cpu_bound_load = 0.3;
// What a stream costs for its frames and feedback, whatever their size, as the rate that takes as
// much CPU.
constexpr double fixed_cost_mbps = 5;
// A cut to a heavier scene multiplies a stream's cost by about this much, and viewers then lose
// detail until they have moved. A redirect costs a second handshake, which among fewer relays would
// seldom find a lighter one.
constexpr double heavy_scene_factor = 2.5;
constexpr std::size_t min_redirect_target_count = 2;
// In a join storm, a new connection gets only the base layer for this long. Its detail would take
// more CPU in that time than the handshake of a viewer that still has no picture.
constexpr Duration storm_detail_delay = 400ms;

}  // namespace

bool OverloadController::update_cpu_limits(TimePoint now, int layer_count) {
  if (!cpu_.is_sample_due(now)) return false;
  const int layer_limit = cpu_.get_layer_limit();
  const double frame_fraction = cpu_.get_frame_fraction();
  cpu_.add_sample(now, {.busy_time = transport_.get_busy_time(now),
                        .cpu_time = transport_.get_cpu_time(),
                        .newest_capture_time = fan_out_.get_last_capture_time(),
                        .send_delay = now - std::min(fan_out_.get_next_timeout(), now),
                        .served_stream_count = served_stream_count_,
                        .layer_count = layer_count});
  const bool has_changed = cpu_.get_layer_limit() != layer_limit;
  if (has_changed || cpu_.get_frame_fraction() != frame_fraction) apply_limits_to_sessions();
  return has_changed;
}

void OverloadController::update_egress_limits(TimePoint now, const AdmissionBudget& budget,
                                              SessionCounters& counters) {
  std::vector<StreamSample> streams;
  std::vector<ReservationId> reservation_ids;
  const double interval_s = to_seconds(now - std::exchange(egress_update_time_, now));
  served_stream_count_ = 0;
  time_shifted_count_ = 0;
  for (auto& [connection, session] : sessions_) {
    if (!session.is_active()) continue;
    // Live viewers may use the egress share of time-shifted ones, who get what is left.
    reservation_ids.push_back(session.access.reservation_id);
    time_shifted_count_ += session.is_time_shifted;
    if (!session.sender) continue;
    const MediaSenderStatus previous = session.sender_status;
    streams.push_back(session.sample_stream());
    const MediaSenderStatus& status = session.sender_status;
    if (status.sent_frame_count > previous.sent_frame_count) {
      served_stream_count_ += (fixed_cost_mbps + streams.back().sent_size * 8e-6 / interval_s) /
                              (fixed_cost_mbps + status.demand_mbps);
    }
    counters.sent_size += status.sent_size - previous.sent_size;
    counters.cut_frame_count += status.cut_frame_count - previous.cut_frame_count;
    counters.skipped_frame_count += status.skipped_frame_count - previous.skipped_frame_count;
    counters.repair_packet_count += status.repair_packet_count - previous.repair_packet_count;
  }
  served_stream_count_ = std::min(served_stream_count_, static_cast<double>(streams.size()));
  served_stream_count_ += static_cast<double>(time_shifted_count_);
  egress_.update_rate_limit(now, streams, budget.get_egress_share_mbps(reservation_ids));
  const double cpu_budget_mbps =
      cpu_.get_rate_fraction() * sum_streams(streams, &StreamSample::demand_mbps);
  cpu_rate_limit_mbps_ = compute_fair_rate_limit(streams, cpu_budget_mbps);
  if (get_rate_cap_mbps_) rate_cap_mbps_ = get_rate_cap_mbps_();
  fan_out_.set_paced(egress_.is_congested());
  if (egress_.has_loss()) fan_out_.shuffle_streams(random_);
  apply_limits_to_sessions();
  measured_stream_count_ = streams.size();
}

void OverloadController::apply_limits(const ViewerSession& session) const {
  MediaSender& sender = *session.sender;
  const bool defers_detail =
      cpu_.has_join_storm() && egress_update_time_ < session.connect_time + storm_detail_delay;
  sender.set_layer_limit(session.is_trial || defers_detail ? 1 : cpu_.get_layer_limit());
  const bool is_batched = fan_out_.get_stream_count() >= min_batched_stream_count;
  sender.set_frame_batching(is_batched);
  sender.set_cpu_bound(is_batched && cpu_.get_load() >= min_cpu_bound_load &&
                       !egress_.is_congested() && !egress_.has_loss());
  const auto [low_cap_mbps, high_cap_mbps] =
      std::minmax(rate_cap_mbps_, session.parts.rate_cap_mbps);
  sender.set_rate_cap(low_cap_mbps > 0 ? low_cap_mbps : high_cap_mbps);
  const double base_layer_mbps = session.sender_status.base_layer_mbps;
  const double egress_limit_mbps = session.path_loss.is_lossless()
                                       ? egress_.get_lossless_rate_limit_mbps(base_layer_mbps)
                                       : egress_.get_rate_limit_mbps(base_layer_mbps);
  sender.set_rate_limit(std::min(egress_limit_mbps, compute_cpu_rate_limit(session)));
}

double OverloadController::compute_cpu_rate_limit(const ViewerSession& session) const {
  if (cpu_.get_rate_fraction() == 1 && cpu_.get_frame_fraction() == 1)
    return std::numeric_limits<double>::infinity();
  const double base_layer_mbps = session.sender->get_status().base_layer_mbps;
  // Twice the base layer's rate covers its repairs, so only get_frame_fraction() skips frames.
  if (cpu_.get_frame_fraction() == 1) return std::max(cpu_rate_limit_mbps_, 2 * base_layer_mbps);
  // A trial gets the fewest frames that a sender allows: its viewer may still have another stream.
  if (session.is_trial) return 0;
  return std::lerp(to_megabits_per_second(fixed_overhead_rate), base_layer_mbps,
                   cpu_.get_frame_fraction());
}

CpuRoom OverloadController::get_cpu_room(std::size_t other_relay_count) const {
  const auto spare_count = static_cast<double>(count_spare_streams());
  if (spare_count == 0) return CpuRoom::None;
  const bool fits_heavy_scene =
      spare_count >= (heavy_scene_factor - 1) * static_cast<double>(fan_out_.get_stream_count());
  return fits_heavy_scene || other_relay_count < min_redirect_target_count ? CpuRoom::Ample
                                                                           : CpuRoom::Scarce;
}

void OverloadController::fill_report(ShardReport& report) const {
  report.egress_mbps = egress_.get_egress_mbps();
  report.load = get_load();
  report.spare_stream_count = count_spare_streams();
  report.layer_limit = cpu_.get_layer_limit();
  report.forwarded_layer_limit = cpu_.get_forwarded_layer_limit();
}

void OverloadController::apply_limits_to_sessions() {
  for (const auto& [connection, session] : sessions_) {
    if (session.sender) apply_limits(session);
  }
}

RelayLoad OverloadController::get_load(int added_viewer_count) const {
  const double growth =
      measured_stream_count_ == 0
          ? 1
          : (static_cast<double>(fan_out_.get_stream_count()) + added_viewer_count) /
                static_cast<double>(measured_stream_count_);
  // A thread that is starved of CPU may remain so without any viewer.
  const double load =
      std::max(growth * egress_.get_load(), std::max(growth, 1.0) * cpu_.get_load());
  return {static_cast<std::uint16_t>(std::clamp<double>(100 * load, 0, UINT16_MAX))};
}

}  // namespace voxcast
