#include "transport/datagram/send_batch.h"

#include <netinet/in.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "transport/datagram/receive_batch.h"

namespace voxcast {
namespace {

// Linux's limits for one send with UDP_SEGMENT.
constexpr std::size_t max_segment_count = 64;
constexpr std::size_t max_run_size = 65507;

bool can_extend_run(const DatagramRun& run, const SocketAddress& destination, std::size_t size) {
  return run.address == destination && size <= run.segment_size &&
         run.bytes.size() % run.segment_size == 0 &&
         run.bytes.size() + size <= std::min(max_run_size, max_segment_count * run.segment_size);
}

// The memory that one msghdr points to.
struct MessageStorage {
  sockaddr_storage address;
  iovec data;
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(std::uint16_t)) + CMSG_SPACE(sizeof(in_pktinfo))];
};

template <typename Value>
void append_control_message(msghdr& message, int level, int type, const Value& value) {
  auto* const control =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(message.msg_control) + message.msg_controllen);
  std::memset(control, 0, CMSG_SPACE(sizeof(value)));
  control->cmsg_level = level;
  control->cmsg_type = type;
  control->cmsg_len = CMSG_LEN(sizeof(value));
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
  message.msg_controllen += CMSG_SPACE(sizeof(value));
}

msghdr make_message(const DatagramRun& run, MessageStorage& storage) {
  storage.data = {const_cast<std::uint8_t*>(run.bytes.data()), run.bytes.size()};
  msghdr message{.msg_name = &storage.address,
                 .msg_namelen = to_native_address(run.address, storage.address),
                 .msg_iov = &storage.data,
                 .msg_iovlen = 1,
                 .msg_control = storage.control};
  if (run.bytes.size() > run.segment_size) {
    append_control_message(message, SOL_UDP, UDP_SEGMENT,
                           static_cast<std::uint16_t>(run.segment_size));
  }
  if (run.local_ipv4 != 0) {
    append_control_message(message, IPPROTO_IP, IP_PKTINFO,
                           in_pktinfo{.ipi_spec_dst{htonl(run.local_ipv4)}});
  }
  return message;
}

// Returns the number of datagrams that were not sent.
std::size_t send_without_gso(int descriptor, DatagramRun run) {
  while (!run.bytes.empty()) {
    MessageStorage storage;
    const msghdr message =
        make_message({run.address, run.segment_size, run.pop_datagram(), run.local_ipv4}, storage);
    if (sendmsg(descriptor, &message, MSG_DONTWAIT) >= 0) continue;
    discard_socket_errors(descriptor);
    return 1 + run.count_datagrams();
  }
  return 0;
}

}  // namespace

void SendBatch::add_datagram(const SocketAddress& destination, ByteSpan datagram,
                             std::uint32_t local_ipv4) {
  std::uint8_t* const position = buffer_.data() + size_;
  if (datagram.data() != position) std::memmove(position, datagram.data(), datagram.size());
  size_ += datagram.size();
  if (!runs_.empty() && runs_.back().local_ipv4 == local_ipv4 &&
      can_extend_run(runs_.back(), destination, datagram.size())) {
    ByteSpan& bytes = runs_.back().bytes;
    bytes = {bytes.data(), bytes.size() + datagram.size()};
  } else {
    runs_.push_back({destination, datagram.size(), {position, datagram.size()}, local_ipv4});
  }
}

void SendBatch::clear() {
  size_ = 0;
  runs_.clear();
}

std::size_t send_datagram_runs(int descriptor, std::span<const DatagramRun> runs,
                               UdpCounters* counters) {
  std::array<MessageStorage, SendBatch::max_run_count> storage;
  std::array<mmsghdr, SendBatch::max_run_count> messages;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    messages[index] = {make_message(runs[index], storage[index]), 0};
  }
  std::size_t index = 0, retried_index = SIZE_MAX;
  while (index < runs.size()) {
    const int sent_count =
        sendmmsg(descriptor, &messages[index], runs.size() - index, MSG_DONTWAIT);
    if (sent_count > 0) {
      std::uint64_t sent_size = 0;
      for (const std::size_t end = index + sent_count; index < end; ++index)
        sent_size += runs[index].bytes.size();
      if (counters) counters->sent_size += sent_size;
      if (index < runs.size()) discard_socket_errors(descriptor);
      continue;
    }
    const int error = errno;
    if (error == EAGAIN) break;
    if (error != ENOBUFS) discard_socket_errors(descriptor);
    // GSO fails on a route without checksum offload, with IPsec, or with a smaller MTU.
    const bool is_gso_error = error == EIO || error == EINVAL || error == EMSGSIZE;
    // Any other error may be that of an earlier datagram to another peer.
    if (!is_gso_error && error != ENOBUFS && std::exchange(retried_index, index) != index) continue;
    const std::size_t error_count =
        is_gso_error ? send_without_gso(descriptor, runs[index]) : runs[index].count_datagrams();
    if (counters) counters->send_error_count += error_count;
    ++index;
  }
  return index;
}

}  // namespace voxcast
