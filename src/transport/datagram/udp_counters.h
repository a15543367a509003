#pragma once

#include <atomic>
#include <cstdint>

namespace voxcast {

// Sums over the sockets of any number of threads.
struct UdpCounters {
  std::atomic<std::uint64_t> sent_size = 0;  // Of the payloads. It omits sends retried without GSO.
  // Rejected by the kernel, or beyond both the send buffer and the socket's backlog.
  std::atomic<std::uint64_t> send_error_count = 0;
  // The kernel's count of receive-buffer overflows, which includes the handshakes that a saturated
  // thread's socket filter drops. It lags by up to a second.
  std::atomic<std::uint64_t> receive_drop_count = 0;
};

}  // namespace voxcast
