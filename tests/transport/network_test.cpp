#include <thread>

#include "security/renewed_certificate.h"
#include "transport/network_fixture.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct NetworkTest : NetworkFixture, testing::WithParamInterface<TransportKind> {};

TEST_P(NetworkTest, DeliversMessagesBothWaysAndThenTheClose) {
  ASSERT_TRUE(connect_to_relay(viewer, GetParam()));
  EXPECT_EQ(viewer.peers.at(viewer.last_connection).name, "relay-1");
  EXPECT_EQ(relay.peers.at(relay.last_connection).role, Role::Viewer);
  EXPECT_EQ(relay.peers.at(relay.last_connection).kind, GetParam());

  const std::array parts = {as_byte_span("jo"), as_byte_span("in")};
  viewer.network->send_message(viewer.last_connection, parts);
  ASSERT_TRUE(wait_until([&] { return !relay.messages.empty(); }));
  relay.send_text("refusal");
  relay.network->close_connection(relay.last_connection);
  ASSERT_TRUE(wait_until([&] { return !viewer.close_reasons.empty(); }));
  loop.run_for(20ms);
  EXPECT_THAT(relay.messages, ElementsAre("join"));
  EXPECT_THAT(viewer.messages, ElementsAre("refusal"));
  EXPECT_THAT(relay.close_reasons, IsEmpty());
}

TEST_P(NetworkTest, NodeConnectsFromItsListenIpWithItsRole) {
  Process archive(loop, {cluster.create_credentials(Role::Archive), Address{"127.0.0.9", 0}});
  ASSERT_TRUE(connect_to_relay(archive, GetParam()));
  const PeerInfo& peer = relay.peers.at(relay.last_connection);
  EXPECT_EQ(peer.role, Role::Archive);
  EXPECT_EQ(peer.name, "archive-1");
  EXPECT_EQ(peer.address.host, "127.0.0.9");
}

TEST_P(NetworkTest, RenewedCertificateAppliesToNewConnectionsAndKeepsTheOthers) {
  Credentials credentials = cluster.create_credentials(Role::Relay);
  credentials.renewed = std::make_shared<RenewedCertificate>();
  Process node(loop, {credentials, Address{"127.0.0.1", 0}});
  ASSERT_TRUE(connect_to_relay(node, GetParam()));
  ASSERT_TRUE(credentials.renewed->replace_certificate(
      *issue_certificate(cluster.authority, {Role::Relay, "renewed"})));
  EXPECT_FALSE(credentials.renewed->replace_certificate(
      {credentials.own.certificate_pem, cluster.authority.private_key_pem}));
  node.send_text("after the renewal");
  ASSERT_TRUE(wait_until([&] { return !relay.messages.empty(); }));

  ASSERT_TRUE(connect_to_relay(node, GetParam()));
  EXPECT_EQ(relay.peers.at(relay.last_connection).name, "renewed");
  viewer.network->open_connection(get_monotonic_time(), node.get_address(), GetParam(),
                                  Role::Relay);
  ASSERT_TRUE(wait_until([&] { return !viewer.peers.empty(); }));
  EXPECT_EQ(viewer.peers.at(viewer.last_connection).name, "renewed");
}

TEST_F(NetworkFixture, SaturatedLoopDefersOnlyTheHandshakesOfViewers) {
  ASSERT_TRUE(connect_to_relay(viewer, TransportKind::Datagram));
  // The timer is due again before its task returns, so the loop is never idle.
  const EventLoop::TimerId timer =
      loop.start_periodic_timer(1ms, [](TimePoint) { std::this_thread::sleep_for(2ms); });
  // Each message ends a sample of the utilization.
  for (std::size_t count = 1; count <= 2; ++count) {
    loop.run_for(160ms);
    viewer.send_text("feedback");
    ASSERT_TRUE(wait_until([&] { return relay.messages.size() == count; }));
  }
  viewer.network->open_connection(get_monotonic_time(), relay.get_address(),
                                  TransportKind::Datagram, Role::Relay);
  Process archive(loop, {cluster.create_credentials(Role::Archive)});
  ASSERT_TRUE(connect_to_relay(archive, TransportKind::Datagram));
  loop.run_for(20ms);
  EXPECT_EQ(viewer.peers.size(), 1U);
  loop.cancel_timer(timer);
  EXPECT_TRUE(wait_until([&] { return viewer.peers.size() == 2; }));
}

TEST_P(NetworkTest, ResolvesAHostName) {
  EXPECT_TRUE(connect_to_relay(viewer, GetParam(), Role::Relay, "localhost"));
}

TEST_P(NetworkTest, ClientRefusesAServerWithAnotherRole) {
  ASSERT_FALSE(connect_to_relay(viewer, GetParam(), Role::Rig));
  EXPECT_THAT(viewer.close_reasons.at(0).message, HasSubstr("has role relay, expected rig"));
}

TEST_P(NetworkTest, ClientRefusesAServerFromAnotherCa) {
  Process other_ca_client(loop, {TestCluster().create_credentials(Role::Viewer)});
  ASSERT_FALSE(connect_to_relay(other_ca_client, GetParam()));
  EXPECT_THAT(other_ca_client.close_reasons.at(0).message,
              HasSubstr("not valid under the cluster CA"));
}

TEST_P(NetworkTest, ServerRefusesAnExpiredClientCertificate) {
  const CertificateRequest request{Role::Encoder, "encoder-1", {}, std::chrono::days(-1)};
  Process encoder(
      loop, {{cluster.authority.certificate_pem, *issue_certificate(cluster.authority, request)}});
  EXPECT_FALSE(connect_to_relay(encoder, GetParam()));
  EXPECT_EQ(relay.last_connection, 0u);
}

TEST_P(NetworkTest, DestroyedNetworkCallsNothing) {
  ASSERT_TRUE(connect_to_relay(viewer, GetParam()));
  relay.send_text("media");
  viewer.network->open_connection(get_monotonic_time(), {"localhost", relay.get_address().port},
                                  GetParam(), Role::Relay);
  viewer.network->send_request(relay.get_address(), Role::Relay, {.target = "/"}, 1ms,
                               [](TimePoint, const Result<HttpResponse>&) { FAIL(); });
  viewer.network.reset();
  loop.run_for(50ms);
  EXPECT_EQ(viewer.peers.size(), 1u);
  EXPECT_THAT(viewer.messages, IsEmpty());
  EXPECT_THAT(viewer.close_reasons, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, NetworkTest,
                         testing::Values(TransportKind::Datagram, TransportKind::WebSocket),
                         [](const auto& info) {
                           return info.index == 0 ? "Datagram" : "WebSocket";
                         });

TEST_F(NetworkFixture, PortInUseIsAConflict) {
  const auto network =
      Network::create(loop, {cluster.create_credentials(Role::Relay), relay.get_address()});
  ASSERT_FALSE(network);
  EXPECT_EQ(network.error().code, ErrorCode::Conflict);
  EXPECT_THAT(network.error().message, HasSubstr(format_address(relay.get_address())));
}

}  // namespace
}  // namespace voxcast
