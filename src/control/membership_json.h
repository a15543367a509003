#pragma once

#include <map>

#include "cluster/membership.h"

// Membership as operators read it, and as earlier releases stored it.
namespace voxcast {

struct MembershipSnapshot {
  std::string store_id;       // Random for each etcd cluster. Empty in a node's own snapshot.
  std::int64_t revision = 0;  // Increases with each change in one process.
  Membership membership;
  // The wall time in microseconds of each registration and removal of a node; a configured node has
  // no entry. An entry without a NodeRecord is a tombstone.
  std::map<NodeName, std::int64_t> node_versions;
  bool operator==(const MembershipSnapshot&) const = default;

  // Moves the tombstones of stages to removed_stages.
  Membership get_current_membership() const;
};

// Quotes and escapes any bytes. fmt 9's own {:?} aborts on some invalid UTF-8.
std::string quote_text(std::string_view text);

// A node name is also a file name and a certificate's common name.
Status validate_node_name(std::string_view name);
Status validate_stage_name(std::string_view name);

// Record is NodeRecord, StageRecord or MembershipSnapshot.
template <typename Record>
std::string format_membership_json(const Record& record);
template <typename Record>
Result<Record> parse_membership_json(std::string_view text);

}  // namespace voxcast
