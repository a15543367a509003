#pragma once

#include <string_view>

#include "transport/socket_api.h"

namespace voxcast {

inline constexpr int tcp_min_timeout_option = 45;  // TCP_RTO_MIN_US, from Linux 6.15 on.

// Returns false, with errno set, on failure.
inline bool set_socket_option(NativeSocket descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, reinterpret_cast<const char*>(&value),
                    sizeof(value)) == 0;
}

// Keeps child processes from inheriting the socket.
void disable_inheritance(NativeSocket descriptor);

// These tune a TCP socket on Linux, and do nothing on Windows.
void limit_unsent_size(NativeSocket descriptor, int size);
bool select_congestion_control(NativeSocket descriptor, std::string_view name);
void shorten_retransmission_timeout(NativeSocket descriptor);
// Holds until the socket next sends data.
void disable_delayed_acknowledgments(NativeSocket descriptor);
// Makes bind() to port 0 leave the choice of the port to connect().
void defer_port_selection(NativeSocket descriptor);

}  // namespace voxcast
