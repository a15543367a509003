#pragma once

#include "security/credentials.h"
#include "transport/datagram/datagram_sink.h"
#include "transport/datagram/replay_window.h"
#include "transport/datagram/srtp_cipher.h"

namespace voxcast {

// What remains of a completed DTLS handshake.
struct SrtpSessionParameters {
  DatagramSessionId session_id = 0;
  bool is_outgoing = false;
  SocketAddress peer_address;
  CertificateIdentity peer;
  SrtpMasterKey send_key;
  SrtpMasterKey receive_key;
  Bytes final_flight;  // A server's last handshake datagram, which the client may have missed.
};

inline std::size_t get_total_size(std::span<const ByteSpan> parts) {
  std::size_t size = 0;
  for (const ByteSpan part : parts) size += part.size();
  return size;
}

// Encrypts at most max_datagram_message_size bytes, in the sink's own buffer if it has one.
inline void send_protected_packet(SrtpCipher& cipher, const DatagramHeader& header,
                                  std::span<const ByteSpan> parts, DatagramSink& sink,
                                  const SocketAddress& destination) {
  std::array<std::uint8_t, max_datagram_size> local_buffer;
  MutableByteSpan buffer = sink.get_send_buffer();
  if (buffer.empty()) buffer = local_buffer;
  sink.send_datagram(destination, cipher.protect_packet(header, parts, buffer));
}

// An established session: encryption, replay protection, keepalives and address validation.
class SrtpSession {
 public:
  struct Packet {
    DatagramType type;
    ByteSpan payload;
  };

  SrtpSession(TimePoint now, const SrtpSessionParameters& parameters, DatagramSink& sink);

  // Drops a payload that exceeds max_datagram_message_size.
  void send_packet(DatagramType type, std::span<const ByteSpan> parts = {});
  // Returns an authentic, new SRTP packet, with its payload in buffer.
  std::optional<Packet> handle_datagram(TimePoint now, const SocketAddress& source,
                                        const DatagramHeader& header, ByteSpan datagram,
                                        MutableByteSpan buffer);
  // Call once per transport_tick_interval.
  void handle_tick();

  DatagramSessionId get_session_id() const { return session_id_; }
  const SrtpCipher& get_send_cipher() const { return send_cipher_; }
  bool is_peer_viewer() const { return is_rate_limited_; }
  TimePoint get_last_receive_time() const { return last_receive_time_; }

 private:
  struct PathChallenge {
    SocketAddress address;
    std::array<std::uint8_t, 8> nonce{};
    TimePoint next_send_time = TimePoint::min();
  };

  void send_to_address(const SocketAddress& destination, DatagramType type,
                       std::span<const ByteSpan> parts);
  void validate_address(TimePoint now, const SocketAddress& source, const Packet& packet,
                        bool is_newest);

  DatagramSink& sink_;
  DatagramSessionId session_id_;
  bool is_outgoing_;
  bool is_rate_limited_;
  SocketAddress peer_address_;
  SrtpCipher send_cipher_;
  std::uint64_t next_send_index_ = 1;  // A ReplayWindow starts with 0 as its highest index.
  int ticks_since_send_ = 0;

  SrtpCipher receive_cipher_;
  int received_packet_count_ = 0;  // Since the last tick.
  TimePoint last_receive_time_;
  Bytes final_flight_;
  TimePoint handshake_deadline_;  // Until then, the client may be waiting for final_flight_.
  std::optional<PathChallenge> challenge_;
  ReplayWindow replay_window_;
};

}  // namespace voxcast
