#pragma once

#include "cluster/key_value_store.h"

namespace voxcast {

// A store that may have been rebuilt from one member's data, and so may lack the latest commits.
// Before it answers anything, it deletes the archive nodes' markers, which makes them restore the
// manifest from their disks.
class RecoveringStore : public KeyValueStore {
 public:
  RecoveringStore(KeyValueStore& store, bool is_recovering)
      : store_(store), is_recovering_(is_recovering) {}

  void execute_transaction(Transaction transaction, Callback callback) override;

 private:
  KeyValueStore& store_;
  bool is_recovering_;
};

}  // namespace voxcast
