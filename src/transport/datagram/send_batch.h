#pragma once

#include <span>
#include <vector>

#include "transport/datagram/datagram_run.h"
#include "transport/datagram/udp_counters.h"
#include "transport/transport.h"

namespace voxcast {

// Collects datagrams in one buffer and merges them into runs.
class SendBatch {
 public:
  static constexpr std::size_t max_run_count = 64;

  // Returns max_datagram_size bytes. A datagram that was built there is added without a copy.
  MutableByteSpan get_free_space() { return {buffer_.data() + size_, max_datagram_size}; }
  // Requires !is_full(), and 1 to max_datagram_size bytes.
  void add_datagram(const SocketAddress& destination, ByteSpan datagram,
                    std::uint32_t local_ipv4 = 0);
  bool is_full() const {
    return runs_.size() == max_run_count || size_ + max_datagram_size > buffer_.size();
  }
  std::span<const DatagramRun> get_runs() const { return runs_; }
  void clear();

 private:
  // Small enough to stay in the L2 cache between encryption and the kernel's copy.
  static constexpr std::size_t buffer_size = 256 << 10;

  Bytes buffer_ = Bytes(buffer_size);
  std::size_t size_ = 0;
  std::vector<DatagramRun> runs_;
};

// Sends at most SendBatch::max_run_count runs without blocking. Returns how many it consumed, which
// is fewer than all only if the socket's buffer is full. Datagrams that the kernel rejects are
// dropped, and added to counters.
std::size_t send_datagram_runs(int descriptor, std::span<const DatagramRun> runs,
                               UdpCounters* counters = nullptr);

}  // namespace voxcast
