#pragma once

#include "control/store_migration.h"

namespace voxcast {

// Adds a checksum to each value that it writes to one etcd member, and verifies each one that it
// reads. A transaction that reads a value without a valid checksum fails with Unavailable, so its
// caller turns to another member. Unless a StoreMigration then corrects that value, the member's
// database is damaged.
class ChecksummedStore : public KeyValueStore {
 public:
  ChecksummedStore(KeyValueStore& store, NodeName node_name, std::size_t member_count,
                   std::function<void(const Error&)> handle_damage);

  void execute_transaction(Transaction transaction, Callback callback) override;

 private:
  void start_verification(std::vector<KeyRange> reads);
  Task<Status> migrate_and_verify(std::vector<KeyRange> reads);

  KeyValueStore& store_;
  StoreMigration migration_;
  std::function<void(const Error&)> handle_damage_;
  bool is_verifying_ = false;
  TaskGroup tasks_;
};

}  // namespace voxcast
