#pragma once

#include "cluster/control/membership_json.h"

namespace voxcast {

// The signed snapshots that one node holds: the last one, and each earlier one until etcd has all
// of its records again.
class SnapshotCopies {
 public:
  // texts is the result of list_copies().
  SnapshotCopies(std::vector<std::string> texts, NodeName own_name);

  // stored is the parsed text of a control node's answer. Returns true on a change.
  bool handle_snapshot(const std::string& text, const MembershipSnapshot& stored);
  // For a copy whose signature the control nodes reject.
  void discard_copy(const std::string& text, const MembershipSnapshot& stored);

  std::vector<std::string> list_copies() const;
  std::vector<std::string> list_unrestored_copies() const;
  // Applies the registrations and removals that etcd lacks. nodes is sorted by name.
  void apply_lost_nodes(std::vector<NodeRecord>& nodes) const;

 private:
  struct Copy {
    std::string text;
    MembershipSnapshot snapshot;
  };

  void compare_copies(const MembershipSnapshot& stored);

  NodeName own_name_;
  std::vector<Copy> unrestored_copies_;                       // Oldest first.
  Copy last_copy_;                                            // Its text is empty if there is none.
  std::map<NodeName, std::optional<NodeRecord>> lost_nodes_;  // nullopt: a removal.
};

}  // namespace voxcast
