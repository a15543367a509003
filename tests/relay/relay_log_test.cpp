#include "control/log/test_log.h"
#include "relay/access_fixture.h"

namespace voxcast {
namespace {

// No node reaches a control node or a peer over TCP.
class RelayLogTest : public AccessFixture {
 protected:
  void start_nodes(int relay_count) {
    are_logs_current = false;
    add_node("encoder", Role::Encoder);
    for (int index = 0; index < relay_count; ++index)
      add_node("relay-" + std::to_string(index), Role::Relay);
    for (const NodeRecord& node : membership.nodes) start_with_empty_list(node.name);
    network.run_for(1s);
  }

  void start_with_empty_list(const NodeName& name) {
    kill_node(name);
    logs[name] = std::make_unique<LogReplica>(make_test_log());
    start_node(name);
  }

  // Each call is a run of its own.
  void revoke_tickets(const std::vector<NodeName>& names, const std::set<std::string>& ids,
                      Role signer_role = Role::Operator) {
    std::vector<Revocation> revocations;
    for (const std::string& id : ids) revocations.push_back({id});
    const auto batches = sign_run(++run_count, make_revocation_commands(revocations), signer_role);
    for (const NodeName& name : names) {
      network.post_action(network.get_host(name), 0us, [=, this] {
        tasks.start_task(logs[name]->merge_batches(batches, BatchTrust::Trusted));
      });
    }
  }

  std::size_t count_revocations(const NodeName& name) {
    return logs[name]->get_log().get_revocations().count_revocations();
  }

  // Joins as soon as the starting relay admits a viewer.
  TestViewer& join_starting_relay(const NodeName& name, const std::string& ticket) {
    TestViewer& viewer = connect_peer(name);
    for (int attempt = 0; attempt < 1000; ++attempt) {
      if (request_join(viewer, {.ticket = ticket}) == JoinResult::Admitted) return viewer;
    }
    ADD_FAILURE() << name << " does not admit " << ticket;
    return viewer;
  }

  void drop_messages(const std::set<MessageType>& types, double probability = 1) {
    network.should_drop = [=, this](const NodeRecord&, const NodeRecord&, ByteSpan message) {
      return types.contains(get_message_type(message)) && random.draw_uniform(0, 1) < probability;
    };
  }

  Random random{1};
  RunId run_count = 0;
  TaskGroup tasks;
};

TEST_F(RelayLogTest, ARelayWithAnOldDiskSendsARevokedTicketNoFrame) {
  start_nodes(1);
  const std::string ticket = issue_ticket();
  std::set<std::string> ids = {ticket};
  while (ids.size() < 20'000) ids.insert(std::string(31, 'x') + std::to_string(ids.size()));
  revoke_tickets({"encoder"}, ids);
  drop_messages({MessageType::LogPage});
  start_with_empty_list("relay-0");
  TestViewer& viewer = join_starting_relay("relay-0", ticket);
  TestViewer& bystander = add_viewer("relay-0");
  network.run_for(1s);
  drop_messages({MessageType::LogRequest, MessageType::LogPage, MessageType::LogStatus}, 0.1);
  network.run_for(4s);
  EXPECT_TRUE(viewer.frames.empty());
  EXPECT_EQ(viewer.denial_cause, JoinResult::TicketRevoked);
  EXPECT_TRUE(is_playing(bystander));
}

TEST_F(RelayLogTest, RelaysThatStartTogetherDoNotTrustEachOthersOldLists) {
  start_nodes(4);
  std::set<std::string> tickets;
  while (tickets.size() < relays.size()) tickets.insert(issue_ticket());
  revoke_tickets({"encoder"}, tickets);
  // Only one relay reaches the encoder, and the others' pages arrive later than its own.
  const NodeName root_name = get_ranked_name(Role::Relay, 0);
  std::set<Role> delayed_roles = {Role::Encoder, Role::Relay};
  network.should_drop = [&](const NodeRecord& source, const NodeRecord& destination,
                            ByteSpan message) {
    return (source.role == Role::Encoder && destination.name != root_name) ||
           (get_message_type(message) == MessageType::LogPage &&
            delayed_roles.contains(source.role));
  };
  const auto relay_records = std::span(membership.nodes).subspan(1);
  for (const NodeRecord& node : relay_records) start_with_empty_list(node.name);
  for (auto ticket = tickets.begin(); const NodeRecord& node : relay_records)
    join_starting_relay(node.name, *ticket++);
  for (const Role role : {Role::Encoder, Role::Relay}) {
    network.run_for(2s);
    delayed_roles.erase(role);
  }
  network.run_for(2s);
  for (const auto& viewer : viewers) {
    EXPECT_TRUE(viewer->frames.empty());
    EXPECT_EQ(viewer->denial_cause, JoinResult::TicketRevoked);
  }
  for (const NodeRecord& node : relay_records) EXPECT_TRUE(is_playing(add_viewer(node.name)));
  drop_messages({});
}

TEST_F(RelayLogTest, ARunningRelayFollowsItsPublishersList) {
  start_nodes(1);
  const std::string ticket = issue_ticket();
  TestViewer& viewer = join_viewer("relay-0", {.ticket = ticket});
  ASSERT_TRUE(is_playing(viewer));
  revoke_tickets({"encoder"}, {ticket});
  network.run_for(1100ms);
  EXPECT_EQ(viewer.denial_cause, JoinResult::TicketRevoked);
}

TEST_F(RelayLogTest, ATransferEndsAlthoughTheListKeepsChanging) {
  start_nodes(1);
  const std::string ticket = issue_ticket();
  TestViewer& viewer = join_viewer("relay-0", {.ticket = ticket});
  std::set<std::string> ids = {ticket};
  while (ids.size() < 1000) ids.insert(std::string(60, 'x') + std::to_string(ids.size()));
  int page_count = 0;
  network.should_drop = [&](const NodeRecord&, const NodeRecord&, ByteSpan message) {
    return get_message_type(message) == MessageType::LogPage && ++page_count > 16;
  };
  revoke_tickets({"encoder"}, ids);
  for (int index = 0; index < 10; ++index, page_count = 0) {
    revoke_tickets({"encoder"}, {std::to_string(index)});
    network.run_for(300ms);
  }
  drop_messages({});
  EXPECT_EQ(viewer.denial_cause, JoinResult::TicketRevoked);
}

TEST_F(RelayLogTest, OneMissedRevocationOfALongListTakesOnePage) {
  start_nodes(1);
  std::set<std::string> ids;
  while (ids.size() < 8000) ids.insert(std::string(60, 'x') + std::to_string(ids.size()));
  revoke_tickets({"encoder", "relay-0"}, ids);
  network.run_for(1s);
  std::size_t page_count = 0;
  network.should_drop = [&](const NodeRecord&, const NodeRecord&, ByteSpan message) {
    page_count += get_message_type(message) == MessageType::LogPage;
    return false;
  };
  revoke_tickets({"encoder"}, {"missed"});
  network.run_for(3s);
  drop_messages({});
  ASSERT_EQ(count_revocations("relay-0"), ids.size() + 1);
  EXPECT_EQ(page_count, 1U);
}

TEST_F(RelayLogTest, ReadsOnlyTheMissedCommandsDespiteLoss) {
  start_nodes(1);
  std::set<std::string> ids;
  while (ids.size() < 8000) ids.insert(std::to_string(ids.size()) + std::string(60, 'x'));
  revoke_tickets({"encoder", "relay-0"}, ids);
  network.run_for(1s);
  std::size_t page_count = 0;
  network.should_drop = [&](const NodeRecord&, const NodeRecord&, ByteSpan message) {
    return get_message_type(message) == MessageType::LogPage && ++page_count % 7 == 0;
  };
  for (int index = 0; index < 10; ++index)
    revoke_tickets({"encoder"}, {std::to_string(index) + "5-missed"});
  network.run_for(2s);
  drop_messages({});
  EXPECT_EQ(count_revocations("relay-0"), ids.size() + 10);
  EXPECT_LE(page_count, 12U);
}

TEST_F(RelayLogTest, ARelayAndItsPublisherReadEachOthersCommandsOnce) {
  start_nodes(1);
  revoke_tickets({"relay-0"}, {"a", "b"});
  revoke_tickets({"encoder"}, {"a"});
  std::size_t page_count = 0;
  network.should_drop = [&](const NodeRecord&, const NodeRecord&, ByteSpan message) {
    page_count += get_message_type(message) == MessageType::LogPage;
    return false;
  };
  TestViewer& viewer = add_viewer("relay-0");
  network.run_for(5s);
  EXPECT_TRUE(is_playing(viewer));
  EXPECT_EQ(page_count, 2U);
  drop_messages({});
}

TEST_F(RelayLogTest, ARelayThatCannotFetchTheRevocationsSendsARevokedTicketNoFrame) {
  drop_messages({MessageType::LogRequest, MessageType::LogStatus});
  start_nodes(1);
  const std::string ticket = issue_ticket();
  revoke_tickets({"encoder"}, {ticket});
  start_with_empty_list("relay-0");
  TestViewer& viewer = join_starting_relay("relay-0", ticket);
  TestViewer& bystander = add_viewer("relay-0");
  network.run_for(4s);
  EXPECT_TRUE(viewer.frames.empty());
  drop_messages({});
  network.run_for(2s);
  EXPECT_TRUE(is_playing(bystander));
  EXPECT_TRUE(viewer.frames.empty());
}

TEST_F(RelayLogTest, ARelaysKeyCannotRevokeATicketOnAnotherRelay) {
  start_nodes(2);
  const std::string ticket = issue_ticket();
  TestViewer& viewer = join_viewer("relay-0", {.ticket = ticket});
  revoke_tickets({"relay-1"}, {ticket}, Role::Relay);
  network.run_for(5s);
  ASSERT_EQ(request_join(connect_peer("relay-1"), {.ticket = ticket}), JoinResult::TicketRevoked);
  EXPECT_TRUE(is_playing(viewer));
}

TEST_F(RelayLogTest, AViewerCannotReadTheList) {
  start_nodes(1);
  std::set<Role> answered_roles;
  network.should_drop = [&](const NodeRecord&, const NodeRecord& destination, ByteSpan message) {
    if (destination.name.starts_with("peer") && get_message_type(message) == MessageType::LogPage)
      answered_roles.insert(destination.role);
    return false;
  };
  for (const char* name : {"encoder", "relay-0"}) {
    for (const Role role : {Role::Viewer, Role::Relay})
      connect_peer(name, role).send_message(LogRequest{1, {}, {0, UINT16_MAX}});
  }
  network.run_for(100ms);
  EXPECT_EQ(answered_roles, std::set{Role::Relay});
  drop_messages({});
}

TEST_F(RelayLogTest, RevocationEndsSessionsAndTokensEvenOnARelayWithAStaleMembership) {
  start_nodes(2);
  const std::string ticket = issue_ticket();
  TestViewer& viewer = join_viewer("relay-0", {.ticket = ticket});
  const JoinRequest standby_request{.is_standby = true,
                                    .resume_token = viewer.response->resume_token};
  TestViewer& standby = join_viewer("relay-1", standby_request);
  TestViewer& bystander = add_viewer("relay-0");
  revoke_tickets({"relay-1"}, {ticket});
  network.run_for(3s);
  EXPECT_EQ(viewer.denial_cause, JoinResult::TicketRevoked);
  EXPECT_EQ(standby.denial_cause, JoinResult::TicketRevoked);
  EXPECT_FALSE(is_playing(viewer));
  EXPECT_TRUE(is_playing(bystander));
  for (const auto& [name, relay] : relays) {
    EXPECT_EQ(request_join(connect_peer(name), standby_request), JoinResult::TicketRevoked);
    EXPECT_EQ(request_join(connect_peer(name), {.ticket = ticket}), JoinResult::TicketRevoked);
  }
}

}  // namespace
}  // namespace voxcast
