#include <gmock/gmock.h>

#include "harness/simulator/storage/etcd_model.h"
#include "harness/simulator/storage/simulated_disk.h"
#include "harness/simulator/test_site.h"

namespace voxcast::simulation {
namespace {

struct DiskModel : testing::Test, TestSite {
  void write_file(const std::string& path) {
    disk.write_file(
        path, std::make_shared<std::string>(path),
        [this](TimePoint, const Status& status) { success_count += static_cast<bool>(status); });
    kernel.run_until(kernel.get_time() + 1s);
  }

  SimulatedDisk disk{add_process("archive-1").endpoint, Random(1)};
  int success_count = 0;
};

TEST_F(DiskModel, ListsFilesAndSubdirectoriesOnce) {
  for (const char* path : {"a/b/1", "a/b/2", "a/b.c", "ab"}) write_file(path);
  std::vector<std::string> names;
  disk.list_directory("a", [&](TimePoint, auto result) { names = *result; });
  kernel.run_until(9s);
  EXPECT_THAT(names, testing::ElementsAre("b", "b.c"));
}

TEST_F(DiskModel, StallDelaysWritesAndPowerLossDiscardsThem) {
  disk.set_conditions(true, false);
  write_file("discarded");
  disk.interrupt_changes();
  write_file("delayed");
  EXPECT_EQ(success_count, 0);
  disk.set_conditions(false, false);
  kernel.run_until(5s);
  disk.set_conditions(false, true);
  write_file("refused");
  EXPECT_EQ(success_count, 1);
  EXPECT_EQ(*disk.load_file("delayed"), "delayed");
  EXPECT_FALSE(disk.load_file("discarded") || disk.load_file("refused"));
}

struct EtcdModelTest : testing::Test, TestSite {
  EtcdModelTest() {
    for (const int node_index : plan.get_node_indices(Role::Control)) {
      etcd.set_member_running(node_index, true);
    }
    kernel.run_until(2s);
  }

  Result<TransactionResult> execute_transaction(const Transaction& transaction) {
    std::optional<Result<TransactionResult>> outcome;
    store.execute_transaction(transaction, [&](TimePoint, auto result) { outcome = result; });
    kernel.run_until(kernel.get_time() + 2s);
    return outcome.value();
  }

  EtcdModel etcd{kernel, fabric};
  SimulatedStore store{etcd, add_process("control-1").endpoint};
};

TEST_F(EtcdModelTest, AppliesTransactionOnlyIfConditionsHold) {
  EXPECT_TRUE(
      execute_transaction({.conditions = {{"a"}}, .puts = {{"a", "1"}, {"b", "2"}, {"c", "3"}}})
          ->has_succeeded);
  const TransactionResult result = *execute_transaction(
      {.conditions = {{"a"}}, .deletes = {{"b"}}, .reads = {{"a", "c", 1, true}}});
  EXPECT_FALSE(result.has_succeeded);
  ASSERT_EQ(result.reads[0].size(), 1);
  EXPECT_EQ(result.reads[0][0].value, "2");
}

TEST_F(EtcdModelTest, IsolatedMemberDoesNotAnswer) {
  isolate_node("control-1");
  etcd.update_leader();
  kernel.run_until(5s);
  EXPECT_FALSE(execute_transaction({}));
}

TEST_F(EtcdModelTest, MemberWithEmptyDiskDoesNotVote) {
  etcd.set_member_running(1, false);
  etcd.erase_member_disk(2);
  etcd.update_leader();
  kernel.run_until(5s);
  EXPECT_FALSE(execute_transaction({}));
  etcd.set_member_running(1, true);
  kernel.run_until(10s);
  EXPECT_TRUE(execute_transaction({}));
}

TEST_F(EtcdModelTest, RestartedMemberWaitsForBothOthers) {
  etcd.set_member_running(1, false);
  etcd.stop_member(2);
  etcd.update_leader();
  kernel.run_until(5s);
  EXPECT_FALSE(execute_transaction({}));
  etcd.stop_member(1);
  etcd.set_member_running(1, true);
  kernel.run_until(10s);
  EXPECT_TRUE(execute_transaction({}));
}

}  // namespace
}  // namespace voxcast::simulation
