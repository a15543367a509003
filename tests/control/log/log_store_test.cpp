#include "control/log/log_store.h"

#include <list>

#include "cluster/virtual_services.h"
#include "control/log/record_commands.h"
#include "control/log/test_log.h"

namespace voxcast::testing_services {
namespace {

Task<Result<std::vector<Command>>> list_no_commands(const CommandLog&) {
  co_return std::vector<Command>();
}

struct StoreCluster {
  explicit StoreCluster(std::uint64_t seed) : clock(seed) {}

  LogStore& start_node() {
    LogStore& node = nodes.emplace_back(
        store, LogStoreOptions{.signer = make_test_document_signer(Role::Control, "control"),
                               .seed = clock.random.draw_bits(),
                               .list_initial_commands = list_no_commands});
    clock.machines.push_back(&node);
    return node;
  }

  // Appends a state that supersedes all heads, and a revocation.
  void append_commands(LogStore& node) {
    const std::string ticket_id = std::to_string(++request_count);
    const LogStore::CommandFactory make_commands = [=](const CommandLog& log) {
      Command state{.key = test_stage_key};
      for (const LogEntry& head : log.get_heads(test_stage_key)) state.parents.push_back(head.id);
      return std::vector{state, make_revocation(ticket_id)};
    };
    tasks.start_task(node.append_commands(make_commands), [=, this](const auto& ids) {
      if (ids) confirmed_ids.push_back(ticket_id);
    });
  }

  VirtualClock clock;
  MemoryStore store{clock};
  std::list<LogStore> nodes;
  int request_count = 0;
  std::vector<std::string> confirmed_ids;
  TaskGroup tasks;
};

// Three control nodes append and write checkpoints at once, through outages of the store.
void run_history(std::uint64_t seed, bool rolls_back) {
  SCOPED_TRACE("seed " + std::to_string(seed));
  StoreCluster cluster(seed);
  Random random(seed);
  for (int index = 0; index < 3; ++index) cluster.start_node();
  std::map<std::string, KeyValue> old_entries;
  for (int step = 0; step < 100; ++step) {
    LogStore& node = *std::next(cluster.nodes.begin(), static_cast<long>(random.draw_index(3)));
    if (random.draw_bernoulli(0.6)) cluster.append_commands(node);
    if (random.draw_bernoulli(0.1))
      node.start_checkpoint(plan_revocation_checkpoint(node.get_log(), 0s).commands);
    cluster.store.is_available = random.draw_bernoulli(0.95);
    if (random.draw_bernoulli(0.05)) old_entries = cluster.store.entries;
    if (rolls_back && random.draw_bernoulli(0.03)) cluster.store.entries = old_entries;
    cluster.clock.advance_by(from_milliseconds(random.draw_uniform(0, 40)));
  }
  cluster.store.is_available = true;
  cluster.clock.advance_by(3s);
  const CommandLog& stored = cluster.start_node().get_log();
  cluster.clock.advance_by(1s);

  ASSERT_GT(cluster.confirmed_ids.size(), 10U);
  for (const std::string& id : cluster.confirmed_ids)
    EXPECT_TRUE(stored.get_revocations().contains_ticket(id)) << id;
  for (const LogStore& node : cluster.nodes)
    EXPECT_EQ(node.get_log().get_digest(), stored.get_digest());
  // Every signature is valid, so no two commands have taken one id.
  CommandLog copy = make_test_log();
  copy_missing_commands(stored, copy);
  if (!rolls_back) {
    EXPECT_EQ(stored.get_heads(test_stage_key).size(), 1U);
  }
}

TEST(LogStore, ConcurrentAppendsFormOneChainAndNoConfirmedOneIsLost) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) run_history(seed, false);
}

TEST(LogStore, TheControlNodesRestoreAStoreThatWasRolledBack) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) run_history(seed, true);
}

TEST(LogStore, SimultaneousRegistrationsShareTransactions) {
  StoreCluster cluster(1);
  LogStore& node = cluster.start_node();
  int confirmed_count = 0;
  for (int index = 0; index < 1000; ++index) {
    const LogStore::CommandFactory make_commands = [index](const CommandLog& log) {
      return std::vector{make_node_command(log, {.name = std::to_string(index % 999)}, 1s)};
    };
    cluster.tasks.start_task(node.append_commands(make_commands),
                             [&](const auto& ids) { confirmed_count += ids.has_value(); });
  }
  cluster.clock.advance_by(200ms);
  EXPECT_EQ(confirmed_count, 1000);
  EXPECT_EQ(node.get_log().get_heads({CommandKind::Node, "0"}).size(), 1U);
}

TEST(LogStore, ACommandDoesNotWaitForALongCheckpoint) {
  StoreCluster cluster(1);
  LogStore& node = cluster.start_node();
  cluster.clock.advance_by(1s);
  node.start_checkpoint(make_revocation_commands(make_revocations(50'000, std::string(50, 'x'))));
  cluster.clock.advance_by(10ms);
  cluster.append_commands(node);
  cluster.clock.advance_by(80ms);
  EXPECT_EQ(cluster.confirmed_ids.size(), 1U);
  EXPECT_LT(node.get_log().get_revocations().count_revocations(), 25'000U);
}

}  // namespace
}  // namespace voxcast::testing_services
