#pragma once

#include <optional>
#include <string_view>

#include "core/bytes.h"
#include "transport/socket_address.h"

// An ICE-lite agent (RFC 8445) without state. Its credentials are public: a connectivity check
// grants nothing, since DTLS authenticates the relay and the ticket authenticates the viewer.
namespace voxcast {

inline constexpr std::string_view ice_username_fragment = "voxcast";
inline constexpr std::string_view ice_password = "voxcast+public+ice+password";

// Returns what follows ice_username_fragment and "+" in the relay's part of a binding request's
// username, which is a viewer's proof in hexadecimal. Returns nothing for any other datagram.
std::optional<std::string_view> read_username_suffix(ByteSpan request);
// Returns the success response (RFC 8489) to such a binding request, which is
// never larger than the request. Returns no bytes for any other datagram.
Bytes make_binding_response(ByteSpan request, const SocketAddress& source);

}  // namespace voxcast
