#include "transport/webrtc/webrtc_session.h"

#include <charconv>
#include <utility>

#include "transport/connection_limits.h"

namespace voxcast {
namespace {

constexpr std::uint8_t max_rtp_payload_type = 127;

}  // namespace

WebRtcSession::WebRtcSession(TimePoint now, DtlsAcceptor::AcceptedSession handshake,
                             DatagramSink& sink)
    : sink_(sink),
      peer_address_(handshake.parameters.peer_address),
      records_(std::move(handshake.ssl), sink, peer_address_),
      srtp_cipher_(handshake.parameters.send_key),
      last_receive_time_(now),
      handshake_deadline_(now + transport_handshake_timeout) {}

void WebRtcSession::send_message(std::span<const ByteSpan> parts) {
  if (get_total_size(parts) > max_downlink_message_size) return;
  if (srtp_payload_type_) return send_srtp_packet(*srtp_payload_type_, parts);
  ++sent_channel_message_count_;
  association_.send_message(parts);
}

std::vector<Bytes> WebRtcSession::handle_datagram(TimePoint now, ByteSpan datagram) {
  // A browser may acknowledge each message of the data channel with a packet.
  if (datagram.size() > max_received_datagram_size ||
      received_packet_count_ >= max_viewer_messages_per_tick + sent_channel_message_count_) {
    return {};
  }
  records_.set_input(datagram);
  std::array<std::uint8_t, max_received_datagram_size> buffer;
  while (true) {
    const ByteSpan packet = records_.read_record(buffer);
    if (packet.empty()) return std::exchange(received_messages_, {});
    ++received_packet_count_;
    last_receive_time_ = now;
    association_.handle_packet(now, packet);
  }
}

bool WebRtcSession::continue_handshake(TimePoint now) {
  if (association_.is_established() || now >= handshake_deadline_) return false;
  association_.send_handshake();
  return true;
}

void WebRtcSession::handle_tick() {
  received_packet_count_ = received_message_count_ = 0;
  sent_channel_message_count_ = sent_sctp_packet_count_ = 0;
}

// One packet may hold hundreds of chunks that each request a reply.
void WebRtcSession::send_sctp_packet(ByteSpan packet) {
  if (sent_sctp_packet_count_ >= max_viewer_messages_per_tick + sent_channel_message_count_) return;
  ++sent_sctp_packet_count_;
  records_.send_record(packet);
}

void WebRtcSession::handle_channel_message(ByteSpan message, bool is_text) {
  if (++received_message_count_ > max_viewer_messages_per_tick) return;
  if (is_text) return handle_command(as_string_view(message));
  received_messages_.emplace_back(message.begin(), message.end());
}

void WebRtcSession::handle_command(std::string_view command) {
  const std::string_view verb = command.substr(0, command.find(' ') + 1);
  std::uint8_t payload_type = UINT8_MAX;
  std::from_chars(command.data() + verb.size(), command.data() + command.size(), payload_type);
  if (payload_type > max_rtp_payload_type) return;
  if (verb == "srtp ") {
    srtp_payload_type_ = payload_type;
  } else if (verb == "probe ") {
    constexpr std::array<std::uint8_t, 1> probe{};
    send_srtp_packet(payload_type, std::array{ByteSpan(probe)});
  }
}

void WebRtcSession::send_srtp_packet(std::uint8_t payload_type, std::span<const ByteSpan> parts) {
  const DatagramHeader header{DatagramType{payload_type}, webrtc_ssrc, next_srtp_index_++};
  send_protected_packet(srtp_cipher_, header, parts, sink_, peer_address_);
}

}  // namespace voxcast
