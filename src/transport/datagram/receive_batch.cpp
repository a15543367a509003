#include "transport/datagram/receive_batch.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/udp.h>

#include <cerrno>
#include <cstring>

namespace voxcast {
namespace {

template <typename Value>
Value read_control_value(const cmsghdr& control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(&control), sizeof(value));
  return value;
}

void read_control_messages(msghdr& message, DatagramRun& run) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      run.segment_size = read_control_value<int>(*control);
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
      run.local_ipv4 = ntohl(read_control_value<in_pktinfo>(*control).ipi_addr.s_addr);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMP) {
      const auto time = read_control_value<timeval>(*control);
      run.kernel_timestamp = std::chrono::sys_time<Duration>(time.tv_sec * 1s + time.tv_usec * 1us);
    }
  }
}

}  // namespace

ReceiveBatch::ReceiveBatch() {
  for (std::size_t index = 0; index < max_run_count; ++index) reset_message(index);
}

void ReceiveBatch::reset_message(std::size_t index) {
  Slot& slot = slots_[index];
  slot.data = {slot.buffer, sizeof(slot.buffer)};
  messages_[index].msg_hdr = {.msg_name = &slot.address,
                              .msg_namelen = sizeof(slot.address),
                              .msg_iov = &slot.data,
                              .msg_iovlen = 1,
                              .msg_control = slot.control,
                              .msg_controllen = sizeof(slot.control)};
}

std::span<const DatagramRun> ReceiveBatch::receive_runs(int descriptor) {
  const auto receive_messages = [&] {
    return recvmmsg(descriptor, messages_.data(), max_run_count, MSG_DONTWAIT, nullptr);
  };
  int run_count = receive_messages();
  if (run_count < 0 && errno != EAGAIN) {
    discard_socket_errors(descriptor);
    run_count = receive_messages();
  }
  if (run_count < 0 && errno != EAGAIN) discard_socket_errors(descriptor);
  if (run_count <= 0) return {};
  for (int index = 0; index < run_count; ++index) {
    const Slot& slot = slots_[index];
    runs_[index] = {to_socket_address(reinterpret_cast<const sockaddr&>(slot.address)),
                    messages_[index].msg_len,
                    {slot.buffer, messages_[index].msg_len}};
    read_control_messages(messages_[index].msg_hdr, runs_[index]);
    reset_message(index);
  }
  return std::span(runs_).first(run_count);
}

void discard_socket_errors(int descriptor) {
  std::array<mmsghdr, 64> messages{};
  // An error that remains fails another call, so a flood of them cannot hold the thread here.
  recvmmsg(descriptor, messages.data(), messages.size(), MSG_ERRQUEUE | MSG_DONTWAIT, nullptr);
}

static std::array<std::uint32_t, SK_MEMINFO_VARS> read_memory_counters(int descriptor) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values;
}

std::uint32_t get_receive_drop_count(int descriptor) {
  return read_memory_counters(descriptor)[SK_MEMINFO_DROPS];
}

double get_send_buffer_usage(int descriptor) {
  const auto counters = read_memory_counters(descriptor);
  return static_cast<double>(counters[SK_MEMINFO_WMEM_ALLOC]) /
         std::max(counters[SK_MEMINFO_SNDBUF], 1U);
}

}  // namespace voxcast
