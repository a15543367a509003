#pragma once

#include <optional>

#include <boost/endian/conversion.hpp>

#include "transport/transport.h"

// The first 12 bytes of every datagram, in network byte order:
//
//   byte        0     1               2-3              4-7               8-11
//   handshake   0x01  datagram index  proof size, zero zero              session id
//   SRTP        0x80  payload type    sequence number  rollover counter  session id (SSRC)
//
// The second form is an RTP header with the rollover counter in the timestamp field, so that the
// receiver need not guess the counter after an outage.
namespace voxcast {

// Chosen at random by the client. It identifies a session across address changes.
using DatagramSessionId = std::uint32_t;
// Set by a client with a certificate. It selects the server's thread and the handshake's priority.
inline constexpr DatagramSessionId node_session_flag = 1U << 31;

inline constexpr std::size_t datagram_header_size = 12;
inline constexpr std::size_t datagram_session_id_offset = 8;
inline constexpr std::uint8_t handshake_first_byte = 0x01;
inline constexpr std::uint8_t rtp_first_byte = 0x80;

// Browsers send STUN requests and DTLS records without this header (RFC 7983).
inline constexpr std::uint8_t stun_first_byte = 0;
inline constexpr std::uint8_t dtls_handshake_first_byte = 22;

inline bool is_webrtc_datagram(ByteSpan datagram) {
  return !datagram.empty() &&
         (datagram[0] == stun_first_byte || (datagram[0] >= 20 && datagram[0] <= 63));
}

// Except for Handshake, these are dynamic RTP payload types.
enum class DatagramType : std::uint8_t {
  Handshake = 0,
  Message = 96,
  Keepalive,
  Close,
  PathChallenge,
  PathResponse,
};

struct DatagramHeader {
  DatagramType type = DatagramType::Handshake;
  DatagramSessionId session_id = 0;
  // Counts the sender's handshake datagrams (8 bits), or its SRTP packets (48 bits).
  std::uint64_t index = 0;
};

inline void write_datagram_header(const DatagramHeader& header, MutableByteSpan datagram) {
  const bool is_handshake = header.type == DatagramType::Handshake;
  const std::uint64_t packet_index = is_handshake ? 0 : header.index;
  datagram[0] = is_handshake ? handshake_first_byte : rtp_first_byte;
  datagram[1] = is_handshake ? header.index : static_cast<std::uint8_t>(header.type);
  boost::endian::store_big_u16(&datagram[2], static_cast<std::uint16_t>(packet_index));
  boost::endian::store_big_u32(&datagram[4], static_cast<std::uint32_t>(packet_index >> 16));
  boost::endian::store_big_u32(&datagram[datagram_session_id_offset], header.session_id);
}

inline std::optional<DatagramHeader> parse_datagram_header(ByteSpan datagram) {
  if (datagram.size() <= datagram_header_size || datagram.size() > max_datagram_size) {
    return std::nullopt;
  }
  const auto session_id = boost::endian::load_big_u32(&datagram[datagram_session_id_offset]);
  if (datagram[0] == handshake_first_byte) {
    return DatagramHeader{DatagramType::Handshake, session_id, datagram[1]};
  }
  const auto type = static_cast<DatagramType>(datagram[1]);
  if (datagram[0] != rtp_first_byte || type < DatagramType::Message ||
      type > DatagramType::PathResponse || datagram.size() < datagram_overhead_size) {
    return std::nullopt;
  }
  const std::uint64_t rollover_counter = boost::endian::load_big_u32(&datagram[4]);
  return DatagramHeader{type, session_id,
                        rollover_counter << 16 | boost::endian::load_big_u16(&datagram[2])};
}

}  // namespace voxcast
