#include "protocol/version_check.h"

#include <algorithm>

namespace voxcast {
namespace {

// The refusal is a JoinResponse of version 1, in which this many fields follow the result.
constexpr std::size_t empty_field_count = 11;

Bytes serialize_version_refusal(std::uint32_t request_id) {
  Bytes bytes{static_cast<std::uint8_t>(MessageType::JoinResponse)};
  ByteWriter(bytes).write_varint(request_id);
  bytes.push_back(static_cast<std::uint8_t>(JoinResult::UnsupportedVersion));
  bytes.resize(bytes.size() + empty_field_count);
  return bytes;
}

}  // namespace

std::optional<Bytes> make_version_refusal(ByteSpan message) {
  if (get_message_type(message) != MessageType::JoinRequest) return std::nullopt;
  ByteReader reader(message.subspan(1));
  if (reader.read_varint<std::uint32_t>() == protocol_version) return std::nullopt;
  return serialize_version_refusal(reader.read_varint<std::uint32_t>());
}

std::optional<JoinResponse> parse_join_response(ByteSpan message) {
  if (get_message_type(message) != MessageType::JoinResponse) return std::nullopt;
  const auto request_id = ByteReader(message.subspan(1)).read_varint<std::uint32_t>();
  if (std::ranges::equal(message, serialize_version_refusal(request_id))) {
    return JoinResponse{.request_id = request_id, .result = JoinResult::UnsupportedVersion};
  }
  return parse_message<JoinResponse>(message);
}

}  // namespace voxcast
