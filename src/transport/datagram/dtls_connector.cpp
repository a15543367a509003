#include "transport/datagram/dtls_connector.h"

#include <fmt/core.h>

#include "transport/connection_limits.h"

namespace voxcast {

DtlsConnector::DtlsConnector(TimePoint now, const DtlsContext& context, DatagramSink& sink,
                             Address address, Role expected_role, Bytes proof)
    : sink_(sink),
      address_(std::move(address)),
      handshake_(context, expected_role),
      proof_(std::move(proof)),
      deadline_(now + transport_handshake_timeout) {}

void DtlsConnector::start_handshake(TimePoint now,
                                    const Result<std::vector<SocketAddress>>& candidates) {
  if (!candidates) {
    status_ = candidates.error();
    deadline_ = now;
    return;
  }
  candidates_ = *candidates;
  advance_handshake(now);
  for (const SocketAddress& candidate : std::span(candidates_).subspan(1)) {
    handshake_.send_flight(*this, candidate);
  }
}

void DtlsConnector::advance_handshake(TimePoint now) {
  status_ = handshake_.advance_handshake(*this, candidates_.front());
  flight_start_time_ = send_time_ = now;
}

void DtlsConnector::send_datagram(const SocketAddress& destination, ByteSpan datagram) {
  if (!is_client_hello(datagram)) return sink_.send_datagram(destination, datagram);
  client_random_ = read_client_random(datagram).value_or(client_random_);
  sink_.send_datagram(destination, attach_proof(datagram, proof_));
}

void DtlsConnector::handle_datagram(TimePoint now, const SocketAddress& source,
                                    const DatagramHeader& header, ByteSpan datagram) {
  if (candidates_.empty() || header.type != DatagramType::Handshake) return;
  if (const auto retry_delay = parse_refusal(datagram, client_random_);
      retry_delay && !has_keys()) {
    retry_delay_ = retry_delay;
    status_ = make_error(ErrorCode::Unavailable, "the server refused the handshake");
    return;
  }
  if (handshake_.queue_datagram(header, datagram) != DtlsHandshake::Input::Queued) return;
  // A server with several addresses may answer from one that is not a candidate.
  if (std::ranges::count(candidates_, source) > 0) candidates_ = {source};
  advance_handshake(now);
}

void DtlsConnector::handle_timeout(TimePoint now, std::size_t handshake_count) {
  if (has_ended()) return;
  if (now >= deadline_) {
    status_ = make_error(ErrorCode::Timeout, fmt::format("no DTLS handshake within {} s",
                                                         to_seconds(transport_handshake_timeout)));
  } else if (now >= get_next_timeout(handshake_count)) {
    for (const SocketAddress& candidate : candidates_) handshake_.send_flight(*this, candidate);
    send_time_ = now;
  }
}

TimePoint DtlsConnector::get_next_timeout(std::size_t handshake_count) const {
  if (candidates_.empty()) return deadline_;
  const Duration flight_age = send_time_ - flight_start_time_;
  return std::min(deadline_, send_time_ + get_retransmission_interval(flight_age, handshake_count));
}

Result<SrtpSessionParameters> DtlsConnector::get_result() const {
  auto result = status_ ? handshake_.export_session(candidates_.front()) : status_.error();
  if (result) return result;
  return make_error(result.error().code, format_address(address_) + ": " + result.error().message);
}

}  // namespace voxcast
