#include "harness/loadtest/network/proxy.h"

#include <sys/socket.h>

#include <bit>

#include <gmock/gmock.h>

#include "harness/loadtest/network/udp_proxy.h"
#include "harness/loadtest/test_plan.h"
#include "operator/local/local_config.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration delivery_timeout = 20s;
constexpr Duration silence_duration = 5 * test_backbone_delay;

// A relay is the client, and an encoder the server behind the proxy.
class ProxyTest : public testing::Test {
 protected:
  Ipv4Endpoint allocate_endpoint() {
    return *resolve_ipv4_endpoint(*ports_.allocate_address("127.0.0.77"));
  }

  void partition_encoder() {
    NetworkFaults faults(plan_);
    faults.add_fault(plan_.events[0], {encoder_index_});
    network_.set_faults(faults);
  }

  const Plan plan_ = make_load_test_plan({{.kind = EventKind::Partition,
                                           .role = Role::Encoder,
                                           .direction = TrafficDirection::Outbound}});
  const int encoder_index_ = plan_.get_node_indices(Role::Encoder)[0];
  const int relay_index_ = plan_.get_node_indices(Role::Relay)[0];
  NetworkState network_{plan_};
  PortAllocator ports_;
  ProxyRoute route_{encoder_index_, allocate_endpoint(), allocate_endpoint(),
                    [this](Ipv4Endpoint) { return relay_index_; }};
  EventLoop loop_;
};

class UdpProxyTest : public ProxyTest {
 protected:
  std::vector<std::string> receive_datagrams(SocketGroup& socket, std::size_t count,
                                             Duration timeout = delivery_timeout) {
    std::vector<std::string> datagrams;
    for (const TimePoint deadline = get_monotonic_time() + timeout;
         datagrams.size() < count && get_monotonic_time() < deadline;) {
      loop_.run_for(1ms);
      socket.receive_runs([&](SocketIndex, TimePoint, DatagramRun run) {
        last_sender_ = to_ipv4_endpoint(run.address);
        while (!run.bytes.empty()) datagrams.emplace_back(as_string_view(run.pop_datagram()));
      });
    }
    return datagrams;
  }

  static void send_text(SocketGroup& socket, Ipv4Endpoint destination, std::string_view text) {
    socket.send_run(0, {to_socket_address(destination), 4, as_byte_span(text)});
  }

  void SetUp() override {
    ASSERT_TRUE(proxy_.add_route(route_));
    ASSERT_TRUE(server_.open_socket(route_.target));
    ASSERT_TRUE(client_.open_socket({INADDR_LOOPBACK}));
    loop_.add_state_machine(proxy_);
  }

  UdpProxy proxy_{network_, 250us};
  SocketGroup server_;
  SocketGroup client_;
  Ipv4Endpoint last_sender_;
};

TEST_F(UdpProxyTest, DelaysBurstsKeepsTheirDatagramsAndCountsThem) {
  const TimePoint start_time = get_monotonic_time();
  send_text(client_, route_.advertised, "abcdefghij");
  EXPECT_THAT(receive_datagrams(server_, 3), testing::ElementsAre("abcd", "efgh", "ij"));
  send_text(server_, last_sender_, "ok");
  EXPECT_THAT(receive_datagrams(client_, 1), testing::ElementsAre("ok"));
  EXPECT_EQ(last_sender_, route_.advertised);
  EXPECT_GE(get_monotonic_time() - start_time, 2 * test_backbone_delay);
  EXPECT_EQ(network_.get_sent_size(relay_index_), 10U);
  EXPECT_EQ(network_.get_sent_size(encoder_index_), 2U);
}

TEST_F(UdpProxyTest, OneWayPartitionDropsOnlyThatDirection) {
  partition_encoder();
  send_text(client_, route_.advertised, "in");
  ASSERT_THAT(receive_datagrams(server_, 1), testing::ElementsAre("in"));
  send_text(server_, last_sender_, "out");
  EXPECT_THAT(receive_datagrams(client_, 1, silence_duration), testing::IsEmpty());
}

class TcpProxyTest : public ProxyTest {
 protected:
  static FileDescriptor open_socket() {
    return FileDescriptor(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  }

  void SetUp() override {
    loop_.start_periodic_timer(1ms, [](TimePoint) {});
    const auto target = std::bit_cast<sockaddr>(to_native_address(route_.target));
    const auto advertised = std::bit_cast<sockaddr>(to_native_address(route_.advertised));
    const FileDescriptor listener = open_socket();
    ASSERT_EQ(::bind(listener.get(), &target, sizeof(target)), 0);
    ASSERT_EQ(::listen(listener.get(), 1), 0);
    std::ignore = ::connect(client_.get(), &advertised, sizeof(advertised));
    const auto accept_connection = [&] {
      return (server_ = FileDescriptor(::accept(listener.get(), nullptr, nullptr))).is_open();
    };
    ASSERT_TRUE(loop_.run_until(accept_connection, delivery_timeout));
  }

  // Returns "closed" at the end of the stream or after a reset, and "silent" on timeout.
  std::string receive_text(const FileDescriptor& socket, Duration timeout = delivery_timeout) {
    std::array<char, 16> buffer{};
    ssize_t size = 0;
    const auto try_receive = [&] {
      size = ::recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      return size >= 0 || errno != EAGAIN;
    };
    if (!loop_.run_until(try_receive, timeout)) return "silent";
    return size > 0 ? std::string(buffer.data(), size) : "closed";
  }

  std::unique_ptr<TcpProxy> proxy_ = *create_tcp_proxy(loop_, network_, route_);
  FileDescriptor client_ = open_socket();
  FileDescriptor server_;
};

TEST_F(TcpProxyTest, PartitionHoldsDataUntilItEnds) {
  partition_encoder();
  ::send(client_.get(), "held", 4, 0);
  EXPECT_EQ(receive_text(server_, silence_duration), "silent");
  network_.set_faults(NetworkFaults(plan_));
  EXPECT_EQ(receive_text(server_), "held");
}

TEST_F(TcpProxyTest, DeliversDataBeforeTheEndOfTheStream) {
  ::send(server_.get(), "last", 4, 0);
  server_ = FileDescriptor();
  EXPECT_EQ(receive_text(client_), "last");
  EXPECT_EQ(receive_text(client_), "closed");
}

TEST_F(TcpProxyTest, PowerLossIsSilentUntilTheNodeReturns) {
  network_.set_powered(encoder_index_, false);
  ::send(server_.get(), "lost", 4, 0);
  server_ = FileDescriptor();
  EXPECT_EQ(receive_text(client_, silence_duration), "silent");
  network_.set_powered(encoder_index_, true);
  EXPECT_EQ(receive_text(client_), "closed");
}

}  // namespace
}  // namespace voxcast
