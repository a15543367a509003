#pragma once

#include "core/time.h"
#include "transport/webrtc/sctp_packet.h"

namespace voxcast {

// The relay's end of one pre-negotiated, unordered and unreliable WebRTC data channel (RFC 8831).
// It is only framing: it retransmits no data and has no congestion control. It reports every
// message of the browser as received, so that loss does not shrink the browser's window either.
// DTLS has authenticated each packet and discarded replays, so checksums and tags are not checked.
class SctpAssociation {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void send_sctp_packet(ByteSpan packet) = 0;
    // May call send_message(), but must not destroy the association.
    virtual void handle_channel_message(ByteSpan message, bool is_text) = 0;
  };

  // A message that was sent at least this long before a reported gap is abandoned.
  static constexpr Duration reordering_window = 50ms;

  explicit SctpAssociation(Handler& handler) : handler_(handler) {}

  // Sends INIT or COOKIE ECHO. Repeat the call until is_established(): a browser waits 1 s before
  // it repeats its own.
  void send_handshake();
  void handle_packet(TimePoint now, ByteSpan packet);
  // Drops the message unless is_established().
  void send_message(std::span<const ByteSpan> parts);

  bool is_established() const { return is_established_; }
  bool is_closed() const { return is_closed_; }

 private:
  void handle_chunk(TimePoint now, const SctpChunk& chunk);
  void handle_init(ByteSpan value);
  void handle_init_ack(ByteSpan value);
  void handle_data(const SctpChunk& chunk);
  void handle_sack(TimePoint now, ByteSpan value);
  void record_received_tsn(std::uint32_t tsn);
  void append_init_fields();
  void send_sack();
  void send_chunk(SctpChunkType type, ByteSpan value);
  void send_output();

  Handler& handler_;
  bool is_established_ = false;
  bool is_closed_ = false;
  std::uint32_t peer_tag_ = 0;
  Bytes peer_cookie_;
  Bytes output_;

  std::uint32_t next_send_tsn_ = 1;
  std::uint32_t abandonable_tsn_ = 0;  // Was the newest one reordering_window before abandon_time_.
  TimePoint abandon_time_ = TimePoint::min();

  std::optional<std::uint32_t> highest_received_tsn_;
  bool is_sack_due_ = false;
  Bytes partial_message_;
  std::optional<std::uint32_t> next_fragment_tsn_;
};

}  // namespace voxcast
