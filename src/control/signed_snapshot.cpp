#include "control/signed_snapshot.h"

#include <algorithm>

#include <boost/algorithm/hex.hpp>

#include "cluster/topology.h"
#include "control/signed_stage_state.h"
#include "control/stage_record.h"

namespace voxcast {
namespace {

constexpr std::string_view signature_prefix = R"({"signature":")", signature_suffix = R"(",)";

// Returns -1 for a name that has neither a record nor a tombstone.
std::int64_t get_node_version(const MembershipSnapshot& snapshot, const NodeName& name) {
  const auto version = snapshot.node_versions.find(name);
  if (version != snapshot.node_versions.end()) return version->second;
  return find_node(snapshot.membership, name) != nullptr ? 0 : -1;
}

// Returns an empty string for invalid input.
std::string decode_hex(std::string_view text) {
  try {
    return boost::algorithm::unhex(std::string(text));
  } catch (const boost::algorithm::hex_decode_error&) {
    return {};
  }
}

}  // namespace

Result<std::string> format_signed_snapshot(MembershipSnapshot snapshot,
                                           const SnapshotSigner& signer) {
  if (!signer.sign_text) return format_membership_json(snapshot);
  for (StageRecord& stage : snapshot.membership.stages) {
    if (stage.is_removed || stage.state_change_time == ClusterTime()) continue;
    const Result<std::string> signature =
        signer.sign_text(format_signed_state(stage.name, get_state_version(stage)));
    VOXCAST_RETURN_IF_ERROR(signature);
    if (signature->size() <= max_state_signature_size) stage.state_signature = {*signature};
  }
  std::string text = format_membership_json(snapshot);
  const Result<std::string> signature = signer.sign_text(text);
  VOXCAST_RETURN_IF_ERROR(signature);
  text.replace(0, 1,
               std::string(signature_prefix)
                   .append(boost::algorithm::hex(*signature))
                   .append(signature_suffix));
  return text;
}

bool has_snapshot_signature(std::string_view text) { return text.starts_with(signature_prefix); }

Result<MembershipSnapshot> verify_signed_snapshot(std::string_view text,
                                                  const SnapshotSigner& signer) {
  const std::size_t end_index = text.find(signature_suffix, signature_prefix.size());
  if (signer.is_control_signature && has_snapshot_signature(text) &&
      end_index != std::string_view::npos) {
    const std::string signed_text =
        std::string("{").append(text.substr(end_index + signature_suffix.size()));
    if (signer.is_control_signature(
            signed_text, decode_hex(text.substr(0, end_index).substr(signature_prefix.size()))))
      return parse_membership_json<MembershipSnapshot>(signed_text);
  }
  return make_error(ErrorCode::InvalidInput, "no control node has signed this membership");
}

MembershipSnapshot find_lost_records(const MembershipSnapshot& copy,
                                     const MembershipSnapshot& stored,
                                     const NodeName& holder_name) {
  MembershipSnapshot lost;
  for (const auto& [name, version] : copy.node_versions) {
    if (find_node(copy.membership, name) == nullptr && version > get_node_version(stored, name))
      lost.node_versions[name] = version;
  }
  const bool is_own_copy = find_node(copy.membership, holder_name) != nullptr;
  for (const NodeRecord& node : copy.membership.nodes) {
    const std::int64_t version = get_node_version(copy, node.name);
    if (!is_own_copy || version <= get_node_version(stored, node.name)) continue;
    lost.node_versions[node.name] = version;
    lost.membership.nodes.push_back(node);
  }
  for (const StageRecord& stage : copy.membership.stages) {
    if (is_from_configuration(stage)) continue;
    const StageRecord* stored_stage = find_stage(stored.membership, stage.name);
    StageRecord merged = merge_old_stage_copy(stored_stage, stage);
    if (stored_stage == nullptr || merged != *stored_stage)
      lost.membership.stages.push_back(std::move(merged));
  }
  std::ranges::set_difference(copy.membership.revoked_tickets, stored.membership.revoked_tickets,
                              std::back_inserter(lost.membership.revoked_tickets));
  return lost;
}

}  // namespace voxcast
