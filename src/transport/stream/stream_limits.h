#pragma once

#include <cstddef>
#include <string_view>

namespace voxcast {

// The request path of a WebSocket connection. Each binary WebSocket message is one message.
inline constexpr std::string_view websocket_path = "/connect";
inline constexpr std::size_t max_websocket_message_size = 64 << 20;
inline constexpr std::size_t max_http_body_size = 256 << 20;
// The limit on both for a client without a certificate.
inline constexpr std::size_t max_viewer_message_size = 16 << 10;
// A browser also sends the cookies of the parent domain, such as a ticket shop's.
inline constexpr std::size_t max_request_header_size = 32 << 10;
// A WebSocket connection is closed when more than this waits for a peer that does not read.
inline constexpr std::size_t max_viewer_queued_size = 4 << 20;
inline constexpr std::size_t max_node_queued_size = 2 * max_websocket_message_size;

}  // namespace voxcast
