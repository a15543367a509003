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
        .send_message(SeatReport{{{.key = {ticket, 7},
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

// A relay that has only seats.
class ReportingRelay : public ConnectionHandler {
 public:
  explicit ReportingRelay(VirtualNetwork::Host& host, bool is_restart = false)
      : budget({}, host.record.name),
        exchange(host, host.record.name, budget, is_restart,
                 [this](TimePoint now, const std::vector<SeatVerdict>& evictions) {
                   for (const SeatVerdict& eviction : evictions) {
                     budget.release_session(now, eviction.seat.reservation_id, SessionEnd::Closed);
                     ticket_ids.erase(eviction.seat.reservation_id);
                   }
                 }) {
    host.set_handler(this);
  }

  void add_seat(TimePoint now, const std::string& ticket_id, std::uint64_t viewer_id) {
    const ClusterTime time = start_time + now.time_since_epoch();
    const AdmissionRequest request{.ticket_id = ticket_id,
                                   .viewer_id = viewer_id,
                                   .claim_time = time,
                                   .now = now,
                                   .cluster_now = time};
    ticket_ids[budget.reserve_session(request).reservation_id] = ticket_id;
  }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override {
    exchange.handle_connected(now, connection, peer);
  }
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override {
    exchange.handle_message(now, connection, message);
  }
  void handle_closed(TimePoint, ConnectionId connection, const Error&) override {
    exchange.handle_closed(connection);
  }
  void handle_timeout(TimePoint now) override {
    exchange.handle_timeout(now);
    if (now < activity_time) return;
    activity_time = now + SeatReport::interval;
    for (const auto& [id, ticket_id] : ticket_ids)
      budget.record_activity(id, start_time + now.time_since_epoch(), start_time);
  }
  TimePoint get_next_timeout() const override {
    return std::min(activity_time, exchange.get_next_timeout());
  }

  static constexpr ClusterTime start_time{500'000h};
  AdmissionBudget budget;
  SeatExchange exchange;
  std::map<ReservationId, std::string> ticket_ids;
  TimePoint activity_time;
};

TEST_F(SeatExchangeTest, StartupLastsUntilTheFirstResponseOrATimeoutAndAlwaysAfterARestart) {
  std::map<NodeName, ReportingRelay> reporters;
  for (const NodeName name : {"connected", "isolated", "restarted"}) add_node(name, Role::Relay);
  partition_nodes({"isolated"});
  const auto get_time = [&] { return TimePoint(network.get_time()); };
  for (const NodeRecord& node : membership.nodes) {
    reporters.try_emplace(node.name, network.get_host(node.name), node.name == "restarted")
        .first->second.exchange.set_membership(get_time(), membership);
  }
  const auto list_started_relays = [&] {
    std::vector<NodeName> names;
    for (const auto& [name, relay] : reporters) {
      if (relay.exchange.knows_leases(get_time())) names.push_back(name);
    }
    return names;
  };
  EXPECT_TRUE(list_started_relays().empty());
  network.run_for(1s);
  EXPECT_EQ(list_started_relays(), std::vector<NodeName>{"connected"});
  network.run_for(1s);
  EXPECT_EQ(list_started_relays().size(), 3U);
}

// The parameters are the counts of relays, of each one's viewers, and of shards.
class LargeClusterTest : public AccessFixture,
                         public testing::WithParamInterface<std::array<std::size_t, 3>> {};

TEST_P(LargeClusterTest, SlowLimitsSeatsWithLittleTraffic) {
  const auto [relay_count, viewer_count, shard_count] = GetParam();
  std::map<NodeName, ReportingRelay> reporters;
  for (std::size_t index = 0; index < relay_count; ++index)
    add_node("relay-" + std::to_string(index), Role::Relay);
  Random random(1);
  const auto add_seat = [&](ReportingRelay& relay, const std::string& ticket_id) {
    relay.add_seat(TimePoint(network.get_time()), ticket_id, random.draw_bits());
  };
  for (const NodeRecord& node : membership.nodes) {
    ReportingRelay& relay =
        reporters.try_emplace(node.name, network.get_host(node.name)).first->second;
    relay.exchange.set_membership(TimePoint(network.get_time()), membership);
    relay.activity_time = TimePoint(from_seconds(random.draw_uniform()));
    while (relay.ticket_ids.size() < viewer_count)
      add_seat(relay, "seat-" + std::to_string(random.draw_bits()));
  }
  network.run_for(4s);
  const std::array names = {get_registrar_name(relay_count - 2),
                            get_registrar_name(relay_count - 1)};
  ReportingRelay &first = reporters.at(names[0]), &second = reporters.at(names[1]);
  const VirtualNetwork::Host& host = network.get_host(names[1]);
  EXPECT_EQ(host.get_connection_count(), shard_count * RegistrarLinks::registrar_count);
  const std::size_t initial_size = host.sent_size;
  add_seat(second, first.ticket_ids.rbegin()->second);
  network.run_for(2s);
  EXPECT_EQ(first.ticket_ids.size(), viewer_count - 1);
  EXPECT_LT(host.sent_size - initial_size, 2000U);

  partition_nodes({names[0], names[1]});
  add_seat(first, second.ticket_ids.rbegin()->second);
  network.run_for(10s);
  for (const auto& [name, relay] : reporters)
    EXPECT_EQ(relay.ticket_ids.size(), viewer_count) << name;
}

INSTANTIATE_TEST_SUITE_P(Sizes, LargeClusterTest,
                         testing::Values(std::array<std::size_t, 3>{200, 100, 1},
                                         std::array<std::size_t, 3>{256, 10, 2}));

}  // namespace
}  // namespace voxcast
