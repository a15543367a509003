#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "core/address.h"
#include "core/bytes.h"
#include "core/identity.h"
#include "core/state_machine.h"

// The boundary between protocol logic and the network: encrypted, authenticated connections that
// carry whole messages. Sockets, the browser and the simulator each implement Transport.
namespace voxcast {

// Unique within one Transport, never reused and never 0.
using ConnectionId = std::uint64_t;

enum class TransportKind : std::uint8_t {
  Datagram,  // DTLS-SRTP over UDP: a message may be lost or reordered, never duplicated or altered.
  WebSocket,  // Over TLS: reliable and ordered.
};

// With its UDP and IP headers, a datagram fits an MTU of 1,200 on IPv4, and any MTU on IPv6.
inline constexpr std::size_t max_datagram_size = 1172;
inline constexpr std::size_t datagram_overhead_size = 28;  // SRTP header and AES-GCM tag.
inline constexpr std::size_t max_datagram_message_size = max_datagram_size - datagram_overhead_size;
// The limit for messages toward a viewer, which leaves 68 bytes for the framing of WebRTC.
inline constexpr std::size_t max_downlink_message_size = max_datagram_size - 68;

struct PeerInfo {
  TransportKind kind = TransportKind::Datagram;
  bool is_outgoing = false;
  Role role = Role::Viewer;  // From the peer's verified certificate; Viewer if it presented none.
  NodeName name;             // From the same certificate; empty for a viewer.
  Address address;
};

// Tells a relay, before any public-key work, that the cluster has admitted this viewer. The
// transport sends text and its signature with key, together the proof, in its first flight.
struct HandshakeClaim {
  Bytes text;  // Empty for a viewer that has not been admitted.
  std::string key;
};

// In the order of service. See HandshakeScheduler.
enum class HandshakePriority : std::uint8_t {
  Urgent,   // A viewer that has no relay with frames, or a node.
  Started,  // Every later step of a handshake that is not urgent.
  Standby,  // Any other admitted viewer.
  Ordinary,
};

// Ranks the handshakes of viewers by their first flight.
class HandshakeClassifier {
 public:
  virtual ~HandshakeClassifier() = default;

  // Returns nothing to refuse the handshake. proof may be empty, and is unverified. client_hash is
  // the same for all copies of one flight from one address, and differs for any other.
  virtual std::optional<HandshakePriority> classify_handshake(TimePoint now, ByteSpan proof,
                                                              std::uint64_t client_hash) = 0;
};

// No method calls the ConnectionHandler before it returns. An unknown ConnectionId is ignored.
class Transport {
 public:
  virtual ~Transport() = default;

  // Starts a handshake, which ends in handle_connected() or handle_closed(). It fails unless the
  // peer's certificate has expected_role.
  virtual ConnectionId open_connection(TimePoint now, const Address& address, TransportKind kind,
                                       Role expected_role) = 0;
  // For a viewer: the same with Role::Relay. The handshake may also end in handle_refused().
  virtual ConnectionId open_relay_connection(TimePoint now, const Address& address,
                                             TransportKind kind, const HandshakeClaim& /*claim*/) {
    return open_connection(now, address, kind, Role::Relay);
  }
  // For a relay. classifier must exist whenever the transport runs. Without one, the handshake of
  // every viewer is HandshakePriority::Ordinary.
  virtual void set_handshake_classifier(HandshakeClassifier& /*classifier*/) {}
  // Sends the concatenation of parts as one message; the parts need not outlive the call. There is
  // no pacing or congestion control: a driver flushes, in batches, when the handler returns.
  virtual void send_message(ConnectionId connection, std::span<const ByteSpan> parts) = 0;
  // Starts loading what send_message() needs for the connection into the cache.
  virtual void prefetch_connection(ConnectionId /*connection*/) {}
  // Notifies the peer, without a guarantee of delivery. handle_closed() does not follow.
  virtual void close_connection(ConnectionId connection) = 0;
  // Returns the bytes of a WebSocket connection not yet written to its socket; 0 for Datagram.
  virtual std::size_t get_queued_size(ConnectionId connection) const = 0;
  // Returns the total time for which the thread that drives this transport has had work, whether it
  // ran or waited for a CPU. Only the transports of nodes measure it.
  virtual Duration get_busy_time(TimePoint /*now*/) const { return {}; }
  // Returns the CPU time of that work, without the waits. This is a system call.
  virtual Duration get_cpu_time() const { return {}; }
  // Returns the round trips from open_connection() to handle_connected(), without loss or load.
  virtual int get_handshake_round_trip_count(TransportKind kind) const {
    return kind == TransportKind::WebSocket ? 3 : 1;
  }
  // Returns true if a control node or an operator of this cluster has signed text. Only the
  // transports of nodes can verify that.
  virtual bool verify_control_signature(std::string_view /*text*/,
                                        std::string_view /*signature*/) const {
    return false;
  }

  // For handle_connected() of an outgoing connection to a node: closes it and returns false unless
  // the peer's certificate has expected_name. A machine may inherit another node's address.
  bool verify_peer_name(ConnectionId connection, const PeerInfo& peer,
                        const NodeName& expected_name) {
    if (peer.name != expected_name) close_connection(connection);
    return peer.name == expected_name;
  }

  void send_bytes(ConnectionId connection, ByteSpan message) {
    send_message(connection, {&message, 1});
  }
};

class ConnectionHandler : public StateMachine {
 public:
  virtual void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) = 0;
  // message is valid only during the call.
  virtual void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) = 0;
  // A handshake failed, the peer closed, or nothing arrived for 30 s. A peer that crashed or
  // restarted is silent, so handlers detect failure with their own timeouts and reconnect.
  virtual void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) = 0;
  // The server had no CPU time for the handshake. Anyone on the path can forge this, so it may only
  // delay new handshakes that are not urgent.
  virtual void handle_refused(TimePoint now, ConnectionId connection, Duration /*retry_delay*/) {
    handle_closed(now, connection, make_error(ErrorCode::Unavailable, "the server is too busy"));
  }
};

}  // namespace voxcast
