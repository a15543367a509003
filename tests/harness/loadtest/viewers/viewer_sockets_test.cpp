#include "harness/loadtest/viewers/viewer_sockets.h"

#include <gtest/gtest.h>

#include "runtime/clock.h"

namespace voxcast {
namespace {

class ViewerSocketsTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(relay_.open_socket({INADDR_LOOPBACK})); }

  SocketAddress get_endpoint_seen_by_relay(ViewerSockets::Binding binding) {
    sockets_.queue_datagram(binding, relay_.get_local_address(0), as_byte_span("join"));
    sockets_.flush_output();
    std::optional<SocketAddress> endpoint;
    while (!endpoint && get_monotonic_time() < deadline_) {
      relay_.receive_runs(
          [&](SocketIndex, TimePoint, const DatagramRun& run) { endpoint = run.address; });
    }
    return endpoint.value();
  }

  ViewerSockets sockets_{true};
  SocketGroup relay_;
  TimePoint deadline_ = get_monotonic_time() + 20s;
};

TEST_F(ViewerSocketsTest, ViewersOfOneSocketHaveDifferentAddresses) {
  const ViewerSockets::Binding first = *sockets_.bind_viewer(0, {});
  const ViewerSockets::Binding second = *sockets_.bind_viewer(1024, {});
  EXPECT_EQ(first.socket_index, second.socket_index);
  EXPECT_NE(get_endpoint_seen_by_relay(first).ip, get_endpoint_seen_by_relay(second).ip);
}

TEST_F(ViewerSocketsTest, ReceivingEndsAlthoughDatagramsKeepArriving) {
  const SocketAddress address = get_endpoint_seen_by_relay(*sockets_.bind_viewer(0, {}));
  const auto send_datagram = [&] {
    relay_.queue_datagram(0, INADDR_ANY, address, as_byte_span("media"));
    relay_.flush_output();
  };
  constexpr std::size_t backlog_count = ReceiveBatch::max_run_count;
  constexpr std::size_t max_count = 100 * backlog_count;
  for (std::size_t index = 0; index < backlog_count; ++index) send_datagram();
  std::size_t received_count = 0;
  while (received_count == 0 && get_monotonic_time() < deadline_) {
    sockets_.receive_runs([&](int, TimePoint, const DatagramRun&) {
      if (++received_count < max_count) send_datagram();
    });
  }
  EXPECT_GT(received_count, 0U);
  EXPECT_LE(received_count, 3 * backlog_count);
}

TEST_F(ViewerSocketsTest, AddressChangeMakesTheOldPortUnreachable) {
  const ViewerSockets::Binding old_binding = *sockets_.bind_viewer(5, {});
  relay_.queue_datagram(0, INADDR_ANY, get_endpoint_seen_by_relay(old_binding),
                        as_byte_span("old"));
  const ViewerSockets::Binding new_binding = *sockets_.bind_viewer(5, old_binding);
  relay_.queue_datagram(0, INADDR_ANY, get_endpoint_seen_by_relay(new_binding),
                        as_byte_span("new"));
  relay_.flush_output();

  std::string received;
  while (received.empty() && get_monotonic_time() < deadline_) {
    sockets_.receive_runs([&](int viewer_index, TimePoint, const DatagramRun& run) {
      EXPECT_EQ(viewer_index, 5);
      received += as_string_view(run.bytes);
    });
  }
  EXPECT_EQ(received, "new");
}

}  // namespace
}  // namespace voxcast
