#pragma once

#include "cluster/key_value_store.h"
#include "core/identity.h"

namespace voxcast {

// Adds checksums to a store of release 0.1. Any member's copy of it may be damaged, so the control
// nodes first compare their stages and deleted shows. The manifest's entries are dropped instead:
// the archive nodes restore them from their commit records, which have checksums.
class StoreMigration {
 public:
  // store is one member, without a ChecksummedStore in front of it.
  StoreMigration(KeyValueStore& store, NodeName node_name, std::size_t member_count);

  // Succeeds once the store is migrated or empty. Fails with Corrupt if this member's copy is
  // damaged; after any other failure, call it again.
  Task<Status> migrate_store();

 private:
  Task<Status> compare_with_other_members(std::string digest, Transaction::Condition is_unmigrated);

  KeyValueStore& store_;
  NodeName node_name_;
  std::size_t member_count_;
  int comparison_count_ = 0;
};

}  // namespace voxcast
