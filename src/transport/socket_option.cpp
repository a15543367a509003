#include "transport/socket_option.h"

#include <fcntl.h>

namespace voxcast {

#ifdef _WIN32

void disable_inheritance(NativeSocket descriptor) {
  SetHandleInformation(reinterpret_cast<HANDLE>(descriptor), HANDLE_FLAG_INHERIT, 0);
}

void limit_unsent_size(NativeSocket, int) {}
bool select_congestion_control(NativeSocket, std::string_view) { return false; }
void shorten_retransmission_timeout(NativeSocket) {}
void disable_delayed_acknowledgments(NativeSocket) {}
void defer_port_selection(NativeSocket) {}

#else

void disable_inheritance(NativeSocket descriptor) { fcntl(descriptor, F_SETFD, FD_CLOEXEC); }

void limit_unsent_size(NativeSocket descriptor, int size) {
  set_socket_option(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, size);
}

bool select_congestion_control(NativeSocket descriptor, std::string_view name) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

void shorten_retransmission_timeout(NativeSocket descriptor) {
  constexpr int min_timeout_us = 20'000;  // Is added to the round trip; the default is 200 ms.
  set_socket_option(descriptor, IPPROTO_TCP, tcp_min_timeout_option, min_timeout_us);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
}

void disable_delayed_acknowledgments(NativeSocket descriptor) {
  set_socket_option(descriptor, IPPROTO_TCP, TCP_QUICKACK, 1);
}

void defer_port_selection(NativeSocket descriptor) {
  set_socket_option(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
}

#endif

}  // namespace voxcast
