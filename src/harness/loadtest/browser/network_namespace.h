#pragma once

#include <cstdint>

#include "runtime/file_descriptor.h"

namespace voxcast {

// Moves the calling thread, and the threads and processes that it starts later, into a new network
// namespace without devices. Without CAP_SYS_ADMIN it first enters a new user namespace, which
// requires that the process has no other thread.
Status enter_network_namespace();
Status enable_loopback_device();

// Addresses are in host byte order.
struct TunnelOptions {
  std::string device_name;
  std::uint32_t local_ip = 0;  // The device gets the /24 around it.
  int mtu = 1500;
  bool is_default_route = false;
};

// Creates a TUN device in this thread's namespace that may carry loopback addresses. Each read and
// write of the non-blocking descriptor is one IP packet.
Result<FileDescriptor> open_tunnel(const TunnelOptions& options);

}  // namespace voxcast
