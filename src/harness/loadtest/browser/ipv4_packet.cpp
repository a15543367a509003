#include "harness/loadtest/browser/ipv4_packet.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <boost/endian/conversion.hpp>

namespace voxcast {
namespace {

using namespace boost::endian;

constexpr std::uint8_t version_and_header_length = 0x45;
// One's complement addition of 16-bit words is addition modulo this.
constexpr std::int64_t checksum_modulus = 0xffff;

// Never writes 0, which would tell UDP that there is no checksum.
void update_checksum(std::uint8_t* checksum, std::int64_t data_increase) {
  const std::int64_t remainder = (load_big_u16(checksum) - data_increase) % checksum_modulus;
  store_big_u16(checksum, remainder > 0 ? remainder : remainder + checksum_modulus);
}

}  // namespace

std::optional<Ipv4Header> parse_ipv4_header(ByteSpan packet) {
  if (packet.size() < sizeof(iphdr) || packet[0] != version_and_header_length) return std::nullopt;
  const std::uint8_t protocol = packet[offsetof(iphdr, protocol)];
  if (protocol != IPPROTO_TCP && protocol != IPPROTO_UDP) return std::nullopt;
  return Ipv4Header{load_big_u32(&packet[offsetof(iphdr, saddr)]),
                    load_big_u32(&packet[offsetof(iphdr, daddr)]), protocol == IPPROTO_UDP};
}

void translate_addresses(MutableByteSpan packet, std::uint32_t source_ip,
                         std::uint32_t destination_ip) {
  const Ipv4Header header = parse_ipv4_header(packet).value();
  const std::int64_t increase =
      std::int64_t{source_ip} + destination_ip - header.source_ip - header.destination_ip;
  store_big_u32(&packet[offsetof(iphdr, saddr)], source_ip);
  store_big_u32(&packet[offsetof(iphdr, daddr)], destination_ip);
  update_checksum(&packet[offsetof(iphdr, check)], increase);

  const bool is_first_fragment =
      (load_big_u16(&packet[offsetof(iphdr, frag_off)]) & IP_OFFMASK) == 0;
  const std::size_t checksum_offset =
      sizeof(iphdr) + (header.is_udp ? offsetof(udphdr, check) : offsetof(tcphdr, check));
  if (is_first_fragment && checksum_offset + sizeof(std::uint16_t) <= packet.size()) {
    update_checksum(&packet[checksum_offset], increase);
  }
}

}  // namespace voxcast
