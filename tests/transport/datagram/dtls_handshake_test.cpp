#include <gmock/gmock.h>

#include <random>

#include "transport/datagram/dtls_acceptor.h"
#include "transport/datagram/virtual_udp_network.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

struct DtlsHandshakeTest : testing::Test, VirtualUdpNetwork {
  std::size_t count_datagrams_to(const SocketAddress& destination) const {
    return std::ranges::count(sent, destination, &Datagram::destination);
  }

  std::size_t count_bytes_to(const SocketAddress& destination) const {
    std::size_t size = 0;
    for (const Datagram& datagram : sent) {
      if (datagram.destination == destination) size += datagram.bytes.size();
    }
    return size;
  }

  // Returns the first datagram of a new handshake, which does not reach the relay.
  Bytes make_hello() {
    const auto previous_filter = std::exchange(is_dropped, [](const Datagram&) { return true; });
    viewer.endpoint->close_connection(open_connection(viewer, relay));
    is_dropped = previous_filter;
    Bytes hello = sent.back().bytes;
    sent.pop_back();
    return hello;
  }

  // Sends the relay hellos from addresses that never answer.
  void send_abandoned_hellos(int hello_count) {
    for (int index = 0; index < hello_count; ++index) {
      inject_datagram(
          {make_address("198.51.100." + std::to_string(index % 256)), relay.address, make_hello()});
    }
    run_for(200ms);
  }

  void require_cookies() {
    send_abandoned_hellos(UnvalidatedHandshakeBudget::max_handshake_count);
    sent.clear();
  }
};

TEST_F(DtlsHandshakeTest, FirstMessageLeavesAfterOneRoundTrip) {
  open_connection(viewer, relay);
  run_for(2 * one_way_delay);
  viewer.send_text("ticket");
  run_for(one_way_delay);
  EXPECT_THAT(relay.messages, ElementsAre("ticket"));
  run_for(1s);
  EXPECT_THAT(sent, SizeIs(5));
  EXPECT_THAT(sent[0].bytes, SizeIs(padded_hello_size));
}

TEST_F(DtlsHandshakeTest, CookieAddsOneRoundTrip) {
  require_cookies();
  open_connection(viewer, relay);
  run_for(4 * one_way_delay);
  EXPECT_THAT(viewer.peers, SizeIs(1));
  run_for(2 * one_way_delay);
  EXPECT_THAT(sent, SizeIs(6));
  ASSERT_THAT(viewer.peers, SizeIs(1));
  const PeerInfo& server = viewer.peers.begin()->second;
  EXPECT_TRUE(server.is_outgoing);
  EXPECT_EQ(server.role, Role::Relay);
  EXPECT_EQ(server.name, "relay-1");
  const PeerInfo& client = relay.peers.at(relay.last_connection);
  EXPECT_FALSE(client.is_outgoing);
  EXPECT_EQ(client.role, Role::Viewer);
  EXPECT_EQ(client.address, to_address(viewer.address));
}

TEST_F(DtlsHandshakeTest, LosingAnyOneDatagramCostsOneShortTimeout) {
  for (const int flight_count : {4, 6}) {
    if (flight_count == 6) require_cookies();
    for (int lost_index = 0; lost_index < flight_count; ++lost_index) {
      sent.clear();
      relay.peers.clear();
      is_dropped = [=, this](const Datagram&) { return std::ssize(sent) == lost_index + 1; };
      const ConnectionId connection = open_connection(viewer, relay);
      run_for(flight_count * one_way_delay + 60ms);
      EXPECT_TRUE(viewer.peers.contains(connection)) << lost_index;
      EXPECT_THAT(relay.peers, SizeIs(1)) << lost_index;
    }
  }
  run_for(2 * transport_handshake_timeout);
  EXPECT_THAT(viewer.close_reasons, IsEmpty());
}

TEST_F(DtlsHandshakeTest, EarlyMessageSurvivesTheLossOfEitherFinished) {
  for (const std::size_t lost_index : {2, 4}) {
    sent.clear();
    relay.messages.clear();
    is_dropped = [&](const Datagram&) { return sent.size() == lost_index + 1; };
    const ConnectionId connection = open_connection(viewer, relay);
    run_for(2 * one_way_delay);
    viewer.send_text("ticket");
    run_for(2 * transport_handshake_timeout);
    EXPECT_THAT(relay.messages, ElementsAre("ticket")) << lost_index;
    EXPECT_THAT(viewer.close_reasons, IsEmpty()) << lost_index;
    viewer.endpoint->close_connection(connection);
  }
}

TEST_F(DtlsHandshakeTest, CompletesIfOnlyTheFirstCopyOfTheHelloGetsACookie) {
  const TimePoint budget_renewal_time = now + one_way_delay + transport_handshake_timeout;
  require_cookies();
  run_for(budget_renewal_time - now - one_way_delay - 1ms);
  open_connection(viewer, relay);
  run_for(2ms);
  inject_datagram(sent[0]);
  run_for(100ms);
  // The cookie, a flight for each of the two handshakes, and Finished.
  EXPECT_EQ(count_datagrams_to(viewer.address), 4u);
  EXPECT_THAT(relay.peers, SizeIs(1));
  EXPECT_THAT(viewer.close_reasons, IsEmpty());
}

TEST_F(DtlsHandshakeTest, SurvivesAnAddressChangeDuringAnyFlight) {
  for (int flight_index = 0; flight_index < 4; ++flight_index) {
    relay.peers.clear();
    viewer.messages.clear();
    open_connection(viewer, relay);
    run_for(flight_index * one_way_delay + 1ms);
    ++viewer.address.port;
    run_for(200ms);
    viewer.send_text("request");
    run_for(100ms);
    ASSERT_THAT(relay.peers, SizeIs(1)) << flight_index;
    relay.send_text("response");
    run_for(2 * transport_handshake_timeout);
    EXPECT_THAT(viewer.messages, ElementsAre("response")) << flight_index;
  }
  EXPECT_THAT(viewer.close_reasons, IsEmpty());
}

TEST_F(DtlsHandshakeTest, ClientIsNotConnectedIfTheKeyExchangeSignatureIsWrong) {
  is_dropped = [&](const Datagram& datagram) {
    if (datagram.destination != viewer.address) return false;
    Datagram damaged = datagram;
    // The signature ends the third record, after those of the ServerHello and the certificate.
    constexpr std::size_t record_header_size = 13;
    std::uint8_t* record_end = &damaged.bytes[datagram_header_size];
    for (int index = 0; index < 3; ++index) {
      record_end += record_header_size;
      record_end += boost::endian::load_big_u16(record_end - 2);
    }
    record_end[-1] ^= 1;
    inject_datagram(damaged);
    return true;
  };
  connect_viewer();
  EXPECT_EQ(viewer.last_connection, 0u);
  ASSERT_THAT(viewer.close_reasons, SizeIs(1));
  EXPECT_THAT(viewer.close_reasons[0].message, HasSubstr("bad signature"));
}

TEST_F(DtlsHandshakeTest, FragmentedFlightsSurviveLossAndDuplication) {
  const std::vector<std::string> hosts(40, std::string(50, 'a') + ".example");
  Host& encoder = add_host("192.0.2.3", cluster.create_credentials(Role::Encoder, hosts),
                           {.accepts_connections = true});
  Host& archive = add_host("192.0.2.4", cluster.create_credentials(Role::Archive, hosts));
  std::mt19937 random(1);
  is_dropped = [&](const Datagram& datagram) {
    EXPECT_LE(datagram.bytes.size(), max_datagram_size);
    if (random() % 10 == 0) inject_datagram(datagram);
    return random() % 5 == 0;
  };
  for (int index = 0; index < 30; ++index) open_connection(archive, encoder, Role::Encoder);
  run_for(4s);
  EXPECT_THAT(archive.peers, SizeIs(30));
  ASSERT_THAT(encoder.peers, SizeIs(30));
  EXPECT_EQ(encoder.peers.begin()->second.role, Role::Archive);
}

TEST_F(DtlsHandshakeTest, TimesOutWithoutAServer) {
  is_dropped = [](const Datagram&) { return true; };
  open_connection(viewer, relay);
  run_for(5s);
  ASSERT_THAT(viewer.close_reasons, SizeIs(1));
  EXPECT_EQ(viewer.close_reasons[0].code, ErrorCode::Timeout);
  EXPECT_EQ(viewer.endpoint->get_next_timeout(), no_timeout);
}

TEST_F(DtlsHandshakeTest, UsesTheResolvedAddressThatAnswers) {
  const ConnectionId connection = viewer.endpoint->open_connection(
      now, {"relay.example", 1000}, TransportKind::Datagram, Role::Relay);
  viewer.endpoint->set_resolved_addresses(now, connection,
                                          std::vector{make_address("2001:db8::1"), relay.address});
  run_for(6 * one_way_delay);
  EXPECT_EQ(viewer.peers.at(connection).address.host, "relay.example");
}

// Each delay is that of one direction of IPv6; an hour stands for a broken one.
TEST(DualStackHandshakeTest, ConnectsAtAnyDelaysOfTheSecondFamily) {
  constexpr std::array<Duration, 6> delays = {2ms, 9ms, 10ms, 12ms, 25ms, 1h};
  for (const Duration uplink_delay : delays) {
    for (const Duration downlink_delay : delays) {
      VirtualUdpNetwork network;
      auto &viewer = network.viewer, &relay = network.relay;
      relay.second_address = network.make_address("2001:db8::1");
      viewer.second_address = network.make_address("2001:db8:1::2");
      network.get_delay = [&](const VirtualUdpNetwork::Datagram& datagram) {
        if (datagram.source.is_ipv4()) return network.one_way_delay;
        return datagram.source == viewer.second_address ? uplink_delay : downlink_delay;
      };
      const ConnectionId connection = viewer.endpoint->open_connection(
          network.now, {"relay.example", 1000}, TransportKind::Datagram, Role::Relay);
      viewer.endpoint->set_resolved_addresses(network.now, connection,
                                              std::vector{*relay.second_address, relay.address});
      network.run_for(200ms);
      viewer.send_text("join");
      relay.send_text("frame");
      network.run_for(50ms);
      SCOPED_TRACE(testing::Message()
                   << uplink_delay / 1ms << " ms up, " << downlink_delay / 1ms << " ms down");
      EXPECT_THAT(relay.messages, testing::ElementsAre("join"));
      EXPECT_THAT(viewer.messages, testing::ElementsAre("frame"));
    }
  }
}

TEST_F(DtlsHandshakeTest, ClientRefusesAServerFromAnotherCa) {
  const Host& impostor = add_host("192.0.2.3", TestCluster().create_credentials(Role::Relay),
                                  {.accepts_connections = true});
  open_connection(viewer, impostor);
  run_for(100ms);
  EXPECT_EQ(viewer.last_connection, 0u);
  ASSERT_THAT(viewer.close_reasons, SizeIs(1));
  EXPECT_THAT(viewer.close_reasons[0].message, HasSubstr("not valid under the cluster CA"));
}

TEST_F(DtlsHandshakeTest, ClientRefusesAServerWithAnotherRole) {
  open_connection(viewer, relay, Role::Encoder);
  run_for(100ms);
  EXPECT_EQ(viewer.last_connection, 0u);
  ASSERT_THAT(viewer.close_reasons, SizeIs(1));
  EXPECT_THAT(viewer.close_reasons[0].message, HasSubstr("has role relay, expected encoder"));
}

TEST_F(DtlsHandshakeTest, ServerRefusesAClientCertificateFromAnotherCa) {
  Host& impostor = add_host("192.0.2.3", {cluster.authority.certificate_pem,
                                          TestCluster().create_credentials(Role::Relay).own});
  open_connection(impostor, relay);
  run_for(2 * one_way_delay);
  impostor.send_text("request");
  run_for(100ms);
  EXPECT_THAT(relay.messages, IsEmpty());
  EXPECT_EQ(relay.last_connection, 0u);
  ASSERT_THAT(impostor.close_reasons, SizeIs(1));
  EXPECT_EQ(impostor.close_reasons[0].code, ErrorCode::PermissionDenied);
}

TEST_F(DtlsHandshakeTest, UnvalidatedAddressGetsAtMostThreeTimesWhatItSent) {
  const SocketAddress source = make_address("192.0.2.9");
  for (std::size_t host_count = 0; host_count < 30; ++host_count) {
    const std::vector<std::string> hosts(host_count, "relay.venue.example");
    const Host& server =
        add_host("203.0.113." + std::to_string(host_count),
                 cluster.create_credentials(Role::Relay, hosts), {.accepts_connections = true});
    const Bytes hello = make_hello();
    for (const std::size_t size : {hello.size() - 1, hello.size(), hello.size(), hello.size() / 2,
                                   datagram_header_size + 1}) {
      sent.clear();
      inject_datagram({source, server.address, Bytes(hello.data(), hello.data() + size)});
      run_for(500ms);
      EXPECT_LE(count_bytes_to(source), 3 * size) << host_count;
      if (size == hello.size()) EXPECT_EQ(count_datagrams_to(source), 1u) << host_count;
    }
  }
}

TEST_F(DtlsHandshakeTest, FlightGoesOnlyToTheAddressOfTheHello) {
  const SocketAddress first_source = make_address("192.0.2.8");
  const SocketAddress second_source = make_address("192.0.2.9");
  Bytes hello = make_hello();
  inject_datagram({first_source, relay.address, hello});
  run_for(100ms);
  inject_datagram({second_source, relay.address, hello});
  std::ranges::fill(std::span(hello).subspan(datagram_header_size), 0);
  inject_datagram({second_source, relay.address, hello});
  run_for(100ms);
  EXPECT_EQ(count_datagrams_to(first_source), 1u);
  EXPECT_LT(count_bytes_to(second_source), padded_hello_size);
}

TEST_F(DtlsHandshakeTest, PacketFromTheServerReplacesItsLostFinished) {
  is_dropped = [&](const Datagram& datagram) {
    const DatagramHeader header = *parse_datagram_header(datagram.bytes);
    return datagram.destination == viewer.address && header.type == DatagramType::Handshake &&
           header.index > 0;
  };
  connect_viewer();
  relay.send_text("response");
  run_for(2 * transport_handshake_timeout);
  EXPECT_THAT(viewer.close_reasons, IsEmpty());
}

TEST_F(DtlsHandshakeTest, AbandonedHellosBeyondTheBudgetGetOnlyCookies) {
  send_abandoned_hellos(300);
  EXPECT_THAT(sent, SizeIs(300));
  EXPECT_EQ(
      std::ranges::count_if(
          sent, [](const Datagram& datagram) { return datagram.bytes.size() > padded_hello_size; }),
      UnvalidatedHandshakeBudget::max_handshake_count);
}

TEST_F(DtlsHandshakeTest, CompletedHandshakesDoNotUseUpTheBudget) {
  for (int index = 0; index <= UnvalidatedHandshakeBudget::max_handshake_count; ++index) {
    const ConnectionId connection = open_connection(viewer, relay);
    run_for(2 * one_way_delay);
    ASSERT_TRUE(viewer.peers.contains(connection)) << index;
  }
}

TEST_F(DtlsHandshakeTest, AddressWithoutItsOwnCurrentCookieGetsOnlyAShortReply) {
  require_cookies();
  const ConnectionId connection = open_connection(viewer, relay);
  is_dropped = [&](const Datagram&) { return sent.size() > 2; };
  run_for(2 * one_way_delay);
  viewer.endpoint->close_connection(connection);
  const Bytes hello = sent[0].bytes;
  const Bytes hello_with_cookie = sent[2].bytes;

  const auto expect_stateless_reply = [&](const SocketAddress& source, const Bytes& bytes) {
    sent.clear();
    const TimePoint timeout = relay.endpoint->get_next_timeout();
    relay.endpoint->handle_datagram(now, source, bytes);
    EXPECT_EQ(relay.endpoint->get_next_timeout(), timeout);
    ASSERT_THAT(sent, SizeIs(1));
    EXPECT_LT(sent[0].bytes.size(), bytes.size());
  };
  expect_stateless_reply(make_address("192.0.2.9"), hello);
  expect_stateless_reply(make_address("192.0.2.9"), hello_with_cookie);
  run_for(10s);
  expect_stateless_reply(viewer.address, hello_with_cookie);
}

TEST_F(DtlsHandshakeTest, HelloFloodIsLimitedAndDoesNotDelayAnotherSource) {
  require_cookies();
  const Bytes hello = make_hello();
  const SocketAddress flooder = make_address("192.0.2.9");
  for (int index = 0; index < 5000; ++index) inject_datagram({flooder, relay.address, hello});
  const ConnectionId connection = open_connection(viewer, relay);
  run_for(6 * one_way_delay + 1ms);
  EXPECT_EQ(count_datagrams_to(flooder),
            std::size_t{DtlsAcceptor::max_hellos_per_source_and_window});
  EXPECT_TRUE(viewer.peers.contains(connection));
}

TEST_F(DtlsHandshakeTest, JoinStormBehindOneNatIsPacedAndDoesNotDelayAnotherSource) {
  Host& nat = add_host("192.0.2.9", cluster.create_credentials(Role::Viewer));
  for (int index = 0; index < 300; ++index) open_connection(nat, relay);
  open_connection(viewer, relay);
  const Duration elapsed = 6 * one_way_delay + 2ms;
  run_for(elapsed);
  EXPECT_THAT(viewer.peers, SizeIs(1));
  EXPECT_LT(std::ssize(relay.peers), elapsed / (2 * idle_step_duration));
  run_for(400ms);
  EXPECT_THAT(nat.peers, SizeIs(300));
}

TEST_F(DtlsHandshakeTest, AbandonedHandshakesTakeHalfOfTheSlotsAndExpire) {
  Host& flooder = add_host("192.0.2.9", cluster.create_credentials(Role::Viewer));
  std::set<DatagramSessionId> served_session_ids;
  is_dropped = [&](const Datagram& datagram) {
    const DatagramHeader header = *parse_datagram_header(datagram.bytes);
    const bool is_cookie = datagram.bytes.size() < padded_hello_size;
    if (datagram.destination != flooder.address || is_cookie) return false;
    served_session_ids.insert(header.session_id);
    return true;
  };
  for (int batch_index = 0; batch_index < 12; ++batch_index) {
    std::vector<ConnectionId> connections(50);
    for (ConnectionId& connection : connections) connection = open_connection(flooder, relay);
    run_for(50ms);
    for (const ConnectionId connection : connections)
      flooder.endpoint->close_connection(connection);
  }
  connect_viewer();
  EXPECT_THAT(served_session_ids, SizeIs(DtlsAcceptor::max_pending_handshake_count / 2));
  EXPECT_THAT(viewer.peers, SizeIs(1));

  run_for(6s);
  is_dropped = [](const Datagram&) { return false; };
  open_connection(flooder, relay);
  run_for(100ms);
  EXPECT_THAT(flooder.peers, SizeIs(1));
}

TEST_F(DtlsHandshakeTest, OneSourceHoldsAtMostHalfOfTheSessions) {
  const Host& server = add_host("192.0.2.3", cluster.create_credentials(Role::Relay),
                                {.accepts_connections = true, .max_accepted_session_count = 8});
  Host& flooder = add_host("192.0.2.9", cluster.create_credentials(Role::Viewer));
  for (int index = 0; index < 10; ++index) open_connection(flooder, server);
  run_for(200ms);
  EXPECT_THAT(flooder.peers, SizeIs(4));
  open_connection(viewer, server);
  run_for(100ms);
  EXPECT_THAT(server.peers, SizeIs(5));
  EXPECT_THAT(viewer.close_reasons, IsEmpty());
}

}  // namespace
}  // namespace voxcast
