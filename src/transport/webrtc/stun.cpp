#include "transport/webrtc/stun.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <boost/crc.hpp>

#include "transport/webrtc/big_endian.h"

namespace voxcast {
namespace {

constexpr std::size_t header_size = 20;
constexpr std::size_t attribute_header_size = 4;
constexpr std::size_t magic_cookie_offset = 4;
constexpr std::uint32_t magic_cookie = 0x2112a442;
constexpr std::uint32_t fingerprint_mask = 0x5354554e;
constexpr std::uint16_t binding_request_type = 0x0001;
constexpr std::uint16_t binding_response_type = 0x0101;

enum AttributeType : std::uint16_t {
  Username = 0x0006,
  MessageIntegrity = 0x0008,
  XorMappedAddress = 0x0020,
  Fingerprint = 0x8028,
};

// Appends an attribute's header and returns the bytes before it. As MESSAGE-INTEGRITY and
// FINGERPRINT require, their length field already includes the value that the caller appends.
ByteSpan start_attribute(Bytes& message, AttributeType type, std::size_t value_size) {
  append_big_endian<std::uint16_t>(message, type);
  append_big_endian<std::uint16_t>(message, value_size);
  boost::endian::store_big_u16(&message[2], message.size() + value_size - header_size);
  return ByteSpan(message).first(message.size() - attribute_header_size);
}

void append_mapped_address(Bytes& message, const SocketAddress& address) {
  const ByteSpan ip = ByteSpan(address.ip).last(address.is_ipv4() ? 4 : 16);
  start_attribute(message, XorMappedAddress, 4 + ip.size());
  append_big_endian<std::uint16_t>(message, address.is_ipv4() ? 1 : 2);
  append_big_endian<std::uint16_t>(message, address.port ^ magic_cookie >> 16);
  for (std::size_t index = 0; index < ip.size(); ++index) {
    message.push_back(ip[index] ^ message[magic_cookie_offset + index]);
  }
}

void append_message_integrity(Bytes& message) {
  std::array<std::uint8_t, SHA_DIGEST_LENGTH> digest{};
  const ByteSpan prefix = start_attribute(message, MessageIntegrity, digest.size());
  HMAC(EVP_sha1(), ice_password.data(), ice_password.size(), prefix.data(), prefix.size(),
       digest.data(), nullptr);
  ByteWriter(message).write_bytes(digest);
}

void append_fingerprint(Bytes& message) {
  const ByteSpan prefix = start_attribute(message, Fingerprint, sizeof(std::uint32_t));
  boost::crc_32_type crc;
  crc.process_bytes(prefix.data(), prefix.size());
  append_big_endian<std::uint32_t>(message, crc.checksum() ^ fingerprint_mask);
}

}  // namespace

std::optional<std::string_view> read_username_suffix(ByteSpan request) {
  ByteReader reader(request);
  if (read_big_endian<std::uint16_t>(reader) != binding_request_type ||
      read_big_endian<std::uint16_t>(reader) + header_size != request.size() ||
      read_big_endian<std::uint32_t>(reader) != magic_cookie) {
    return std::nullopt;
  }
  for (reader = ByteReader(request.subspan(header_size)); reader.get_remaining_size() > 0;) {
    const auto type = read_big_endian<std::uint16_t>(reader);
    const std::string_view value =
        as_string_view(reader.read_bytes(read_big_endian<std::uint16_t>(reader)));
    if (type == Username) {
      const std::string_view fragment = value.substr(0, value.find(':'));
      if (fragment.substr(0, fragment.find('+')) != ice_username_fragment) return std::nullopt;
      return fragment.substr(std::min(ice_username_fragment.size() + 1, fragment.size()));
    }
    reader.read_bytes(get_padding_size(value.size()));
  }
  return std::nullopt;
}

Bytes make_binding_response(ByteSpan request, const SocketAddress& source) {
  if (!read_username_suffix(request)) return {};
  Bytes response(request.begin(), request.begin() + header_size);
  boost::endian::store_big_u16(response.data(), binding_response_type);
  append_mapped_address(response, source);
  append_message_integrity(response);
  append_fingerprint(response);
  if (response.size() > request.size()) return {};
  return response;
}

}  // namespace voxcast
