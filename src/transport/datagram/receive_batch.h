#pragma once

#include <netinet/in.h>

#include <memory>

#include "transport/datagram/datagram_run.h"

namespace voxcast {

// Buffers for receiving several runs of datagrams (UDP GRO) in one system call.
class ReceiveBatch {
 public:
  static constexpr std::size_t max_run_count = 16;

  ReceiveBatch();
  ReceiveBatch(const ReceiveBatch&) = delete;
  ReceiveBatch& operator=(const ReceiveBatch&) = delete;

  // Does not block. The runs are valid until the next call.
  std::span<const DatagramRun> receive_runs(int descriptor);

 private:
  struct Slot {
    sockaddr_storage address;
    iovec data;
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(in_pktinfo)) +
                                  CMSG_SPACE(sizeof(timeval))];
    std::uint8_t buffer[65536];
  };

  void reset_message(std::size_t index);

  // Left uninitialized, so that only the pages that datagrams reach become resident.
  std::unique_ptr<Slot[]> slots_ = std::make_unique_for_overwrite<Slot[]>(max_run_count);
  std::array<mmsghdr, max_run_count> messages_{};
  std::array<DatagramRun, max_run_count> runs_;
};

// Empties the error queue of a socket with IP_RECVERR, whose entries take receive buffer space.
// Each ICMP error also fails the socket's next call once, so call this after any failure.
void discard_socket_errors(int descriptor);
// Returns how many datagrams the kernel has dropped instead of queuing them on the socket. Wraps.
std::uint32_t get_receive_drop_count(int descriptor);
// Returns the fraction of the socket's send buffer that is in use.
double get_send_buffer_usage(int descriptor);

}  // namespace voxcast
