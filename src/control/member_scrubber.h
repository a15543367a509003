#pragma once

#include "cluster/key_value_store.h"

namespace voxcast {

// Finds damage in a running etcd member before a joining member copies it.
class MemberScrubber {
 public:
  // Returns the store's revision in a new linearizable read of each other member that answers.
  using RevisionFetcher = std::function<Task<std::vector<std::int64_t>>()>;

  // store must verify what it reads: see ChecksummedStore.
  MemberScrubber(KeyValueStore& store, std::size_t member_count,
                 RevisionFetcher fetch_peer_revisions);

  // Reads the next keys, and starts again after the last. Fails with Corrupt if the member's
  // revision differs from that of a majority: it has then applied the Raft log differently.
  Task<Status> scrub_next_page();

 private:
  KeyValueStore& store_;
  std::size_t member_count_;
  RevisionFetcher fetch_peer_revisions_;
  std::string last_key_;
};

}  // namespace voxcast
