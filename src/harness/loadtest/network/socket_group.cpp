#include "harness/loadtest/network/socket_group.h"

#include <netinet/udp.h>
#include <sys/epoll.h>

#include "runtime/clock.h"
#include "transport/socket_option.h"

namespace voxcast {
namespace {

constexpr int max_event_count = 1024;
// Holds a frame for each viewer of a socket.
constexpr int kernel_buffer_size = 64 << 20;
// The kernel dates packets on the wall clock. A longer wait means that this clock was stepped.
constexpr Duration max_plausible_wait = 10s;

}  // namespace

SocketGroup::SocketGroup() : epoll_(::epoll_create1(EPOLL_CLOEXEC)) {}

Result<SocketIndex> SocketGroup::open_socket(Ipv4Endpoint local_endpoint, bool is_loopback_only) {
  FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const int descriptor = socket.get();
  const auto socket_index = static_cast<SocketIndex>(sockets_.size());
  const sockaddr_in address = to_native_address(local_endpoint);
  constexpr std::string_view loopback_device = "lo";
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u32 = socket_index}};
  if (!socket.is_open() ||
      (is_loopback_only && ::setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE,
                                        loopback_device.data(), loopback_device.size()) != 0) ||
      ::bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return make_errno_error("open UDP socket " +
                            format_address(to_address(to_socket_address(local_endpoint))));
  }
  set_socket_option(descriptor, IPPROTO_IP, IP_PKTINFO, 1);
  // A packet that may be fragmented takes its identifier from a counter that all cores share.
  if (is_loopback_only) set_socket_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  set_socket_option(descriptor, SOL_UDP, UDP_GRO, 1);
  set_socket_option(descriptor, SOL_SOCKET, SO_TIMESTAMP, 1);
  for (const int option : {SO_SNDBUF, SO_RCVBUF, SO_RCVBUFFORCE}) {
    set_socket_option(descriptor, SOL_SOCKET, option, kernel_buffer_size);
  }
  sockets_.push_back(std::move(socket));
  return socket_index;
}

SocketAddress SocketGroup::get_local_address(SocketIndex socket_index) const {
  sockaddr address{};
  socklen_t size = sizeof(address);
  ::getsockname(sockets_[socket_index].get(), &address, &size);
  return to_socket_address(address);
}

std::size_t SocketGroup::get_receive_buffer_size(SocketIndex socket_index) const {
  int buffer_size = 0;
  socklen_t size = sizeof(buffer_size);
  ::getsockopt(sockets_[socket_index].get(), SOL_SOCKET, SO_RCVBUF, &buffer_size, &size);
  return buffer_size;
}

std::uint64_t SocketGroup::get_drop_count() const {
  std::uint64_t drop_count = 0;
  for (const FileDescriptor& socket : sockets_) drop_count += get_receive_drop_count(socket.get());
  return drop_count;
}

void SocketGroup::receive_runs(const Receiver& receiver) {
  std::array<epoll_event, max_event_count> events;
  const int event_count = ::epoll_wait(epoll_.get(), events.data(), max_event_count, 0);
  const TimePoint start_time = get_monotonic_time();
  for (int index = 0; index < event_count; ++index)
    drain_socket(events[index].data.u32, start_time, receiver);
}

void SocketGroup::drain_socket(SocketIndex socket_index, TimePoint end_time,
                               const Receiver& receiver) {
  std::span<const DatagramRun> runs;
  TimePoint last_arrival_time;
  do {
    runs = receive_batch_.receive_runs(sockets_[socket_index].get());
    const auto wall_time = std::chrono::floor<Duration>(std::chrono::system_clock::now());
    const TimePoint now = get_monotonic_time();
    for (const DatagramRun& run : runs) {
      const Duration wait = wall_time - run.kernel_timestamp;
      last_arrival_time = wait > 0us && wait < max_plausible_wait ? now - wait : now;
      receiver(socket_index, last_arrival_time, run);
    }
  } while (runs.size() == ReceiveBatch::max_run_count && last_arrival_time <= end_time);
}

void SocketGroup::send_run(SocketIndex socket_index, const DatagramRun& run) {
  send_datagram_runs(sockets_[socket_index].get(), {&run, 1});
}

void SocketGroup::queue_datagram(SocketIndex socket_index, std::uint32_t local_ipv4,
                                 const SocketAddress& destination, ByteSpan datagram) {
  if (socket_index != sending_socket_index_ || send_batch_.is_full()) flush_output();
  sending_socket_index_ = socket_index;
  send_batch_.add_datagram(destination, datagram, local_ipv4);
}

void SocketGroup::flush_output() {
  if (send_batch_.get_runs().empty()) return;
  send_datagram_runs(sockets_[sending_socket_index_].get(), send_batch_.get_runs());
  send_batch_.clear();
}

}  // namespace voxcast
