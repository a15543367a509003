#pragma once

#include "cluster/key_value_store.h"
#include "control/membership_json.h"

namespace voxcast {

// The membership in etcd: one key for each node and stage. A node stays listed until an operator
// removes it, so that a dead rig can be reported by name and a restart does not reshape the tree.
class MembershipStore {
 public:
  // A store without a membership is filled with initial_snapshot, whose store_id must be random.
  // get_wall_time, which is optional, orders the changes of one node's record across stores.
  MembershipStore(KeyValueStore& store, MembershipSnapshot initial_snapshot,
                  std::function<Duration()> get_wall_time = {});

  // Returns nullopt if the snapshot's version is still known_version.
  Task<Result<std::optional<MembershipSnapshot>>> read_snapshot(std::string known_version);
  Task<Status> put_node(NodeRecord node);
  // Leaves a tombstone, so that neither a configuration file nor an old copy restores the node.
  Task<Status> remove_node(NodeName name);
  // Leaves none, since the names of expired relays are unbounded, and a restored one expires again.
  Task<Status> remove_expired_node(const NodeName& name);
  // Adds a tombstone for each configured node that stored lacks, as after a removal by 0.1.0. Any
  // registration supersedes it.
  Task<Status> record_missing_nodes(const MembershipSnapshot& stored);
  // Takes the result of find_lost_records().
  Task<Status> restore_records(MembershipSnapshot lost);
  // Fails with Conflict if the stage exists, unless stage.state_change_time exceeds the stored one.
  // With expected_change_time, the stored time must equal it, and the stage keeps its settings.
  // command_time dates the settings and the show boundary if the change time is an earlier bound.
  Task<Status> put_stage(StageRecord stage, std::optional<ClusterTime> expected_change_time,
                         ClusterTime command_time = {});
  // Changes neither the state nor its time.
  Task<Status> put_stage_settings(StageRecord stage);
  // Merges stage into the stored record or tombstone.
  Task<Status> restore_stage(StageRecord stage);
  // Sets state_change_time to zero if the stored record equals stage.
  Task<Status> reset_change_time(StageRecord stage);
  // See limit_extrapolated_end().
  Task<Status> limit_show_end(StageName name, ClusterTime max_time);
  // Leaves a tombstone, so that a node that missed the removal cannot restore the stage.
  Task<Status> remove_stage(StageName name);
  // Takes the result of parse_ticket_ids().
  Task<Status> revoke_tickets(std::vector<std::string> ids);
  // See control_routes::finish_restore.
  Task<Status> finish_restore(NodeName name, std::string store_id);
  Task<Result<bool>> has_finished_restore(NodeName name);

 private:
  struct StoredStage {
    StageRecord record;
    std::int64_t revision = 0;
  };

  // Writes node, or else a tombstone. Does nothing if restored_version is not later than the stored
  // one.
  Task<Status> write_node(NodeName name, std::optional<NodeRecord> node,
                          std::optional<std::int64_t> restored_version);
  Task<Status> restore_revocations(std::vector<std::string> ids);
  Task<Result<StoredStage>> read_stage(StageName name);
  Task<Status> swap_stage(std::int64_t expected_revision, StageRecord stage);
  Task<Status> fill_empty_store();
  Task<Status> apply_change(Transaction change);
  Duration read_wall_time() const { return get_wall_time_ ? get_wall_time_() : Duration(); }

  KeyValueStore& store_;
  MembershipSnapshot initial_snapshot_;
  std::function<Duration()> get_wall_time_;
};

}  // namespace voxcast
