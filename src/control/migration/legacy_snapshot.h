#pragma once

#include "cluster/key_value_store.h"
#include "control/membership_json.h"
#include "control/migration/legacy_stage_record.h"
#include "security/node_signature.h"

// The membership as releases up to 0.2.0 kept it: in etcd, and in each node's membership.json and
// stages.json.
namespace voxcast {

struct LegacySnapshot : MembershipSnapshot {
  std::vector<std::string> revoked_tickets;
  // Only in a node's file of 0.2.0: the snapshots that control nodes and operators have signed.
  std::vector<std::string> signed_copies;
  std::vector<LegacyStageRecord> stages;  // In place of membership.stages.
};

// Applies the off-air states that the node had only from its peers.
Result<LegacySnapshot> parse_legacy_snapshot(std::string_view text);
std::string format_legacy_snapshot(const LegacySnapshot& snapshot);
// Fails unless a control node or an operator has signed text.
Result<LegacySnapshot> verify_signed_copy(std::string_view text, const DocumentSigner& signer);

// Adds the changes that only stages.json has to the contents of membership.json. Releases before
// 0.2.0 never update stages.json, so after one of them only its later states count.
void merge_stage_file(LegacySnapshot stage_file, bool is_before_0_2_0, LegacySnapshot& snapshot);

// Returns nullopt if store is empty or has been migrated.
Task<Result<std::optional<LegacySnapshot>>> read_legacy_store(KeyValueStore& store);

}  // namespace voxcast
