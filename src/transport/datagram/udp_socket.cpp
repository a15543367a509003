#include "transport/datagram/udp_socket.h"

#include <netinet/in.h>
#include <netinet/udp.h>

#include <list>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>

#include "runtime/clock.h"
#include "runtime/file_descriptor.h"
#include "transport/connection_limits.h"
#include "transport/datagram/datagram_header.h"
#include "transport/datagram/receive_batch.h"
#include "transport/datagram/send_batch.h"
#include "transport/datagram/socket_filter.h"
#include "transport/socket_option.h"

namespace voxcast {
namespace {

namespace asio = boost::asio;
using WatchedDescriptor = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;

// After this long, timers and other sockets run. A count of datagrams would not bound their delay
// in a process that is starved of CPU.
constexpr Duration max_receive_duration = 1ms;
// Absorbs a burst that exceeds the default net.core.wmem_max of 208 KiB: 16 ms at 1 Gbit/s.
constexpr std::size_t max_backlog_size = 2 << 20;
// Polling starts once this many wakeups have come at twice the polling rate, and ends after this
// many polls in a row without a datagram.
constexpr int polling_hysteresis_count = 8;
// More shorten the polling interval: the default net.core.rmem_max holds about 250 small datagrams.
constexpr int max_datagrams_per_poll = 96;

class BatchedUdpSocket;

// The buffers that the sockets of one EventLoop share.
class LoopBuffers : public asio::execution_context::service, public EventLoop::Flushable {
 public:
  static inline asio::execution_context::id id;

  explicit LoopBuffers(asio::execution_context& context) : service(context) {}

  static LoopBuffers& get_instance(EventLoop& loop) {
    const bool exists = asio::has_service<LoopBuffers>(loop.get_io_context());
    auto& buffers = asio::use_service<LoopBuffers>(loop.get_io_context());
    if (!exists) loop.add_flushable(buffers);
    return buffers;
  }

  void flush_output() override;

  SendBatch send_batch;
  BatchedUdpSocket* sending_socket = nullptr;  // Whose datagrams send_batch holds.
  ReceiveBatch receive_batch;

 private:
  void shutdown() override {}
};

class BatchedUdpSocket final : public UdpSocket, private StateMachine {
 public:
  BatchedUdpSocket(EventLoop& loop, FileDescriptor descriptor, const SocketAddress& local_address,
                   Receiver receiver, const UdpSocketOptions& options)
      : loop_(loop),
        polling_interval_(options.polling_interval),
        counters_(options.counters),
        native_descriptor_(descriptor.get()),
        buffers_(LoopBuffers::get_instance(loop)),
        descriptor_(loop.get_io_context(), descriptor.release()),
        local_address_(local_address),
        receiver_(std::make_shared<Receiver>(std::move(receiver))) {
    if (polling_interval_ > 0us) loop_.add_state_machine(*this);
    if (counters_) {
      counter_timer_ = loop_.start_periodic_timer(transport_tick_interval,
                                                  [this](TimePoint) { count_receive_drops(); });
    }
    wait_until_ready(WatchedDescriptor::wait_read, &BatchedUdpSocket::handle_readable);
  }

  ~BatchedUdpSocket() override {
    if (buffers_.sending_socket == this) buffers_.flush_output();
    if (polling_interval_ > 0us) loop_.remove_state_machine(*this);
    if (counters_) loop_.cancel_timer(counter_timer_);
    *is_open_ = false;
  }

  SocketAddress get_local_address() const override { return local_address_; }
  MutableByteSpan get_send_buffer() override { return buffers_.send_batch.get_free_space(); }

  bool is_congested() override { return get_send_buffer_usage(native_descriptor_) > 0.25; }

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    if (datagram.empty() || datagram.size() > max_datagram_size) return;
    if (buffers_.sending_socket != this) {
      buffers_.flush_output();
      buffers_.sending_socket = this;
    }
    buffers_.send_batch.add_datagram(destination, datagram);
    if (buffers_.send_batch.is_full()) buffers_.flush_output();
  }

  void share_port() override { set_socket_option(native_descriptor_, SOL_SOCKET, SO_REUSEPORT, 1); }

  void send_runs(std::span<const DatagramRun> runs) {
    if (backlog_.empty()) {
      runs = runs.subspan(send_datagram_runs(native_descriptor_, runs, counters_.get()));
      if (runs.empty()) return;
      wait_until_ready(WatchedDescriptor::wait_write, &BatchedUdpSocket::send_backlog);
    }
    for (const DatagramRun& run : runs) {
      if (backlog_size_ + run.bytes.size() > max_backlog_size) {
        if (counters_) counters_->send_error_count += run.count_datagrams();
        continue;
      }
      backlog_size_ += run.bytes.size();
      backlog_.push_back({run.address, run.segment_size, {run.bytes.begin(), run.bytes.end()}});
    }
  }

 private:
  struct StoredRun {
    SocketAddress destination;
    std::size_t segment_size;
    Bytes bytes;
  };

  void wait_until_ready(WatchedDescriptor::wait_type type, void (BatchedUdpSocket::*method)()) {
    if (is_polling()) stop_polling();
    descriptor_.async_wait(type, [this, method, is_open = is_open_](boost::system::error_code) {
      if (*is_open) (this->*method)();
    });
  }

  void count_receive_drops() {
    const std::uint32_t drop_count = get_receive_drop_count(native_descriptor_);
    counters_->receive_drop_count += drop_count - std::exchange(counted_drop_count_, drop_count);
  }

  void send_backlog() {
    for (; !backlog_.empty(); backlog_.pop_front()) {
      const StoredRun& stored = backlog_.front();
      const DatagramRun run{stored.destination, stored.segment_size, stored.bytes};
      if (send_datagram_runs(native_descriptor_, {&run, 1}, counters_.get()) == 0) {
        return wait_until_ready(WatchedDescriptor::wait_write, &BatchedUdpSocket::send_backlog);
      }
      backlog_size_ -= run.bytes.size();
    }
  }

  struct ReadResult {
    int datagram_count = 0;
    bool is_drained = false;
  };

  // Returns nothing if the receiver destroyed this socket.
  std::optional<ReadResult> receive_datagrams() {
    const std::shared_ptr<bool> is_open = is_open_;
    const std::shared_ptr<Receiver> receiver = receiver_;
    int datagram_count = 0;
    TimePoint end_time = no_timeout;
    while (true) {
      const auto runs = buffers_.receive_batch.receive_runs(native_descriptor_);
      const TimePoint now = get_monotonic_time();
      for (DatagramRun run : runs) {
        do {
          (*receiver)(now, run.address, run.pop_datagram());
          if (!*is_open) return std::nullopt;
          ++datagram_count;
        } while (!run.bytes.empty());
      }
      end_time = std::min(end_time, now + max_receive_duration);
      const bool is_drained = runs.size() < ReceiveBatch::max_run_count;
      if (is_drained || get_monotonic_time() >= end_time)
        return ReadResult{datagram_count, is_drained};
    }
  }

  void handle_readable() {
    if (!receive_datagrams()) return;
    if (polling_interval_ > 0us && ++wakeup_count_ % polling_hysteresis_count == 0) {
      const TimePoint now = get_monotonic_time();
      const Duration mean_interval =
          (now - std::exchange(wakeup_sample_time_, now)) / polling_hysteresis_count;
      if (2 * mean_interval < polling_interval_ && backlog_.empty()) return start_polling(now);
    }
    wait_until_ready(WatchedDescriptor::wait_read, &BatchedUdpSocket::handle_readable);
  }

  bool is_polling() const { return polled_descriptor_.is_open(); }

  // Asio's epoll set reports a descriptor even if no handler waits for it.
  void start_polling(TimePoint now) {
    polled_descriptor_ = FileDescriptor(descriptor_.release());
    poll_time_ = now + polling_interval_;
    empty_poll_count_ = 0;
  }

  void stop_polling() {
    descriptor_.assign(polled_descriptor_.release());
    poll_time_ = no_timeout;
    wait_until_ready(WatchedDescriptor::wait_read, &BatchedUdpSocket::handle_readable);
  }

  void handle_timeout(TimePoint now) override {
    const std::optional<ReadResult> result = receive_datagrams();
    if (!result || !is_polling()) return;
    const auto [datagram_count, is_drained] = *result;
    empty_poll_count_ = datagram_count == 0 ? empty_poll_count_ + 1 : 0;
    poll_time_ =
        is_drained ? now + polling_interval_ / (1 + datagram_count / max_datagrams_per_poll) : now;
    if (empty_poll_count_ == polling_hysteresis_count) stop_polling();
  }

  TimePoint get_next_timeout() const override { return poll_time_; }

  EventLoop& loop_;
  Duration polling_interval_;
  std::shared_ptr<UdpCounters> counters_;
  EventLoop::TimerId counter_timer_ = 0;
  std::uint32_t counted_drop_count_ = 0;
  int native_descriptor_;
  LoopBuffers& buffers_;
  WatchedDescriptor descriptor_;
  FileDescriptor polled_descriptor_;  // Owns the descriptor instead of descriptor_ while polling.
  SocketAddress local_address_;
  std::shared_ptr<Receiver> receiver_;
  std::shared_ptr<bool> is_open_ = std::make_shared<bool>(true);
  std::list<StoredRun> backlog_;
  std::size_t backlog_size_ = 0;
  std::uint64_t wakeup_count_ = 0;
  TimePoint wakeup_sample_time_;
  TimePoint poll_time_ = no_timeout;
  int empty_poll_count_ = 0;
};

void LoopBuffers::flush_output() {
  if (!sending_socket) return;
  std::exchange(sending_socket, nullptr)->send_runs(send_batch.get_runs());
  send_batch.clear();
}

}  // namespace

Result<std::unique_ptr<UdpSocket>> UdpSocket::open(EventLoop& loop, const SocketAddress& address,
                                                   Receiver receiver,
                                                   const UdpSocketOptions& options) {
  const std::string operation = "bind UDP address " + format_address(to_address(address));
  sockaddr_storage storage{};
  socklen_t size = to_native_address(address, storage);
  auto* const native_address = reinterpret_cast<sockaddr*>(&storage);
  FileDescriptor descriptor(socket(storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) return make_errno_error(operation);
  // These only improve throughput, so a failure is ignored.
  set_socket_option(descriptor.get(), SOL_SOCKET, SO_RCVBUF, options.kernel_buffer_size);
  set_socket_option(descriptor.get(), SOL_SOCKET, SO_SNDBUF, options.kernel_buffer_size);
  set_socket_option(descriptor.get(), SOL_UDP, UDP_GRO, options.uses_gro);
  // An IPv4 packet that may be fragmented takes its identifier from a counter that all cores share.
  set_socket_option(descriptor.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  // Without these, Linux reports a drop in the device's queue as a successful send.
  set_socket_option(descriptor.get(), IPPROTO_IP, IP_RECVERR, options.counters != nullptr);
  set_socket_option(descriptor.get(), IPPROTO_IPV6, IPV6_RECVERR, options.counters != nullptr);
  const bool is_shard = options.shard_count > 0;
  set_socket_option(descriptor.get(), SOL_SOCKET, SO_REUSEPORT, is_shard);
  if (bind(descriptor.get(), native_address, size) != 0 ||
      getsockname(descriptor.get(), native_address, &size) != 0 ||
      (is_shard && !attach_shard_filter(descriptor.get(), options.shard_count))) {
    return make_errno_error(operation);
  }
  return {std::make_unique<BatchedUdpSocket>(loop, std::move(descriptor),
                                             to_socket_address(*native_address),
                                             std::move(receiver), options)};
}

}  // namespace voxcast
