#pragma once

#include "control/membership_json.h"
#include "protocol/revocation_messages.h"

namespace voxcast {

struct SignedRevocations {
  RevocationSummary summary;
  std::string text;         // A JSON array of signed snapshots.
  std::string chunk_index;  // Empty if one request can read text.
};

// The signed snapshots that one node holds: the last one, and each other one until etcd has all
// of its records.
class SnapshotCopies {
 public:
  // texts is the result of list_copies().
  SnapshotCopies(std::vector<std::string> texts, NodeName own_name);

  // stored is the parsed text of a control node's answer. Returns true on a change.
  bool handle_snapshot(const std::string& text, const MembershipSnapshot& stored);
  // For a copy whose signature the control nodes reject.
  void discard_copy(const std::string& text, const MembershipSnapshot& stored);
  // Keeps text, from an operator or a peer, for the sake of its sorted revoked_tickets.
  void add_revocation_copy(std::string text, std::vector<std::string> revoked_tickets);

  // Returns the last copy if it has a change of a stage that stored lacks, even one to Live.
  std::optional<std::string> find_copy_with_lost_stage(const MembershipSnapshot& stored) const;
  // Returns the revoked tickets of all copies, sorted.
  std::vector<std::string> list_revoked_tickets() const;
  const SignedRevocations& get_signed_revocations();
  // Returns a recent result of this call that has text_digest, so that a transfer outlasts changes
  // of the list. Otherwise returns the current revocations.
  const SignedRevocations& retain_signed_revocations(std::uint64_t text_digest);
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
  std::vector<SignedRevocations> retained_revocations_;
  std::vector<Copy> unrestored_copies_;                       // Oldest first.
  Copy last_copy_;                                            // Its text is empty if there is none.
  std::map<NodeName, std::optional<NodeRecord>> lost_nodes_;  // nullopt: a removal.
  std::optional<SignedRevocations> signed_revocations_;       // Reset by each change.
};

}  // namespace voxcast
