#pragma once

#include "core/time.h"
#include "transport/datagram/dtls_handshake.h"
#include "transport/datagram/hello_extensions.h"

namespace voxcast {

// The client side of one handshake, with its retransmission timer and its deadline.
class DtlsConnector : private DatagramSink {
 public:
  DtlsConnector(TimePoint now, const DtlsContext& context, DatagramSink& sink, Address address,
                Role expected_role, Bytes proof = {});

  // Sends the first flight to every candidate address. The first one to answer is used.
  void start_handshake(TimePoint now, const Result<std::vector<SocketAddress>>& candidates);
  void handle_datagram(TimePoint now, const SocketAddress& source, const DatagramHeader& header,
                       ByteSpan datagram);
  // handshake_count includes the endpoint's other outgoing handshakes.
  void handle_timeout(TimePoint now, std::size_t handshake_count);
  TimePoint get_next_timeout(std::size_t handshake_count) const;

  const Address& get_address() const { return address_; }
  DatagramSessionId get_session_id() const { return handshake_.get_session_id(); }
  bool has_failed() const { return !status_; }
  // Present if it has failed because the server refused it.
  std::optional<Duration> get_retry_delay() const { return retry_delay_; }
  bool has_ended() const { return has_failed() || handshake_.is_complete(); }
  // The session may be used from here on (False Start, RFC 7918), though the handshake can still
  // fail.
  bool has_keys() const { return handshake_.has_keys(); }
  // Requires has_failed() or has_keys().
  Result<SrtpSessionParameters> get_result() const;

 private:
  void advance_handshake(TimePoint now);
  // Takes the flights of handshake_, and adds proof_ to each hello.
  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override;

  DatagramSink& sink_;
  Address address_;
  std::vector<SocketAddress> candidates_;
  DtlsHandshake handshake_;
  Bytes proof_;
  ClientRandom client_random_{};
  Status status_;
  std::optional<Duration> retry_delay_;
  TimePoint deadline_;
  TimePoint send_time_;  // Of the last transmission of the current flight.
  TimePoint flight_start_time_;
};

}  // namespace voxcast
