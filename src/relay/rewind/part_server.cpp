#include "relay/rewind/part_server.h"

#include <algorithm>
#include <array>
#include <utility>

#include "cluster/topology.h"

namespace voxcast {
namespace {

constexpr Duration fetch_retry_delay = 10ms;
constexpr Duration archive_retry_delay = 250ms;
// How far a viewer's answers may run ahead of its rate. Detail thus cannot use up what heads need.
constexpr Duration detail_burst_duration = 100ms;
constexpr Duration head_burst_duration = 2s;
// A head has audio and an index besides the base layers, and a buffer must be able to refill.
constexpr double head_rate_factor = 1.5;
constexpr std::size_t max_socket_queue_size = 2 << 20;  // For a WebSocket peer that stops reading.
constexpr std::size_t packet_overhead_size = 56;        // SRTP, UDP and IPv4.

// Below the load at which a relay refuses viewers, and at which live ones leave it.
constexpr double max_cpu_load = 0.7;
constexpr double max_egress_fraction = 0.8;
constexpr double machine_cap_fraction = 0.5;  // Of what a saturated machine leaves a live viewer.
// For each update.
constexpr double max_decrease_factor = 0.6, max_increase_factor = 1.1, egress_gain = 0.3;
constexpr double min_rate_limit_mbps = 0.5;

}  // namespace

void PartServer::serve_request(TimePoint now, ConnectionId connection, const PartRequest& request,
                               const std::shared_ptr<const Membership>& membership,
                               const StageName& stage, bool is_time_shifted,
                               PartAllowance& allowance) {
  const auto refuse_request = [&](PartRefusalCause cause, Duration retry_delay) {
    send_control_message(transport_, connection,
                         PartRefusal{request.request_id, cause, retry_delay});
  };
  const StageRecord* record = find_stage(*membership, stage);
  if (cache_ == nullptr || record == nullptr || !record->allows_rewind)
    return refuse_request(PartRefusalCause::Disabled, {});
  // The request may have overtaken the JoinRequest that makes the session time-shifted.
  if (!is_time_shifted && !request.id.is_timeline())
    return refuse_request(PartRefusalCause::RateLimited, fetch_retry_delay);
  if (transport_.get_queued_size(connection) > max_socket_queue_size) return;
  const Duration excess = std::max(allowance.limit_time, now) - now -
                          (request.id.is_detail() ? detail_burst_duration : head_burst_duration);
  if (excess > 0us) return refuse_request(PartRefusalCause::RateLimited, excess);

  const PartLookup lookup = cache_->find_part(now, membership, stage, request.id);
  if (!lookup.part) {
    return refuse_request(lookup.cause, lookup.cause == PartRefusalCause::Fetching
                                            ? fetch_retry_delay
                                            : archive_retry_delay);
  }
  const std::size_t size = send_fragments(connection, request, *lookup.part);
  sent_size_ += size;
  allowance.sent_size += size;
  const double head_rate_mbps = head_rate_factor * record->base_layer_cap_mbps;
  double rate_mbps = rate_limit_mbps_ + head_rate_mbps;
  if (allowance.rate_cap_mbps > 0)
    rate_mbps = std::clamp(allowance.rate_cap_mbps, head_rate_mbps, rate_mbps);
  allowance.limit_time = std::max(allowance.limit_time, now) +
                         from_seconds(8e-6 * static_cast<double>(size) / rate_mbps);
}

// Returns the bytes on the wire.
std::size_t PartServer::send_fragments(ConnectionId connection, const PartRequest& request,
                                       const CachedPart& part) {
  ByteSpan bytes = as_byte_span(part.bytes);
  PartFragmentHeader header{request.request_id, 0, static_cast<std::uint32_t>(bytes.size()),
                            part.hash};
  bytes = bytes.subspan(std::min<std::size_t>(request.offset, bytes.size()));
  bytes = bytes.first(std::min<std::size_t>(
      bytes.size(), std::min(request.size, max_request_fragment_count * part_fragment_size)));
  std::size_t wire_size = 0;
  for (; header.fragment_index == 0 || !bytes.empty(); ++header.fragment_index) {
    serialize_fragment_header(header, header_);
    const ByteSpan fragment = bytes.first(std::min<std::size_t>(bytes.size(), part_fragment_size));
    transport_.send_message(connection, std::array<ByteSpan, 2>{header_, fragment});
    bytes = bytes.subspan(fragment.size());
    wire_size += header_.size() + fragment.size() + packet_overhead_size;
  }
  return wire_size;
}

std::uint64_t PartServer::update_rate_limit(TimePoint now, const SpareCapacity& capacity) {
  const double interval_s = to_seconds(std::max(now - std::exchange(update_time_, now), 1us));
  egress_mbps_ +=
      egress_gain * (8e-6 * static_cast<double>(sent_size_) / interval_s - egress_mbps_);
  const double pressure = std::max(
      {capacity.cpu_load / max_cpu_load,
       egress_mbps_ / std::max(max_egress_fraction * capacity.egress_mbps, min_rate_limit_mbps),
       capacity.is_shedding ? 1 / max_decrease_factor : 1 / max_increase_factor});
  // A limit far above the viewers' mean rate would take too long to have an effect.
  if (pressure > 1 && capacity.viewer_count > 0)
    rate_limit_mbps_ =
        std::min(rate_limit_mbps_, 3 * egress_mbps_ / static_cast<double>(capacity.viewer_count));
  if (capacity.machine_rate_cap_mbps > 0)
    rate_limit_mbps_ =
        std::min(rate_limit_mbps_, machine_cap_fraction * capacity.machine_rate_cap_mbps);
  // One viewer's burst must fit the spare egress too.
  rate_limit_mbps_ =
      std::clamp(std::min(rate_limit_mbps_ * std::max(1 / pressure, max_decrease_factor),
                          max_egress_fraction * capacity.egress_mbps),
                 min_rate_limit_mbps, max_rate_mbps);
  return std::exchange(sent_size_, 0);
}

}  // namespace voxcast
