#include "control/log/log_peers.h"

#include <deque>
#include <list>

#include "cluster/virtual_network.h"
#include "control/log/logged_handler.h"
#include "core/random.h"

namespace voxcast {
namespace {

// Relay N is connected to two relays of a lower order. Only the first two poll a control node.
class LogPeersTest : public testing::Test {
 protected:
  void start_relays(std::uint32_t count, std::uint32_t child_count = 4) {
    for (std::uint32_t index = 0; index < count; ++index) {
      VirtualNetwork::Host& host = network.add_host({std::to_string(index), Role::Relay});
      LogReplica& replica = replicas.emplace_back(make_test_log());
      const auto update_position = [&replica, index](const std::set<CommandKey>&) {
        replica.set_position({index, index, replica.get_log().get_digest()});
      };
      update_position({});
      replica.add_listener(update_position);
      replica.set_links({.has_store_connection = index < 2});
      host.set_handler(&handlers.emplace_back(host, role, replica, Role::Relay));
      if (index < 2) continue;
      for (const std::uint32_t offset : {0, 1}) {
        const std::uint32_t parent = (index - 2) / (2 * child_count) * 2 + (index + offset) % 2;
        host.open_connection({}, {std::to_string(parent), 1}, TransportKind::Datagram, Role::Relay);
      }
    }
    network.run_for(5s);
  }

  void add_batches(std::size_t index, const std::vector<CommandBatch>& batches) {
    network.post_action(network.get_host(std::to_string(index)), 0us, [=, this] {
      for (const CommandBatch& batch : batches) EXPECT_TRUE(replicas[index].merge_batch(batch));
    });
  }

  std::size_t count_replicas_with(CommandId id) const {
    return std::ranges::count_if(replicas, [&](const LogReplica& replica) {
      return replica.get_log().contains_command(id);
    });
  }

  std::size_t sum_sent_size() {
    std::size_t size = 0;
    for (std::size_t index = 0; index < replicas.size(); ++index)
      size += network.get_host(std::to_string(index)).sent_size;
    return size;
  }

  void drop_messages(double probability) {
    network.should_drop = [=, this](const NodeRecord&, const NodeRecord&, ByteSpan) {
      return random.draw_bernoulli(probability);
    };
  }

  VirtualNetwork network;
  Random random{1};
  MessageHandler role{[](ConnectionId, ByteSpan) {}};
  std::deque<LogReplica> replicas;
  std::list<LoggedHandler> handlers;
};

TEST_F(LogPeersTest, EachRelayDownloadsACommandOnceAndTheRootsConfirmIt) {
  start_relays(200);
  for (std::size_t index = 2; index < replicas.size(); ++index)
    ASSERT_TRUE(replicas[index].get_links().has_source) << index;
  const std::size_t start_size = sum_sent_size();
  const std::vector<CommandBatch> batches = sign_run(1, {make_revocation("a")});
  for (const std::size_t index : {0, 1}) add_batches(index, batches);
  network.run_for(30ms);
  EXPECT_EQ(count_replicas_with({1, 1}), replicas.size());
  std::set<std::uint32_t> indices;
  for (const std::size_t index : {0, 1})
    indices.merge(replicas[index].get_links().subtree.get_indices());
  EXPECT_EQ(indices.size(), replicas.size());
  EXPECT_EQ(replicas[0].get_links().subtree.digest, replicas[0].get_log().get_digest());
  EXPECT_LT(sum_sent_size() - start_size, replicas.size() * (estimate_size(batches[0]) + 400));
}

TEST_F(LogPeersTest, ADeadRelayIsNotConfirmedAndDelaysNoOther) {
  start_relays(50);
  network.get_host("2").set_handler(nullptr);
  for (const std::size_t index : {0, 1}) add_batches(index, sign_run(1, {make_revocation("a")}));
  network.run_for(30ms);
  EXPECT_EQ(count_replicas_with({1, 1}), 49U);
  network.run_for(3s);
  std::set<std::uint32_t> indices;
  for (const std::size_t index : {0, 1})
    indices.merge(replicas[index].get_links().subtree.get_indices());
  EXPECT_EQ(indices.size(), 49U);
  EXPECT_FALSE(indices.contains(2));
}

TEST_F(LogPeersTest, ALeafsCommandsReachTheRootsDespiteLoss) {
  start_relays(50);
  drop_messages(0.2);
  const auto revocations = sign_run(1, make_revocation_commands(make_revocations(3000)));
  add_batches(49, revocations);
  for (RunId run = 2; run < 100; ++run) add_batches(48, sign_run(run, {{.key = test_stage_key}}));
  network.run_for(15s);
  EXPECT_EQ(count_replicas_with(revocations.back().first_id), replicas.size());
  for (const LogReplica& replica : replicas) {
    EXPECT_EQ(replica.get_log().list_stage_batches("main").size(), 98U);
    EXPECT_FALSE(replica.is_catching_up());
  }
}

TEST_F(LogPeersTest, ARelayThatMissedACheckpointCatchesUp) {
  start_relays(3);
  drop_messages(1);
  CommandAuthor author = make_test_author(1);
  CommandLog log = make_test_log();
  append_command(author, log, make_revocation("a"));
  append_checkpoints(log, 2, 0s);
  append_command(author, log, make_revocation("b"));
  add_batches(0, log.list_missing_batches({}));
  network.run_for(5s);
  drop_messages(0);
  network.run_for(3s);
  for (const LogReplica& replica : replicas)
    EXPECT_EQ(replica.get_log().get_digest(), log.get_digest());
}

TEST_F(LogPeersTest, NoRelayKeepsASourceAfterTheRootsHaveLostTheStore) {
  start_relays(50);
  for (const std::size_t index : {0, 1}) {
    network.post_action(network.get_host(std::to_string(index)), 0us, [=, this] {
      LogReplica::Links links = replicas[index].get_links();
      links.has_store_connection = false;
      replicas[index].set_links(links);
    });
  }
  network.run_for(50ms);
  for (const LogReplica& replica : replicas) EXPECT_FALSE(replica.has_store_path());
}

TEST_F(LogPeersTest, ARelayWithManyConnectionsIsTheSourceOfFew) {
  start_relays(202, 100);
  const auto follower_count = std::ranges::count_if(
      replicas, [](const LogReplica& replica) { return replica.get_links().has_source; });
  EXPECT_GE(follower_count, 32);
  EXPECT_LE(follower_count, 64);
}

}  // namespace
}  // namespace voxcast
