#pragma once

#include <map>

#include "cluster/membership.h"

// Membership as it is stored in etcd, sent to nodes and cached on their disks.
namespace voxcast {

struct MembershipSnapshot {
  std::string store_id;  // Random for each etcd cluster; revisions of two stores do not compare.
  std::int64_t revision = 0;
  Membership membership;
  // Increases with each registration and removal of a node; a configured node has no entry. An
  // entry without a NodeRecord is a tombstone.
  std::map<NodeName, std::int64_t> node_versions;
  // Only in a node's cache: the last signed snapshot, preceded by those that etcd may lack.
  std::vector<std::string> signed_copies;
  // Only in an encoder's cache: the signed snapshots with its stage records that etcd lacks.
  std::vector<std::string> stage_copies;
  // Only in a node's cache: off-air states from peers that are later than those of membership. Each
  // record has only a name and the fields of a StageStateVersion.
  std::vector<StageRecord> peer_states;
  bool operator==(const MembershipSnapshot&) const = default;

  std::string get_version() const { return store_id + "/" + std::to_string(revision); }
  // Moves the tombstones of stages to removed_stages.
  Membership get_current_membership() const;
};

// The body of control_routes::put_stage.
struct StageStateRequest {
  StageRecord stage;
  // The state_change_time that the author read.
  std::optional<ClusterTime> expected_change_time;
};

// Quotes and escapes any bytes. fmt 9's own {:?} aborts on some invalid UTF-8.
std::string quote_text(std::string_view text);

// A node name is also a file name and a certificate's common name.
Status validate_node_name(std::string_view name);
Status validate_stage_name(std::string_view name);

// Record is NodeRecord, StageRecord, StageStateRequest or MembershipSnapshot.
template <typename Record>
std::string format_membership_json(const Record& record);
template <typename Record>
Result<Record> parse_membership_json(std::string_view text);

}  // namespace voxcast
