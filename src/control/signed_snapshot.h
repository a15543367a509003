#pragma once

#include <functional>

#include "control/membership_json.h"

// Control nodes sign each snapshot that they serve. Any node can therefore return its copy to an
// etcd that was rebuilt or rolled back, and none can alter it.
namespace voxcast {

// The disks of 0.1.0 have no signatures: it relies on the encoders' copies, and its backup is an
// archive node's.
constexpr bool restores_unsigned_records(Role role) {
  return role == Role::Encoder || role == Role::Archive;
}

// Without these functions, snapshots are neither signed nor accepted.
struct SnapshotSigner {
  std::function<Result<std::string>(std::string_view text)> sign_text;
  std::function<bool(std::string_view text, std::string_view signature)> is_control_signature;
};

// Returns the snapshot's JSON document, with the signature as its first member, and a
// state_signature for each stage whose state an operator has set.
Result<std::string> format_signed_snapshot(MembershipSnapshot snapshot,
                                           const SnapshotSigner& signer);
bool has_snapshot_signature(std::string_view text);
Result<MembershipSnapshot> verify_signed_snapshot(std::string_view text,
                                                  const SnapshotSigner& signer);

// Returns the part of copy that stored lacks, with each stage merged into the stored one. A copy
// never puts a stage on air. A copy that does not list its holder is a backup of a machine that has
// been replaced, and adds no node. The result equals MembershipSnapshot() if nothing is lost.
MembershipSnapshot find_lost_records(const MembershipSnapshot& copy,
                                     const MembershipSnapshot& stored, const NodeName& holder_name);

}  // namespace voxcast
