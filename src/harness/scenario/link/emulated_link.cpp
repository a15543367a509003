#include "harness/scenario/link/emulated_link.h"

#include <cmath>

namespace voxcast {
namespace {

constexpr Duration jitter_redraw_interval = 33ms;
constexpr Duration reorder_delay = 10ms;
constexpr double normal_p99 = 2.3263479;  // The standard normal distribution's 99th percentile.

}  // namespace

EmulatedLink::EmulatedLink(const LinkPlan& plan)
    : downlink_{LinkQueue(plan, true), Random(plan.seed).derive_stream("downlink")},
      uplink_{LinkQueue(plan, false), Random(plan.seed).derive_stream("uplink")},
      cross_traffic_(plan),
      jitter_random_(Random(plan.seed).derive_stream("jitter")) {}

LinkDelivery EmulatedLink::send_downlink(RunTime now, std::size_t udp_payload_size) {
  cross_traffic_.advance_to(now, downlink_.queue);
  return send_packet(downlink_, now, udp_payload_size);
}

LinkDelivery EmulatedLink::send_uplink(RunTime now, std::size_t udp_payload_size) {
  return send_packet(uplink_, now, udp_payload_size);
}

LinkDelivery EmulatedLink::send_packet(Direction& direction, RunTime now,
                                       std::size_t udp_payload_size) {
  now = direction.last_send_time = std::max(now, direction.last_send_time);
  const std::optional<RunTime> departure_time = direction.queue.enqueue_packet(
      now, static_cast<int>(udp_payload_size) + udp_ipv4_header_size);
  const LinkParameters& parameters = direction.queue.get_state(now).parameters;
  if (!departure_time || draw_loss(direction, parameters)) return {};

  RunTime arrival_time =
      *departure_time + Duration(static_cast<std::int64_t>(parameters.rtt_ms * 500));
  if (&direction == &downlink_) arrival_time += get_jitter(*departure_time, parameters);
  arrival_time = direction.last_arrival_time = std::max(arrival_time, direction.last_arrival_time);
  const auto draw_percent = [&](double percent) {
    return percent > 0 && direction.random.draw_bernoulli(percent / 100);
  };
  if (draw_percent(parameters.reorder_percent)) arrival_time += reorder_delay;
  return {draw_percent(parameters.duplicate_percent) ? 2 : 1, arrival_time};
}

// The two-state Gilbert model. Bursts are never shorter than those of independent loss.
bool EmulatedLink::draw_loss(Direction& direction, const LinkParameters& parameters) {
  const double loss = parameters.loss_percent / 100;
  if (loss <= 0 || loss >= 1) return loss >= 1;
  const double exit_probability = std::min(1 / parameters.loss_burst_packets, 1 - loss);
  direction.is_in_loss_burst = direction.random.draw_bernoulli(
      direction.is_in_loss_burst ? 1 - exit_probability : exit_probability * loss / (1 - loss));
  return direction.is_in_loss_burst;
}

Duration EmulatedLink::get_jitter(RunTime time, const LinkParameters& parameters) {
  if (parameters.jitter_p50_ms <= 0) return {};
  const std::int64_t draw_index = time / jitter_redraw_interval;
  if (std::exchange(jitter_draw_index_, draw_index) != draw_index) {
    const double p99_ms = std::max(parameters.jitter_p99_ms, parameters.jitter_p50_ms);
    const double sigma = std::log(p99_ms / parameters.jitter_p50_ms) / normal_p99;
    const double factor = std::exp(jitter_random_.derive_stream(draw_index).draw_normal(0, sigma));
    jitter_ = from_milliseconds(std::min(parameters.jitter_p50_ms * factor, 2 * p99_ms));
  }
  return jitter_;
}

}  // namespace voxcast
