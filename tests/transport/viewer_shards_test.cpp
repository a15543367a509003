#include <deque>
#include <set>

#include "runtime/loop_thread.h"
#include "runtime/temporary_directory.h"
#include "transport/datagram/udp_transport.h"
#include "transport/network_fixture.h"
#include "transport/stream/tcp_listener.h"
#include "transport/webrtc/mock_browser.h"

namespace voxcast {
namespace {

// Answers each message with the name of its shard.
struct ShardHandler : RecordingHandler {
  ShardHandler(Network& network, std::string name) : network(network), name(std::move(name)) {
    network.set_handler(*this);
  }
  void handle_message(TimePoint, ConnectionId connection, ByteSpan) override {
    network.send_bytes(connection, as_byte_span(name));
  }

  Network& network;
  std::string name;
};

struct ViewerShardsTest : NetworkFixture {
  ViewerShardsTest() {
    for (const auto& shard : shards) handlers.emplace_back(*shard, std::to_string(handlers.size()));
    for (EventLoop& shard_loop : shard_loops) threads.emplace_back(shard_loop);
  }

  // Repeats the question, as a viewer repeats its requests.
  std::string query_shard_name(Transport& transport, RecordingHandler& client) {
    client.messages.clear();
    const auto timer = loop.start_periodic_timer(
        5ms, [&](TimePoint) { transport.send_bytes(client.last_connection, {}); });
    wait_until([&] { return !client.messages.empty(); });
    loop.cancel_timer(timer);
    return client.messages.at(0);
  }

  std::size_t count_shards_reached(const Address& address, TransportKind kind) {
    std::set<std::string> names;
    for (int index = 0; index < 100 && names.size() < shards.size(); ++index) {
      const ConnectionId connection =
          viewer.network->open_connection(get_monotonic_time(), address, kind, Role::Relay);
      names.insert(query_shard_name(*viewer.network, viewer));
      viewer.network->close_connection(connection);
    }
    return names.size();
  }

  Address open_web_listener() {
    const WebListenerOptions options{
        {"127.0.0.1", 0}, directory / "web.crt", directory / "web.key", relay.get_address()};
    EXPECT_TRUE(save_certified_key(cluster.create_credentials(Role::Relay).own,
                                   options.certificate_path, options.private_key_path));
    return {"127.0.0.1", *relay.network->open_web_listener(options)};
  }

  TemporaryDirectory directory;
  Address web_address = open_web_listener();
  std::array<EventLoop, 3> shard_loops;
  std::vector<std::unique_ptr<Network>> shards = *relay.network->create_viewer_shards(shard_loops);
  std::deque<ShardHandler> handlers;
  std::deque<LoopThread> threads;
};

TEST_F(ViewerShardsTest, ViewersReachEveryShardAndNodesStayOnTheMainThread) {
  EXPECT_EQ(count_shards_reached(relay.get_address(), TransportKind::Datagram), shards.size());
  EXPECT_EQ(count_shards_reached(web_address, TransportKind::WebSocket), shards.size());
  EXPECT_EQ(relay.last_connection, 0u);
  Process archive(loop, {cluster.create_credentials(Role::Archive)});
  for (int index = 0; index < 8; ++index)
    ASSERT_TRUE(connect_to_relay(archive, TransportKind::Datagram));
}

TEST(ViewerShards, BothPortsTogetherLeaveAQuarterOfTheDescriptors) {
  constexpr std::size_t descriptor_limit = 1024;
  for (std::size_t count = 1; count <= 64; ++count) {
    EXPECT_LE(compute_connection_limit({}, descriptor_limit) +
                  count * compute_connection_limit({.shard_count = count}, descriptor_limit),
              descriptor_limit * 3 / 4);
  }
}

TEST_F(ViewerShardsTest, SessionKeepsItsShardThroughAddressChanges) {
  RecordingHandler client;
  UdpTransport transport(loop, *create_dtls_context(cluster.create_credentials(Role::Viewer)), {});
  transport.set_handler(client);
  transport.open_connection(get_monotonic_time(), relay.get_address(), TransportKind::Datagram,
                            Role::Relay);
  const std::string expected = query_shard_name(transport, client);
  for (int index = 0; index < 8; ++index) {
    ASSERT_TRUE(transport.bind_socket(*to_socket_address(Address{"127.0.0.1", 0})));
    EXPECT_EQ(query_shard_name(transport, client), expected);
  }
}

TEST_F(ViewerShardsTest, BrowsersReachEveryShardOverWebRtc) {
  std::set<std::string> names;
  std::vector<std::unique_ptr<UdpSocket>> sockets;  // Kept open, so that no port is used twice.
  std::deque<MockBrowser> browsers;
  while (browsers.size() < 100 && names.size() < shards.size()) {
    MockBrowser& browser = browsers.emplace_back();
    sockets.push_back(
        *UdpSocket::open(loop, *to_socket_address(Address{"127.0.0.1", 0}),
                         [&browser](TimePoint, const SocketAddress&, ByteSpan datagram) {
                           browser.handle_datagram(datagram);
                         }));
    const auto timer = loop.start_periodic_timer(5ms, [&](TimePoint) {
      browser.send_packet(make_sctp_packet(SctpChunkType::CookieEcho, {77}));
      browser.send_packet(make_data_packet(1, "name"));
      for (const Bytes& datagram : browser.take_datagrams()) {
        sockets.back()->send_datagram(*to_socket_address(relay.get_address()), datagram);
      }
    });
    EXPECT_TRUE(wait_until([&] {
      std::erase_if(browser.sctp_packets, [](const Bytes& packet) {
        return SctpChunkType{packet[sctp_header_size]} != SctpChunkType::Data;
      });
      return !browser.sctp_packets.empty();
    }));
    loop.cancel_timer(timer);
    names.emplace(as_string_view(ByteSpan(browser.sctp_packets.at(0)).last(4)));
  }
  EXPECT_EQ(names.size(), shards.size());
}

TEST_F(ViewerShardsTest, WebRoutesRunOnTheMainThread) {
  relay.network->add_web_route("/", [main_thread = std::this_thread::get_id()](
                                        TimePoint, const HttpRequest&, const auto& respond) {
    respond({.body = std::this_thread::get_id() == main_thread ? "main" : "shard"});
  });
  EXPECT_EQ(send_request(viewer, web_address, {.target = "/"})->body, "main");
}

}  // namespace
}  // namespace voxcast
