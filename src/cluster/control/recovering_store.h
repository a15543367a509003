#pragma once

#include "cluster/key_value_store.h"

namespace voxcast {

// A store that may have been rebuilt from one member's data, and so may lack the latest commits.
// Before it answers anything, it deletes the archive nodes' markers, which makes them restore the
// manifest from their disks.
class RecoveringStore : public KeyValueStore {
 public:
  explicit RecoveringStore(KeyValueStore& store) : store_(store) {}

  void start_recovery() { is_recovering_ = true; }
  void execute_transaction(Transaction transaction, Callback callback) override;

 private:
  KeyValueStore& store_;
  bool is_recovering_ = false;
};

}  // namespace voxcast
