#pragma once

#include <vector>

#include "transport/datagram/dtls_acceptor.h"
#include "transport/webrtc/dtls_record_layer.h"
#include "transport/webrtc/sctp_association.h"

namespace voxcast {

// The source of the relay's RTP stream, which the page names in its session description.
inline constexpr std::uint32_t webrtc_ssrc = 0x766f78;

// One browser after its DTLS handshake. Messages travel on the data channel until the page selects
// SRTP for those toward it. It does so with two text messages that name the RTP payload type:
//   "probe 111"  requests one SRTP packet with a payload of one zero byte;
//   "srtp 111"   moves all further messages to SRTP.
class WebRtcSession : private SctpAssociation::Handler {
 public:
  // Browsers keep their datagrams near 1,200 bytes.
  static constexpr std::size_t max_received_datagram_size = 1500;

  WebRtcSession(TimePoint now, DtlsAcceptor::AcceptedSession handshake, DatagramSink& sink);

  // Drops a message that exceeds max_downlink_message_size.
  void send_message(std::span<const ByteSpan> parts);
  void send_close_alert() { records_.send_close_alert(); }
  // Returns the messages in a datagram of DTLS records.
  std::vector<Bytes> handle_datagram(TimePoint now, ByteSpan datagram);
  // Sends the data channel's handshake. Returns false once that is complete or has timed out.
  bool continue_handshake(TimePoint now);
  // Call once per transport_tick_interval.
  void handle_tick();

  bool is_closed() const { return records_.is_closed() || association_.is_closed(); }
  const SocketAddress& get_peer_address() const { return peer_address_; }
  TimePoint get_last_receive_time() const { return last_receive_time_; }

 private:
  void send_sctp_packet(ByteSpan packet) override;
  void handle_channel_message(ByteSpan message, bool is_text) override;
  void handle_command(std::string_view command);
  void send_srtp_packet(std::uint8_t payload_type, std::span<const ByteSpan> parts);

  DatagramSink& sink_;
  SocketAddress peer_address_;
  DtlsRecordLayer records_;
  SctpAssociation association_{*this};
  SrtpCipher srtp_cipher_;
  std::uint64_t next_srtp_index_ = 1;
  std::optional<std::uint8_t> srtp_payload_type_;

  TimePoint last_receive_time_;
  TimePoint handshake_deadline_;
  std::vector<Bytes> received_messages_;  // During handle_datagram().
  // Since the last tick.
  int received_packet_count_ = 0;
  int received_message_count_ = 0;
  int sent_channel_message_count_ = 0;
  int sent_sctp_packet_count_ = 0;
};

}  // namespace voxcast
