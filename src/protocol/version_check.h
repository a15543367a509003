#pragma once

#include "protocol/viewer_messages.h"

// A viewer and a relay of different versions cannot parse each other's messages. In every version,
// a JoinRequest starts with version and request_id, and is refused with the same bytes.
namespace voxcast {

// Returns the refusal to send if message is a JoinRequest of another protocol version.
std::optional<Bytes> make_version_refusal(ByteSpan message);
// Like parse_message(), but also accepts the result of make_version_refusal().
std::optional<JoinResponse> parse_join_response(ByteSpan message);

}  // namespace voxcast
