#pragma once

#include <optional>

#include "core/bytes.h"

namespace voxcast {

// Addresses are in host byte order.
struct Ipv4Header {
  std::uint32_t source_ip = 0;
  std::uint32_t destination_ip = 0;
  bool is_udp = false;
};

// Returns nothing unless packet is TCP or UDP over IPv4, without IP options.
std::optional<Ipv4Header> parse_ipv4_header(ByteSpan packet);
// Replaces the addresses of a packet that parse_ipv4_header() accepted, and updates its checksums.
void translate_addresses(MutableByteSpan packet, std::uint32_t source_ip,
                         std::uint32_t destination_ip);

}  // namespace voxcast
