#include "transport/datagram/hello_extensions.h"

#include "security/openssl.h"
#include "transport/connection_limits.h"

namespace voxcast {
namespace {

constexpr std::size_t proof_size_offset = 2;
constexpr std::size_t record_body_offset = datagram_header_size + DTLS1_RT_HEADER_LENGTH;
constexpr std::size_t random_offset = record_body_offset + DTLS1_HM_HEADER_LENGTH + 2;
constexpr std::uint8_t refusal_index = 255;
constexpr std::size_t retry_delay_offset = datagram_header_size + sizeof(ClientRandom);
constexpr std::size_t refusal_size = retry_delay_offset + sizeof(std::uint16_t);
static_assert(refusal_size < random_offset + sizeof(ClientRandom));

}  // namespace

Bytes attach_proof(ByteSpan hello, ByteSpan proof) {
  const std::size_t record_end =
      record_body_offset + boost::endian::load_big_u16(&hello[record_body_offset - 2]);
  Bytes datagram(hello.begin(), hello.end());
  datagram.resize(std::max(hello.size(), record_end + proof.size()));
  std::ranges::copy(proof, MutableByteSpan(datagram).last(proof.size()).begin());
  datagram[proof_size_offset] = static_cast<std::uint8_t>(proof.size());
  return datagram;
}

ProvenHello detach_proof(ByteSpan datagram) {
  const std::size_t proof_size = datagram[proof_size_offset];
  if (datagram.size() <= datagram_header_size + proof_size) return {datagram, {}};
  return {datagram.first(datagram.size() - proof_size), datagram.last(proof_size)};
}

std::optional<ClientRandom> read_client_random(ByteSpan hello) {
  ClientRandom random{};
  if (hello.size() < random_offset + random.size()) return std::nullopt;
  std::ranges::copy(hello.subspan(random_offset, random.size()), random.begin());
  return random;
}

Bytes make_refusal(DatagramSessionId session_id, const ClientRandom& random, Duration retry_delay) {
  Bytes datagram(refusal_size);
  write_datagram_header({DatagramType::Handshake, session_id, refusal_index}, datagram);
  std::ranges::copy(random, &datagram[datagram_header_size]);
  boost::endian::store_big_u16(&datagram[retry_delay_offset],
                               static_cast<std::uint16_t>(retry_delay / 1ms));
  return datagram;
}

std::optional<Duration> parse_refusal(ByteSpan datagram, const ClientRandom& random) {
  if (datagram.size() != refusal_size || datagram[1] != refusal_index ||
      !is_equal_in_constant_time(datagram.subspan(datagram_header_size, random.size()), random)) {
    return std::nullopt;
  }
  return std::min<Duration>(boost::endian::load_big_u16(&datagram[retry_delay_offset]) * 1ms,
                            max_handshake_retry_delay);
}

}  // namespace voxcast
