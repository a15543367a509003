#include "transport/datagram/udp_socket.h"

#include <gtest/gtest.h>

#include <thread>

#include "transport/datagram/datagram_header.h"
#include "transport/datagram/send_batch.h"

namespace voxcast {
namespace {

struct UdpSocketTest : testing::TestWithParam<bool> {
  std::unique_ptr<UdpSocket> open_socket(UdpSocket::Receiver receiver = {}) {
    constexpr int default_rmem_max = 212992;
    return *UdpSocket::open(loop, *to_socket_address(Address{"127.0.0.1", 0}), std::move(receiver),
                            {.kernel_buffer_size = default_rmem_max, .uses_gro = GetParam()});
  }

  EventLoop loop;
};

TEST_P(UdpSocketTest, BatchingKeepsBoundariesOrderAndSources) {
  std::vector<std::pair<SocketAddress, Bytes>> received, expected;
  const auto receiver = open_socket([&](TimePoint, const SocketAddress& source, ByteSpan datagram) {
    received.emplace_back(source, Bytes(datagram.begin(), datagram.end()));
  });
  const std::array senders = {open_socket(), open_socket()};
  for (int index = 0; index < 120; ++index) {
    UdpSocket& sender = *senders[index >= 100 && index % 3 == 0];
    const MutableByteSpan datagram =
        sender.get_send_buffer().first(index > 70 && index % 7 < 3 ? 40 : max_datagram_size);
    std::ranges::fill(datagram, index);
    expected.emplace_back(sender.get_local_address(), Bytes(datagram.begin(), datagram.end()));
    sender.send_datagram(receiver->get_local_address(), datagram);
  }
  ASSERT_TRUE(loop.run_until([&] { return received.size() >= expected.size(); }, 20s));
  EXPECT_EQ(received, expected);
}

TEST_P(UdpSocketTest, CountsSendErrorsAndReceiveOverflows) {
  constexpr std::uint64_t datagram_count = 100;
  std::uint64_t received_count = 0;
  const auto counters = std::make_shared<UdpCounters>();
  const SocketAddress port_zero = *to_socket_address(Address{"127.0.0.1", 0});
  const auto socket = *UdpSocket::open(
      loop, port_zero, [&](TimePoint, const SocketAddress&, ByteSpan) { ++received_count; },
      {.kernel_buffer_size = 4096, .uses_gro = false, .counters = counters});
  for (std::uint64_t index = 0; index < datagram_count; ++index)
    socket->send_datagram(socket->get_local_address(), Bytes(100));
  for (int index = 0; index < 3; ++index) socket->send_datagram(port_zero, Bytes(100));
  EXPECT_TRUE(loop.run_until(
      [&] { return received_count + counters->receive_drop_count == datagram_count; }, 20s));
  EXPECT_LT(received_count, datagram_count);
  EXPECT_EQ(counters->send_error_count, 3U);
}

TEST_P(UdpSocketTest, IcmpErrorsForOnePeerCostOtherPeersNoDatagram) {
  const SocketAddress closed_address = open_socket()->get_local_address();
  const auto counters = std::make_shared<UdpCounters>();
  int received_count = 0;
  const auto socket = *UdpSocket::open(
      loop, *to_socket_address(Address{"127.0.0.1", 0}),
      [&](TimePoint, const SocketAddress&, ByteSpan) { ++received_count; },
      {.kernel_buffer_size = 64 << 10, .uses_gro = GetParam(), .counters = counters});
  for (int round = 1; round <= 200; ++round) {
    for (int index = 0; index < 10; ++index) {
      socket->send_datagram(socket->get_local_address(), Bytes(1000));
      socket->send_datagram(closed_address, Bytes(1000));
    }
    ASSERT_TRUE(loop.run_until([&] { return received_count == 10 * round; }, 20s));
  }
  EXPECT_EQ(counters->send_error_count, 0U);
}

TEST_P(UdpSocketTest, PollingDoesNotSleepWhileDatagramsWait) {
  std::size_t received_count = 0;
  bool is_slow = false;
  const auto receiver = *UdpSocket::open(loop, *to_socket_address(Address{"127.0.0.1", 0}),
                                         [&](TimePoint, const SocketAddress&, ByteSpan) {
                                           ++received_count;
                                           if (is_slow) std::this_thread::sleep_for(100us);
                                         },
                                         {.polling_interval = 600ms});
  const auto sender = open_socket();
  // Polling starts within 16 wakeups, and the next datagram then waits.
  std::size_t sent_count = 0;
  do {
    sender->send_datagram(receiver->get_local_address(), Bytes(9));
    ASSERT_LT(++sent_count, 100U);
  } while (loop.run_until([&] { return received_count == sent_count; }, 100ms));
  is_slow = true;
  // Growing sizes keep the datagrams out of one GSO run.
  for (std::size_t size = 1; size <= 64; ++size, ++sent_count)
    sender->send_datagram(receiver->get_local_address(), Bytes(size));
  const std::size_t earlier_count = received_count;
  ASSERT_TRUE(loop.run_until([&] { return received_count > earlier_count; }, 20s));
  EXPECT_TRUE(loop.run_until([&] { return received_count == sent_count; }, 500ms));
}

TEST_P(UdpSocketTest, PollingLosesNoDatagramAndEndsWhenIdle) {
  std::size_t received_count = 0;
  const auto receiver =
      *UdpSocket::open(loop, *to_socket_address(Address{"127.0.0.1", 0}),
                       [&](TimePoint, const SocketAddress&, ByteSpan) { ++received_count; },
                       {.polling_interval = 2ms});
  const auto sender = open_socket();
  for (std::size_t count = 1; count <= 60; ++count) {
    sender->send_datagram(receiver->get_local_address(), Bytes(9));
    ASSERT_TRUE(loop.run_until([&] { return received_count == count; }, 20s));
    if (count % 30 != 0) continue;
    int iteration_count = 0;
    EXPECT_FALSE(loop.run_until([&] { return ++iteration_count > 25; }, 100ms));
  }
}

TEST_P(UdpSocketTest, SlowReceiverDoesNotDelayTimersUntilTheSocketIsEmpty) {
  constexpr int datagram_count = 64;
  int received_count = 0;
  int count_at_timer = 0;
  const auto receiver = open_socket([&](TimePoint, const SocketAddress&, ByteSpan) {
    if (++received_count == 1)
      loop.start_timer(0ms, [&](TimePoint) { count_at_timer = received_count; });
    std::this_thread::sleep_for(100us);
  });
  // Increasing sizes prevent GSO.
  for (int size = 1; size <= datagram_count; ++size) {
    receiver->send_datagram(receiver->get_local_address(), Bytes(size));
  }
  ASSERT_TRUE(loop.run_until([&] { return received_count == datagram_count; }, 20s));
  EXPECT_GT(count_at_timer, 0);
  EXPECT_LT(count_at_timer, datagram_count);
}

TEST_P(UdpSocketTest, ReceiverMayDestroyItsSocket) {
  int received_count = 0;
  std::unique_ptr<UdpSocket> socket = open_socket([&](TimePoint, const SocketAddress&, ByteSpan) {
    socket.reset();
    ++received_count;
  });
  for (int index = 0; index < 3; ++index)
    socket->send_datagram(socket->get_local_address(), Bytes(9));
  ASSERT_TRUE(loop.run_until([&] { return !socket; }, 20s));
  EXPECT_EQ(received_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Gro, UdpSocketTest, testing::Bool());

TEST(SendBatchTest, ShorterDatagramOrAnotherDestinationEndsARun) {
  SendBatch batch;
  for (const int size : {100, 100, 30, 100, 200}) batch.add_datagram({.port = 1}, Bytes(size));
  batch.add_datagram({.port = 2}, Bytes(200));
  std::vector<std::size_t> run_sizes;
  for (const DatagramRun& run : batch.get_runs()) run_sizes.push_back(run.bytes.size());
  EXPECT_EQ(run_sizes, (std::vector<std::size_t>{230, 100, 200, 200}));
}

}  // namespace
}  // namespace voxcast
