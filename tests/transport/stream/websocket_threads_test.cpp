#include "transport/network_fixture.h"

namespace voxcast {
namespace {

struct WebSocketThreadsTest : NetworkFixture {
  WebSocketThreadsTest() { encoder.network->reserve_rig_threads(2); }

  ConnectionId connect_to_rig() {
    const ConnectionId connection = encoder.network->open_connection(
        get_monotonic_time(), rig.get_address(), TransportKind::WebSocket, Role::Rig);
    const std::size_t peer_count = rig.peers.size();
    EXPECT_TRUE(wait_until(
        [&] { return encoder.peers.contains(connection) && rig.peers.size() > peer_count; }));
    return connection;
  }

  Process rig{loop, {cluster.create_credentials(Role::Rig), Address{"127.0.0.1", 0}}};
  Process encoder{loop, {cluster.create_credentials(Role::Encoder)}};
};

TEST_F(WebSocketThreadsTest, EveryConnectionCarriesMessagesBothWaysInOrder) {
  for (const char filler : {'a', 'b', 'c'}) {
    const ConnectionId connection = connect_to_rig();
    EXPECT_EQ(encoder.peers[connection].role, Role::Rig);
    const std::vector<std::string> expected = {"first", std::string(300'000, filler), "last"};
    encoder.messages.clear();
    rig.messages.clear();
    for (const std::string& text : expected) {
      rig.send_text(text);
      encoder.send_text(text);
    }
    ASSERT_TRUE(wait_until([&] { return encoder.messages.size() + rig.messages.size() == 6; }));
    EXPECT_TRUE(encoder.messages == expected);
    EXPECT_TRUE(rig.messages == expected);
  }
}

TEST_F(WebSocketThreadsTest, NothingIsDeliveredAfterTheOwnerCloses) {
  const ConnectionId connection = connect_to_rig();
  rig.send_text("in flight");
  encoder.network->close_connection(connection);
  ASSERT_TRUE(wait_until([&] { return rig.peers.empty(); }));
  connect_to_rig();
  EXPECT_TRUE(encoder.messages.empty());
  EXPECT_TRUE(encoder.close_reasons.empty());
}

TEST_F(WebSocketThreadsTest, ReportsAClosedConnectionAndAPeerOfAnotherRole) {
  connect_to_rig();
  rig.network->close_connection(rig.last_connection);
  encoder.network->open_connection(get_monotonic_time(), relay.get_address(),
                                   TransportKind::WebSocket, Role::Rig);
  ASSERT_TRUE(wait_until([&] { return encoder.close_reasons.size() == 2; }));
  EXPECT_TRUE(encoder.peers.empty());
}

TEST_F(WebSocketThreadsTest, TheLoopMayOutliveANetworkWithPendingMessages) {
  connect_to_rig();
  for (int index = 0; index < 100; ++index) rig.send_text(std::string(50'000, 'x'));
  ASSERT_TRUE(wait_until([&] { return !encoder.messages.empty(); }));
  encoder.network.reset();
  const std::size_t message_count = encoder.messages.size();
  ASSERT_TRUE(wait_until([&] { return rig.peers.empty(); }));
  EXPECT_EQ(encoder.messages.size(), message_count);
}

}  // namespace
}  // namespace voxcast
