#include "transport/datagram/srtp_session.h"

#include "security/openssl.h"
#include "transport/connection_limits.h"

namespace voxcast {
namespace {

// A lost challenge or response costs less than one frame interval.
constexpr Duration challenge_interval = 20ms;

}  // namespace

SrtpSession::SrtpSession(TimePoint now, const SrtpSessionParameters& parameters, DatagramSink& sink)
    : sink_(sink),
      session_id_(parameters.session_id),
      is_outgoing_(parameters.is_outgoing),
      is_rate_limited_(parameters.peer.role == Role::Viewer),
      peer_address_(parameters.peer_address),
      send_cipher_(parameters.send_key),
      receive_cipher_(parameters.receive_key),
      last_receive_time_(now),
      final_flight_(parameters.final_flight),
      handshake_deadline_(now + transport_handshake_timeout) {}

void SrtpSession::send_packet(DatagramType type, std::span<const ByteSpan> parts) {
  ticks_since_send_ = 0;
  send_to_address(peer_address_, type, parts);
}

void SrtpSession::send_to_address(const SocketAddress& destination, DatagramType type,
                                  std::span<const ByteSpan> parts) {
  if (get_total_size(parts) > max_datagram_message_size) return;
  send_protected_packet(send_cipher_, {type, session_id_, next_send_index_++}, parts, sink_,
                        destination);
}

std::optional<SrtpSession::Packet> SrtpSession::handle_datagram(TimePoint now,
                                                                const SocketAddress& source,
                                                                const DatagramHeader& header,
                                                                ByteSpan datagram,
                                                                MutableByteSpan buffer) {
  if (is_rate_limited_ && received_packet_count_ >= max_viewer_messages_per_tick)
    return std::nullopt;
  if (header.type == DatagramType::Handshake) {
    if (!final_flight_.empty() && now < handshake_deadline_ && source == peer_address_) {
      ++received_packet_count_;
      sink_.send_datagram(peer_address_, final_flight_);
    }
    return std::nullopt;
  }

  if (!replay_window_.is_acceptable(header.index)) return std::nullopt;
  const std::optional<ByteSpan> payload =
      receive_cipher_.unprotect_packet(header, datagram, buffer);
  if (!payload) return std::nullopt;
  const bool is_newest = replay_window_.is_newest(header.index);
  replay_window_.mark_received(header.index);
  ++received_packet_count_;
  last_receive_time_ = now;

  const Packet packet{header.type, *payload};
  if (is_outgoing_) {
    if (packet.type == DatagramType::PathChallenge) {
      send_packet(DatagramType::PathResponse, {&packet.payload, 1});
    }
  } else if (source != peer_address_) {
    validate_address(now, source, packet, is_newest);
  }
  return packet;
}

// A client can forge its source address, so a new address gets only challenges until it echoes one.
void SrtpSession::validate_address(TimePoint now, const SocketAddress& source, const Packet& packet,
                                   bool is_newest) {
  if (!challenge_ || challenge_->address != source) {
    if (!is_newest) return;  // A delayed packet from an earlier address.
    challenge_ = PathChallenge{.address = source};
    fill_random_bytes(challenge_->nonce);
  }
  const ByteSpan nonce = challenge_->nonce;
  if (packet.type == DatagramType::PathResponse &&
      is_equal_in_constant_time(packet.payload, nonce)) {
    peer_address_ = source;
    challenge_.reset();
  } else if (now >= challenge_->next_send_time) {
    challenge_->next_send_time = now + challenge_interval;
    send_to_address(source, DatagramType::PathChallenge, {&nonce, 1});
  }
}

void SrtpSession::handle_tick() {
  received_packet_count_ = 0;
  if (++ticks_since_send_ >= keepalive_tick_count) send_packet(DatagramType::Keepalive);
}

}  // namespace voxcast
