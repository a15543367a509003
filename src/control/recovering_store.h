#pragma once

#include "cluster/key_value_store.h"

namespace voxcast {

// A store that may have been rebuilt from one member's data, and so may lack the latest commits.
// Before it answers anything, it deletes the archive nodes' markers, which makes them restore the
// manifest from their disks. It also changes the store id, so that no node discards its cache.
class RecoveringStore : public KeyValueStore {
 public:
  explicit RecoveringStore(KeyValueStore& store) : store_(store) {}

  // new_store_id must be random.
  void start_recovery(std::string new_store_id) { new_store_id_ = std::move(new_store_id); }
  void execute_transaction(Transaction transaction, Callback callback) override;

 private:
  KeyValueStore& store_;
  std::string new_store_id_;  // Empty unless a recovery is pending.
};

}  // namespace voxcast
