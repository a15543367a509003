#include "control/checksummed_store.h"

#include <gtest/gtest.h>

#include "cluster/virtual_services.h"
#include "control/member_scrubber.h"
#include "control/recovering_store.h"
#include "control/store_keys.h"

namespace voxcast::testing_services {
namespace {

using namespace store_keys;
using Values = std::map<std::string, std::string>;

const std::string stage_key = stage_prefix + "main";
const Transaction read_all = {.reads = {make_prefix_range("/")}};

// One member's copy of a store, in which the values that contain original contain replacement.
struct Member : KeyValueStore {
  Member(KeyValueStore& shared_store, const NodeName& name)
      : store(shared_store),
        checksummed(*this, name, 3, [this](const Error&) { is_damaged = true; }) {}

  void execute_transaction(Transaction transaction, Callback callback) override {
    store.execute_transaction(std::move(transaction),
                              [=, this](TimePoint now, Result<TransactionResult> result) {
                                for (auto& entries : result->reads) {
                                  for (KeyValue& entry : entries) {
                                    const std::size_t index = entry.value.find(original);
                                    if (index != std::string::npos)
                                      entry.value.replace(index, original.size(), replacement);
                                  }
                                }
                                callback(now, std::move(result));
                              });
  }

  KeyValueStore& store;
  ChecksummedStore checksummed;
  std::string original;
  std::string replacement;
  bool is_damaged = false;
};

class ChecksummedStoreTest : public testing::Test {
 protected:
  Result<TransactionResult> execute_transaction(KeyValueStore& target,
                                                const Transaction& transaction) {
    auto result = clock.wait_for_callback<Result<TransactionResult>>(
        [&](auto callback) { target.execute_transaction(transaction, callback); });
    clock.advance_by(200ms);
    return result;
  }

  Values read_values(KeyValueStore& target) {
    Values values;
    if (const auto result = execute_transaction(target, read_all)) {
      for (const KeyValue& entry : result->reads[0]) values[entry.key] = entry.value;
    }
    return values;
  }

  // Returns the values that a migration keeps.
  Values write_legacy_values() {
    Values values = {{store_id_key, "1234567890123456789"},
                     {version_key, ""},
                     {stage_key, R"({"name":"main","state":"hold","state_change_time":17994})"}};
    for (int index = 0; index < 250; ++index)
      values["/voxcast/archive/deleted/" + std::to_string(index)] = "show";
    Transaction transaction{.puts = {{"/voxcast/archive/segments/6d/1", "1hash"},
                                     {"/voxcast/archive/synchronized/archive-1", "1"}}};
    for (const auto& [key, value] : values) transaction.puts.push_back({key, value});
    EXPECT_TRUE(execute_transaction(store, transaction));
    return values;
  }

  Status scrub_next_page(MemberScrubber& scrubber) {
    TaskGroup tasks;
    Status status = clock.wait_for_callback<Status>([&](auto callback) {
      tasks.start_task(scrubber.scrub_next_page(), std::bind_front(callback, clock.now));
    });
    clock.advance_by(200ms);
    return status;
  }

  VirtualClock clock;
  MemoryStore store{clock};
  Member first{store, "first"};
  Member second{store, "second"};
  Member third{store, "third"};
};

TEST_F(ChecksummedStoreTest, NoBitFlipOfAKeyOrValueReachesAReader) {
  ASSERT_TRUE(execute_transaction(first.checksummed, {.puts = {{"/key", "value"}}}));
  KeyValue& entry = store.entries.at("/key");
  for (std::string* text : {&entry.key, &entry.value}) {
    for (std::size_t bit_index = 0; bit_index < 8 * text->size(); ++bit_index) {
      const char original = (*text)[bit_index / 8];
      (*text)[bit_index / 8] = static_cast<char>(original ^ (1 << bit_index % 8));
      const Values values = read_values(first.checksummed);
      EXPECT_EQ(values, (first.is_damaged ? Values() : Values{{"/key", "value"}})) << bit_index;
      (*text)[bit_index / 8] = original;
      first.is_damaged = false;
    }
  }
}

TEST_F(ChecksummedStoreTest, MigratesOnlyTheValuesOfAMajority) {
  const Values expected = write_legacy_values();
  first.original = "17994";
  first.replacement = "17995";
  for (Member* member : {&first, &second, &first, &third})
    EXPECT_EQ(read_values(member->checksummed), Values());
  EXPECT_EQ(read_values(second.checksummed), expected);
  EXPECT_EQ(read_values(first.checksummed), Values());
  EXPECT_TRUE(first.is_damaged);
  EXPECT_FALSE(second.is_damaged || third.is_damaged);
}

TEST_F(ChecksummedStoreTest, ConcurrentMigrationsAgree) {
  const Values expected = write_legacy_values();
  for (int count = 0; count < 100; ++count) {
    for (Member* member : {&first, &second, &third})
      member->checksummed.execute_transaction(read_all, [](TimePoint, const auto&) {});
    clock.advance_by(10ms);
  }
  EXPECT_EQ(read_values(first.checksummed), expected);
  EXPECT_FALSE(first.is_damaged || second.is_damaged || third.is_damaged);
}

TEST_F(ChecksummedStoreTest, TheLastMemberMigratesAloneUnlessARecordIsInvalid) {
  const Values expected = write_legacy_values();
  first.original = "hold";
  first.replacement = "hole";
  for (int count = 0; count < 100; ++count) EXPECT_EQ(read_values(first.checksummed), Values());
  EXPECT_TRUE(first.is_damaged);
  for (int count = 0; count < 100; ++count) EXPECT_EQ(read_values(second.checksummed), Values());
  EXPECT_EQ(read_values(second.checksummed), expected);
}

TEST_F(ChecksummedStoreTest, AScrubFindsADamagedValueAndADivergentRevision) {
  Transaction transaction;
  for (int index = 100; index < 700; ++index)
    transaction.puts.push_back({"/" + std::to_string(index), "value"});
  ASSERT_TRUE(execute_transaction(first.checksummed, transaction));
  std::vector<std::int64_t> revisions = {store.revision, store.revision + 1};
  MemberScrubber scrubber(first.checksummed, 3, [&] {
    return [](auto values) -> Task<std::vector<std::int64_t>> { co_return values; }(revisions);
  });
  for (int count = 0; count < 3; ++count) EXPECT_TRUE(scrub_next_page(scrubber));
  EXPECT_FALSE(first.is_damaged);

  revisions[0] = revisions[1];
  EXPECT_EQ(scrub_next_page(scrubber).error().code, ErrorCode::Corrupt);
  store.entries.at("/699").value.back() = 'x';
  for (int count = 0; count < 2; ++count) EXPECT_FALSE(scrub_next_page(scrubber));
  EXPECT_TRUE(first.is_damaged);
}

TEST_F(ChecksummedStoreTest, ARecoveryChangesTheStoreIdOfAFilledStoreOnly) {
  RecoveringStore recovering(first.checksummed);
  for (const Values& expected : {Values(), Values{{store_id_key, "new"}}}) {
    recovering.start_recovery("new");
    EXPECT_FALSE(execute_transaction(recovering, read_all));
    EXPECT_EQ(read_values(recovering), expected);
    EXPECT_TRUE(execute_transaction(recovering, {.puts = {{store_id_key, "old"}}}));
  }
}

}  // namespace
}  // namespace voxcast::testing_services
