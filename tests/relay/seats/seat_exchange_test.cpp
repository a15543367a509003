#include "relay/access_fixture.h"

namespace voxcast {
namespace {

using SeatExchangeTest = AccessFixture;

TEST_F(SeatExchangeTest, OnlyTheNewestViewerOfATicketPlaysInTheWholeCluster) {
  start_cluster(1, 4, 2);
  const std::string ticket = issue_ticket();
  for (const char* relay : {"relay-0", "relay-0", "relay-1", "relay-3", "relay-5", "relay-2"})
    join_viewer(relay, {.ticket = ticket});
  network.run_for(4s);
  for (const auto& viewer : viewers) {
    EXPECT_EQ(is_playing(*viewer), viewer == viewers.back());
    EXPECT_EQ(viewer->denial_cause == JoinResult::TicketInUse, viewer != viewers.back());
  }
}

TEST_F(SeatExchangeTest, ClaimOrSettingRaisesTheLimit) {
  admission.max_sessions_per_ticket = 2;
  start_cluster(1, 4);
  for (const std::uint32_t seat_count : {1, 3}) {
    const std::string ticket = issue_ticket();
    verifier.tickets[ticket].seat_count = seat_count;
    for (const auto& [name, relay] : relays) join_viewer(name, {.ticket = ticket});
  }
  network.run_for(4s);
  std::vector<bool> is_denied;
  for (const auto& viewer : viewers) is_denied.push_back(viewer->denial_cause.has_value());
  EXPECT_EQ(is_denied, (std::vector{true, true, false, false, true, false, false, false}));
}

TEST_F(SeatExchangeTest, CopiedResumeTokenTakesTheSeat) {
  start_cluster(1, 2);
  TestViewer& first = add_viewer("relay-0");
  TestViewer& copy =
      join_viewer("relay-1", {.resume_token = first.response->resume_token, .viewer_id = 7});
  network.run_for(4s);
  EXPECT_EQ(first.denial_cause, JoinResult::TicketInUse);
  EXPECT_TRUE(is_playing(copy));
}

TEST_F(SeatExchangeTest, FailoverCountsOnceButOneViewerIdCannotKeepTwoStreams) {
  start_cluster(1, 2);
  TestViewer& first = add_viewer("relay-0");
  network.run_for(2s);
  TestViewer& second = join_viewer("relay-1", {.resume_token = first.response->resume_token});
  network.run_for(5s);
  EXPECT_TRUE(is_playing(first));
  network.run_for(4500ms);
  EXPECT_TRUE(first.is_closed);
  EXPECT_FALSE(first.denial_cause);
  EXPECT_TRUE(is_playing(second));
}

TEST_F(SeatExchangeTest, EnforcesWithinTenSecondsOfLosingEveryRegistrar) {
  start_cluster(1, 8);
  const std::string ticket = issue_ticket();
  TestViewer& first = join_viewer(get_registrar_name(7), {.ticket = ticket});
  network.run_for(3s);
  for (int index = 0; index < 6; ++index) kill_node(get_registrar_name(index));
  TestViewer& second = join_viewer(get_registrar_name(6), {.ticket = ticket});
  network.run_for(10s);
  EXPECT_EQ(first.denial_cause, JoinResult::TicketInUse);
  EXPECT_TRUE(is_playing(second));
}

TEST_F(SeatExchangeTest, ViewerThatCrashedBeyondAPartitionEvictsNoOne) {
  start_cluster(1, 4);
  const std::string ticket = issue_ticket();
  TestViewer& first = join_viewer("relay-0", {.ticket = ticket});
  partition_nodes({"relay-1"});
  TestViewer& second = join_viewer("relay-1", {.ticket = ticket});
  network.run_for(10s);
  second.host.set_handler(nullptr);
  network.run_for(10s);
  network.heal_partitions();
  network.run_for(20s);
  EXPECT_TRUE(is_playing(first));
}

TEST_F(SeatExchangeTest, LostDenialIsRepeated) {
  start_cluster(1, 1);
  const std::string ticket = issue_ticket();
  TestViewer& first = join_viewer("relay-0", {.ticket = ticket});
  join_viewer("relay-0", {.ticket = ticket});
  network.isolate_host(first.host.record.name);
  network.run_for(3s);
  network.heal_partitions();
  network.run_for(1100ms);
  EXPECT_EQ(first.denial_cause, JoinResult::TicketInUse);
}

TEST_F(SeatExchangeTest, IgnoresReportsOfOtherRoles) {
  start_cluster(1, 1);
  const std::string ticket = issue_ticket();
  TestViewer& viewer = join_viewer("relay-0", {.ticket = ticket});
  for (const Role role : {Role::Viewer, Role::Rig, Role::Relay}) {
    connect_peer("relay-0", role)
        .send_message(SeatReport{{{.id = {ticket, 7},
                                   .claim_time = get_cluster_time(),
                                   .receive_time = get_cluster_time() + 1s}}});
    network.run_for(3s);
    EXPECT_EQ(is_playing(viewer), role != Role::Relay);
  }
}

TEST_F(SeatExchangeTest, EmptyRelayWithholdsNothingForViewersThatPlayElsewhere) {
  admission.max_viewer_count = 8;
  start_cluster(1, 4);
  std::vector<std::string> tokens;
  for (int index = 0; index < 6; ++index) {
    TestViewer& viewer = add_viewer("relay-" + std::to_string(1 + index % 3));
    tokens.push_back(viewer.response->resume_token);
    viewer.close_connection();
    join_viewer("relay-0", {.resume_token = tokens.back()}).host.set_handler(nullptr);
  }
  network.run_for(25s);
  EXPECT_EQ(request_join(connect_peer("relay-0"), {.ticket = issue_ticket()}), JoinResult::Full);
  for (int index = 0; index < 6; ++index)
    join_viewer("relay-" + std::to_string(1 + index % 3), {.resume_token = tokens[index]});
  network.run_for(4s);
  EXPECT_EQ(relays["relay-0"]->get_status().admission.spare_viewer_count, 4U);
}

// A relay that only reports a fixed list of seats.
class ReportingRelay : public ConnectionHandler {
 public:
  explicit ReportingRelay(VirtualNetwork::Host& host)
      : exchange(host, host.record.name, [this](TimePoint, const std::vector<Eviction>& evictions) {
          for (const Eviction& eviction : evictions)
            std::erase_if(seats, [&](const Seat& seat) { return seat.id == eviction.id; });
        }) {
    host.set_handler(this);
  }

  void handle_connected(TimePoint, ConnectionId connection, const PeerInfo& peer) override {
    exchange.handle_connected(connection, peer);
  }
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override {
    exchange.handle_message(now, connection, message);
  }
  void handle_closed(TimePoint, ConnectionId connection, const Error&) override {
    exchange.handle_closed(connection);
  }
  void handle_timeout(TimePoint now) override {
    exchange.handle_timeout(now);
    if (now < report_time) return;
    report_time = now + SeatReport::interval;
    for (Seat& seat : seats) seat.receive_time = start_time + now.time_since_epoch();
    exchange.report_seats(now, seats);
  }
  TimePoint get_next_timeout() const override {
    return std::min(report_time, exchange.get_next_timeout());
  }

  static constexpr ClusterTime start_time{500'000h};
  SeatExchange exchange;
  std::vector<Seat> seats;
  TimePoint report_time;
};

TEST_F(SeatExchangeTest, SlowServes20000ViewersOn200Relays) {
  std::map<NodeName, ReportingRelay> reporters;
  for (int index = 0; index < 200; ++index) add_node("relay-" + std::to_string(index), Role::Relay);
  const auto shared_membership = std::make_shared<const Membership>(membership);
  Random random(1);
  const auto add_seat = [&](ReportingRelay& relay, const std::string& ticket_id) {
    relay.seats.push_back({.id = {ticket_id, random.draw_bits()},
                           .claim_time = ReportingRelay::start_time + network.get_time(),
                           .media_start_time = ReportingRelay::start_time});
  };
  for (const NodeRecord& node : membership.nodes) {
    ReportingRelay& relay =
        reporters.try_emplace(node.name, network.get_host(node.name)).first->second;
    relay.exchange.set_membership(*shared_membership);
    relay.report_time = TimePoint(from_seconds(random.draw_uniform()));
    while (relay.seats.size() < 100) add_seat(relay, "seat-" + std::to_string(random.draw_bits()));
  }
  network.run_for(4s);
  ReportingRelay& first = reporters.at(get_registrar_name(198));
  ReportingRelay& second = reporters.at(get_registrar_name(199));
  const VirtualNetwork::Host& host = network.get_host(get_registrar_name(199));
  EXPECT_EQ(host.get_connection_count(), RegistrarLinks::registrar_count);
  const std::size_t initial_size = host.sent_size;
  add_seat(second, first.seats.back().id.ticket_id);
  network.run_for(2s);
  EXPECT_EQ(first.seats.size(), 99U);
  EXPECT_LT(host.sent_size - initial_size, 2 * 20'000U);

  partition_nodes({get_registrar_name(198), get_registrar_name(199)});
  add_seat(first, second.seats.back().id.ticket_id);
  network.run_for(10s);
  for (const auto& [name, relay] : reporters) EXPECT_EQ(relay.seats.size(), 100U) << name;
}

}  // namespace
}  // namespace voxcast
