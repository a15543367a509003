#pragma once

#include <algorithm>

#include "core/result.h"
#include "core/time.h"

// Common to both kinds of transport.
namespace voxcast {

inline constexpr Duration transport_handshake_timeout = 5s;
inline constexpr Duration transport_idle_timeout = 30s;
// What a server asks of a client whose handshake it refuses, and the most that a client accepts.
inline constexpr Duration handshake_retry_delay = 500ms;
inline constexpr Duration max_handshake_retry_delay = 4s;
// Idle timeouts, keepalives and rate limits are evaluated once per tick.
inline constexpr Duration transport_tick_interval = 1s;
// Far below the idle timeout and the 30 s after which some NATs forget a mapping.
inline constexpr int keepalive_tick_count = 3;
// Ten times what a viewer sends for feedback, clock pings and head poses.
inline constexpr int max_viewer_messages_per_tick = 2000;

inline Error make_idle_timeout_error() {
  return make_error(ErrorCode::Timeout,
                    "nothing arrived for " + std::to_string(transport_idle_timeout / 1s) + " s");
}

inline Error make_peer_close_error() {
  return make_error(ErrorCode::Unavailable, "the peer closed the connection");
}

// A client pads its first DTLS datagram to this size. A server that answers it with a full datagram
// then amplifies it threefold at most, which is QUIC's limit for an unvalidated address.
inline constexpr std::size_t padded_hello_size = 400;

// Returns the time until a client repeats a DTLS flight that has been unanswered for flight_age.
// handshake_count includes the client's other outgoing handshakes.
constexpr Duration get_retransmission_interval(Duration flight_age, std::size_t handshake_count) {
  // DTLS specifies 1 s, which is a viewer's whole budget for joining. A spurious retransmission
  // costs one small datagram each way and no public-key operation.
  constexpr Duration min_interval = 50ms;
  constexpr Duration max_interval = 600ms;
  // The backoff starts late, since a loss burst drops a number of packets, however far apart.
  constexpr int backoff_divisor = 12;
  // A larger number backs off exponentially. A stalled uplink queues their flights, which then
  // delay the recovery by the time that they take to drain.
  constexpr std::size_t max_eager_handshake_count = 3;
  constexpr Duration initial_backoff = 100ms;
  return std::clamp(handshake_count <= max_eager_handshake_count ? flight_age / backoff_divisor
                                                                 : initial_backoff + flight_age,
                    min_interval, max_interval);
}

}  // namespace voxcast
