#pragma once

#include <string>

#include "protocol/outbound_messages.h"
#include "transport/connection_limits.h"

// The HTTPS routes with which a control node forwards requests to outbound-only nodes. None of them
// needs etcd. Each comment gives the callers, the request body and the response body.
namespace voxcast::gateway_routes {

inline constexpr const char* prefix = "/gateway/";
// Rigs and encoders. The caller's address -> reachable_verdict, or why it is unreachable.
inline constexpr const char* probe_node = "/gateway/probe";
inline constexpr const char* reachable_verdict = "reachable";
inline constexpr Duration probe_timeout = transport_handshake_timeout;
// Rigs and encoders. The caller's address -> ForwardedRequestBatch, empty after max_poll_duration.
inline constexpr const char* poll_requests = "/gateway/poll";
inline constexpr Duration max_poll_duration = 2s;
// Rigs and encoders. ForwardedResponse -> nothing.
inline constexpr const char* post_response = "/gateway/response";
// Operators and archive nodes. Nothing -> OutboundNodeList.
inline constexpr const char* list_nodes = "/gateway/nodes";
// Operators and archive nodes. ForwardedRequest -> the node's response, or failure_status.
inline constexpr const char* forward_request = "/gateway/forward";
inline constexpr int failure_status = 502;
// Only nodes of other names use the address, so the named one may be reachable directly.
inline constexpr int misdirected_status = 421;

// The target of a ForwardedRequest from an archive node. SignedPayload -> SignedPayload.
inline constexpr const char* signed_request = "/gateway/signed";

// On every node. Returns its name, a space and a number that identifies the process.
inline constexpr const char* get_identity = "/identity";

// Of forward_request: HttpRequest::server_name.
inline constexpr const char* server_name_header = "x-voxcast-server-name";

template <typename Message>
std::string serialize_body(const Message& message) {
  return std::string(as_string_view(serialize_message(message)));
}

}  // namespace voxcast::gateway_routes
