#include "transport/webrtc/sctp_association.h"

#include <utility>

#include "transport/transport.h"
#include "transport/webrtc/big_endian.h"

namespace voxcast {
namespace {

constexpr std::uint32_t own_tag = 1;
constexpr std::uint32_t initial_tsn = 1;
constexpr std::uint32_t receive_window_size = 1 << 20;
constexpr std::uint16_t stream_count = 1;
constexpr std::size_t init_fields_size = 16;
constexpr std::size_t parameter_header_size = 4;
constexpr std::uint16_t state_cookie_parameter = 7;
constexpr std::uint16_t forward_tsn_supported_parameter = 0xc000;

}  // namespace

void SctpAssociation::send_handshake() {
  if (!peer_cookie_.empty()) return send_chunk(SctpChunkType::CookieEcho, peer_cookie_);
  start_sctp_packet(output_, 0, SctpChunkType::Init);
  append_init_fields();
  send_output();
}

void SctpAssociation::handle_packet(TimePoint now, ByteSpan packet) {
  if (packet.size() < sctp_header_size) return;
  ByteSpan chunks = packet.subspan(sctp_header_size);
  while (const std::optional<SctpChunk> chunk = pop_sctp_chunk(chunks)) handle_chunk(now, *chunk);
  if (std::exchange(is_sack_due_, false)) send_sack();
}

void SctpAssociation::send_message(std::span<const ByteSpan> parts) {
  if (!is_established_) return;
  start_sctp_packet(output_, peer_tag_, SctpChunkType::Data,
                    sctp_unordered_flag | sctp_first_fragment_flag | sctp_last_fragment_flag);
  append_big_endian<std::uint32_t>(output_, next_send_tsn_++);
  append_big_endian<std::uint32_t>(output_, 0);  // The stream and its sequence number.
  append_big_endian<std::uint32_t>(output_, sctp_binary_protocol);
  for (const ByteSpan part : parts) ByteWriter(output_).write_bytes(part);
  send_output();
}

void SctpAssociation::handle_chunk(TimePoint now, const SctpChunk& chunk) {
  ByteReader reader(chunk.value);
  switch (chunk.type) {
    case SctpChunkType::Init:
      return handle_init(chunk.value);
    case SctpChunkType::InitAck:
      return handle_init_ack(chunk.value);
    case SctpChunkType::CookieEcho:
      if (!std::exchange(is_established_, true)) peer_tag_ = read_big_endian<std::uint32_t>(reader);
      return send_chunk(SctpChunkType::CookieAck, {});
    case SctpChunkType::CookieAck:
      is_established_ = peer_tag_ != 0;
      return;
    case SctpChunkType::Data:
      is_established_ = peer_tag_ != 0;  // COOKIE ACK may have been lost.
      return handle_data(chunk);
    case SctpChunkType::Sack:
      return handle_sack(now, chunk.value);
    case SctpChunkType::ForwardTsn:
      return record_received_tsn(read_big_endian<std::uint32_t>(reader));
    case SctpChunkType::Heartbeat:
      return send_chunk(SctpChunkType::HeartbeatAck, chunk.value);
    case SctpChunkType::Abort:
    case SctpChunkType::Shutdown:
      is_closed_ = is_established_;  // A browser may abort an INIT that precedes its own.
      return;
    default:
      return;
  }
}

// The state cookie is the peer's tag.
void SctpAssociation::handle_init(ByteSpan value) {
  ByteReader reader(value);
  const auto tag = read_big_endian<std::uint32_t>(reader);
  start_sctp_packet(output_, tag, SctpChunkType::InitAck);
  append_init_fields();
  append_big_endian<std::uint16_t>(output_, state_cookie_parameter);
  append_big_endian<std::uint16_t>(output_, parameter_header_size + sizeof(tag));
  append_big_endian<std::uint32_t>(output_, tag);
  send_output();
}

void SctpAssociation::handle_init_ack(ByteSpan value) {
  if (is_established_ || !peer_cookie_.empty()) return;
  ByteReader reader(value);
  const auto tag = read_big_endian<std::uint32_t>(reader);
  reader.read_bytes(init_fields_size - sizeof(tag));
  while (reader.get_remaining_size() > 0) {
    const auto type = read_big_endian<std::uint16_t>(reader);
    const std::size_t size = read_big_endian<std::uint16_t>(reader);
    const ByteSpan parameter = reader.read_bytes(size - parameter_header_size);
    if (type == state_cookie_parameter && !parameter.empty()) {
      peer_tag_ = tag;
      peer_cookie_.assign(parameter.begin(), parameter.end());
      return send_handshake();
    }
    reader.read_bytes(get_padding_size(size));
  }
}

void SctpAssociation::handle_data(const SctpChunk& chunk) {
  ByteReader reader(chunk.value);
  const auto tsn = read_big_endian<std::uint32_t>(reader);
  reader.read<std::uint32_t>();  // The stream and its sequence number.
  const auto protocol = read_big_endian<std::uint32_t>(reader);
  const ByteSpan fragment = reader.read_bytes(reader.get_remaining_size());
  if (!is_established_ || fragment.empty()) return;
  record_received_tsn(tsn);

  // A message is dropped unless its fragments arrive in order.
  const bool is_next_fragment = std::exchange(next_fragment_tsn_, std::nullopt) == tsn;
  if (chunk.flags & sctp_first_fragment_flag) {
    partial_message_.clear();
  } else if (!is_next_fragment) {
    return;
  }
  if (partial_message_.size() + fragment.size() > max_datagram_message_size) return;
  ByteWriter(partial_message_).write_bytes(fragment);
  if ((chunk.flags & sctp_last_fragment_flag) == 0) {
    next_fragment_tsn_ = tsn + 1;
  } else if (protocol == sctp_binary_protocol || protocol == sctp_text_protocol) {
    handler_.handle_channel_message(partial_message_, protocol == sctp_text_protocol);
  }
}

// A browser acknowledges every packet while it has a gap, and discards messages far beyond one.
void SctpAssociation::handle_sack(TimePoint now, ByteSpan value) {
  ByteReader reader(value);
  const auto cumulative_tsn = read_big_endian<std::uint32_t>(reader);
  reader.read<std::uint32_t>();  // The receive window.
  const auto gap_count = read_big_endian<std::uint16_t>(reader);
  if (gap_count == 0 || now < abandon_time_) return;
  abandon_time_ = now + reordering_window;
  const std::uint32_t abandoned_tsn = std::exchange(abandonable_tsn_, next_send_tsn_ - 1);
  const std::uint32_t advance = abandoned_tsn - cumulative_tsn;
  if (advance == 0 || advance >= next_send_tsn_ - cumulative_tsn) return;
  start_sctp_packet(output_, peer_tag_, SctpChunkType::ForwardTsn);
  append_big_endian<std::uint32_t>(output_, abandoned_tsn);
  send_output();
}

void SctpAssociation::record_received_tsn(std::uint32_t tsn) {
  if (!highest_received_tsn_ || static_cast<std::int32_t>(tsn - *highest_received_tsn_) > 0) {
    highest_received_tsn_ = tsn;
  }
  is_sack_due_ = true;
}

void SctpAssociation::append_init_fields() {
  append_big_endian<std::uint32_t>(output_, own_tag);
  append_big_endian<std::uint32_t>(output_, receive_window_size);
  append_big_endian<std::uint16_t>(output_, stream_count);
  append_big_endian<std::uint16_t>(output_, stream_count);
  append_big_endian<std::uint32_t>(output_, initial_tsn);
  append_big_endian<std::uint16_t>(output_, forward_tsn_supported_parameter);
  append_big_endian<std::uint16_t>(output_, parameter_header_size);
}

void SctpAssociation::send_sack() {
  start_sctp_packet(output_, peer_tag_, SctpChunkType::Sack);
  append_big_endian<std::uint32_t>(output_, highest_received_tsn_.value_or(0));
  append_big_endian<std::uint32_t>(output_, receive_window_size);
  append_big_endian<std::uint32_t>(output_, 0);  // No gaps and no duplicates.
  send_output();
}

void SctpAssociation::send_chunk(SctpChunkType type, ByteSpan value) {
  start_sctp_packet(output_, peer_tag_, type);
  ByteWriter(output_).write_bytes(value);
  send_output();
}

void SctpAssociation::send_output() {
  finish_sctp_packet(output_);
  handler_.send_sctp_packet(output_);
}

}  // namespace voxcast
