#pragma once

#include <string_view>

#include "core/bytes.h"
#include "transport/socket_address.h"

// An ICE-lite agent (RFC 8445) without state. Its credentials are public: a connectivity check
// grants nothing, since DTLS authenticates the relay and the ticket authenticates the viewer.
namespace voxcast {

inline constexpr std::string_view ice_username_fragment = "voxcast";
inline constexpr std::string_view ice_password = "voxcast+public+ice+password";

// Returns the success response (RFC 8489) to a binding request for ice_username_fragment, which is
// never larger than the request. Returns no bytes for any other datagram.
Bytes make_binding_response(ByteSpan request, const SocketAddress& source);

}  // namespace voxcast
