#include "cluster/outbound/reverse_connector.h"

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <gmock/gmock.h>

#include "cluster/outbound/reverse_acceptor.h"
#include "cluster/topology.h"
#include "cluster/virtual_network.h"
#include "core/random.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct EventRecorder : ConnectionHandler {
  void handle_connected(TimePoint, ConnectionId connection, const PeerInfo& peer) override {
    EXPECT_TRUE(peers.emplace(connection, peer).second);
  }
  void handle_message(TimePoint, ConnectionId connection, ByteSpan message) override {
    EXPECT_TRUE(peers.contains(connection));
    messages[connection].emplace_back(as_string_view(message));
  }
  void handle_closed(TimePoint, ConnectionId connection, const Error&) override {
    closed_connections.push_back(connection);
  }
  void handle_timeout(TimePoint) override {}
  TimePoint get_next_timeout() const override { return no_timeout; }

  std::map<ConnectionId, PeerInfo> peers;
  std::map<ConnectionId, std::vector<std::string>> messages;
  std::vector<ConnectionId> closed_connections;
};

// The round trip is 80 ms. By default the encoder advertises an address at which nothing answers.
struct ReverseConnectorTest : testing::Test {
  ReverseConnectorTest() {
    start_relay();
    start_encoder();
    network.run_for(1s);
  }

  void start_relay() {
    acceptor.emplace(relay_host).set_handler(relay);
    relay_host.set_handler(&*acceptor);
  }
  void start_encoder() {
    encoder_host.set_handler(&connector.emplace(encoder_host, encoder, address));
    connector->set_membership(encoder_host.get_time(),
                              {{{"encoder", Role::Encoder, "venue", address}, relay_host.record}});
  }
  ConnectionId open_connection() {
    return acceptor->open_connection(relay_host.get_time(), address, TransportKind::Datagram,
                                     Role::Encoder);
  }
  // Returns the encoder's identifier of connection.
  ConnectionId expect_round_trip(ConnectionId connection) {
    encoder.messages.clear();
    acceptor->send_bytes(connection, as_byte_span("subscribe"));
    network.run_for(41ms);
    EXPECT_EQ(encoder.messages.size(), 1U);
    if (encoder.messages.empty()) return 0;
    const ConnectionId accepted = encoder.messages.begin()->first;
    encoder_host.send_bytes(accepted, as_byte_span("media"));
    network.run_for(41ms);
    EXPECT_THAT(std::exchange(relay.messages[connection], {}), ElementsAre("media"));
    return accepted;
  }

  VirtualNetwork network;
  VirtualNetwork::Host& encoder_host = network.add_host({"encoder", Role::Encoder, "venue"});
  VirtualNetwork::Host& relay_host = network.add_host({"relay", Role::Relay, "cloud"});
  Address address = network.add_host({"firewall"}).record.address;
  EventRecorder encoder, relay;
  std::optional<ReverseConnector> connector;
  std::optional<ReverseAcceptor> acceptor;
};

TEST_F(ReverseConnectorTest, ConnectsInTwoRoundTripsAndReportsTheLogicalDirection) {
  const ConnectionId first = open_connection(), second = open_connection();
  network.run_for(161ms);
  ASSERT_EQ(relay.peers.size(), 2U);
  EXPECT_TRUE(relay.peers.at(first).is_outgoing);
  EXPECT_EQ(relay.peers.at(first).name, "encoder");
  const ConnectionId first_accepted = expect_round_trip(first);
  EXPECT_FALSE(encoder.peers.at(first_accepted).is_outgoing);
  EXPECT_EQ(encoder.peers.at(first_accepted).role, Role::Relay);

  encoder_host.close_connection(expect_round_trip(second));
  acceptor->close_connection(first);
  network.run_for(10s);
  EXPECT_THAT(encoder.closed_connections, ElementsAre(first_accepted));
  EXPECT_THAT(relay.closed_connections, ElementsAre(second));
  EXPECT_EQ(relay_host.get_connection_count(), 1U);
  EXPECT_EQ(encoder_host.get_connection_count(), 1U);
}

TEST_F(ReverseConnectorTest, ConnectsSoonAfterEitherNodeRestarts) {
  for (Duration phase{}; phase < 1s; phase += 70ms) {
    network.run_for(phase);
    start_relay();
    ConnectionId connection = open_connection();
    network.run_for(1300ms);
    expect_round_trip(connection);

    start_encoder();
    connection = open_connection();
    network.run_for(300ms);
    expect_round_trip(connection);
  }
}

TEST_F(ReverseConnectorTest, OpensOneConnectionForEachRequestDespiteLoss) {
  Random random(1);
  for (std::size_t count = 1; count <= 50; ++count) {
    network.should_drop = [&](const NodeRecord&, const NodeRecord&, ByteSpan) {
      return random.draw_bernoulli(0.1);
    };
    const ConnectionId connection = open_connection();
    while (!relay.peers.contains(connection) && relay.closed_connections.empty())
      network.run_for(10ms);
    network.heal_partitions();
    expect_round_trip(connection);
    ASSERT_EQ(encoder.peers.size(), count);
  }
}

TEST_F(ReverseConnectorTest, UsesTheOutgoingHandshakeIfTheEncoderIsReachable) {
  address = encoder_host.record.address;
  start_encoder();
  network.run_for(1s);
  const ConnectionId connection = open_connection();
  network.run_for(81ms);
  expect_round_trip(connection);
  network.run_for(10s);
  EXPECT_EQ(encoder.peers.size(), 1U);
  EXPECT_EQ(encoder_host.get_connection_count(), 2U);
  EXPECT_THAT(relay.closed_connections, IsEmpty());
}

TEST_F(ReverseConnectorTest, IgnoresAFailureOfTheOutgoingHandshake) {
  const ConnectionId connection = open_connection();
  acceptor->handle_closed(relay_host.get_time(), connection, {ErrorCode::Unavailable, "no DNS"});
  network.run_for(161ms);
  expect_round_trip(connection);
  EXPECT_THAT(relay.closed_connections, IsEmpty());
}

TEST_F(ReverseConnectorTest, WithoutSignalingKeepsOldConnectionsAndTimesOutNewOnes) {
  const ConnectionId established = open_connection();
  network.run_for(161ms);
  expect_round_trip(established);
  connector->set_membership(encoder_host.get_time(), {});
  const ConnectionId requested = open_connection();
  network.run_for(5001ms);
  EXPECT_THAT(relay.closed_connections, ElementsAre(requested));
  expect_round_trip(established);
}

TEST_F(ReverseConnectorTest, PassesOnAnEncodersOwnConnection) {
  const ConnectionId connection = encoder_host.open_connection(
      encoder_host.get_time(), relay_host.record.address, TransportKind::Datagram, Role::Relay);
  network.run_for(81ms);
  encoder_host.send_bytes(connection, as_byte_span("timebase"));
  network.run_for(41ms);
  EXPECT_TRUE(encoder.peers.at(connection).is_outgoing);
  EXPECT_FALSE(relay.peers.at(connection).is_outgoing);
  EXPECT_THAT(relay.messages[connection], ElementsAre("timebase"));
}

TEST_F(ReverseConnectorTest, LimitsThePendingConnectionsOfOneNode) {
  relay_host.set_handler(&relay);
  start_encoder();
  network.run_for(200ms);
  const std::size_t initial_count = encoder_host.get_connection_count();
  const ConnectionId signaling_connection = relay.peers.rbegin()->first;
  for (std::uint64_t request_id = 1; request_id <= 500; ++request_id)
    send_control_message(relay_host, signaling_connection, ReverseRequest{{request_id}});
  network.run_for(150ms);
  EXPECT_EQ(encoder_host.get_connection_count(), initial_count + ReverseRequest::max_request_count);
}

TEST_F(ReverseConnectorTest, AcceptsOffersOnlyFromEncoders) {
  encoder_host.record.role = Role::Rig;
  start_encoder();
  const ConnectionId connection = open_connection();
  network.run_for(6s);
  EXPECT_FALSE(relay.peers.contains(connection));
}

// One outbound-only encoder, and 60 relays in one region.
struct SignalingTargetsTest : testing::Test {
  struct Relay {
    explicit Relay(VirtualNetwork::Host& own_host) : host(own_host), acceptor(own_host) {
      acceptor.set_handler(recorder);
      host.set_handler(&acceptor);
    }

    VirtualNetwork::Host& host;
    EventRecorder recorder;
    ReverseAcceptor acceptor;
  };

  SignalingTargetsTest() {
    Membership membership{.nodes = {{"encoder", Role::Encoder, "venue", address}},
                          .stages = {{.name = "main"}}};
    for (int index = 0; index < 60; ++index) {
      membership.nodes.push_back(
          network.add_host({"relay-" + std::to_string(index), Role::Relay, "cloud"}).record);
    }
    for (const NodeRecord* node : rank_nodes(membership, Role::Relay, "main"))
      relays.emplace_back(network.get_host(node->name));
    encoder_host.set_handler(&connector);
    connector.set_membership(encoder_host.get_time(), membership);
    network.run_for(1s);
  }

  bool connect_relay(Relay& relay, Duration timeout) {
    const ConnectionId connection = relay.acceptor.open_connection(
        relay.host.get_time(), address, TransportKind::Datagram, Role::Encoder);
    network.run_for(timeout);
    const bool is_connected = relay.recorder.peers.contains(connection);
    relay.acceptor.close_connection(connection);
    return is_connected;
  }

  Relay& find_unsignaled_relay() {
    return *std::find_if(relays.rbegin(), relays.rend(),
                         [](const Relay& relay) { return relay.host.get_connection_count() == 0; });
  }

  VirtualNetwork network;
  VirtualNetwork::Host& encoder_host = network.add_host({"encoder", Role::Encoder, "venue"});
  Address address = network.add_host({"firewall"}).record.address;
  EventRecorder encoder;
  ReverseConnector connector{encoder_host, encoder, address};
  std::deque<Relay> relays;  // In rank order.
};

TEST_F(SignalingTargetsTest, SignalsOnlyTheUpperRelaysWhileTheyWork) {
  for (std::size_t index = 0; index < 2 * roots_per_region; ++index)
    EXPECT_TRUE(connect_relay(relays[index], 161ms));
  network.run_for(2s);
  EXPECT_LE(encoder_host.get_connection_count(), 20U);
}

TEST_F(SignalingTargetsTest, SignalsTheWholeRegionWhileTheUpperRelaysAreUnreachable) {
  Relay& relay = find_unsignaled_relay();
  network.should_drop = [&](const NodeRecord&, const NodeRecord& destination, ByteSpan) {
    return destination.role == Role::Relay && destination.name != relay.host.record.name;
  };
  EXPECT_TRUE(connect_relay(relay, 1400ms));
  network.heal_partitions();
  network.run_for(3s);
  EXPECT_LE(encoder_host.get_connection_count(), 20U);
}

TEST_F(SignalingTargetsTest, SignalsTheWholeRegionForAWhileAfterRelaysBypassTheTree) {
  Relay& relay = find_unsignaled_relay();
  for (std::size_t index = 4; index < 8; ++index) connect_relay(relays[index], 0ms);
  EXPECT_TRUE(connect_relay(relay, 600ms));
  network.run_for(31s);
  EXPECT_LE(encoder_host.get_connection_count(), 20U);
}

TEST(SignalingTargets, GrowsWithStagesAndRegionsButNotWithRelays) {
  Membership membership;
  for (int index = 0; index < 8; ++index)
    membership.stages.push_back({"stage-" + std::to_string(index)});
  for (int index = 0; index < 40; ++index)
    membership.nodes.push_back({"encoder-" + std::to_string(index),
                                Role::Encoder,
                                "venue",
                                {"venue", static_cast<std::uint16_t>(index)}});
  for (int index = 0; index < 2000; ++index) {
    membership.nodes.push_back(
        {"relay-" + std::to_string(index), Role::Relay, "region-" + std::to_string(index % 5)});
  }
  for (const NodeRecord& node : std::span(membership.nodes).first(40)) {
    SignalingTargets targets(node.address);
    targets.set_membership(membership);
    EXPECT_LE(targets.list_nodes(TimePoint()).size(), 200U) << node.name;
  }
}

}  // namespace
}  // namespace voxcast
