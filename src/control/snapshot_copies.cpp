#include "control/snapshot_copies.h"

#include <algorithm>
#include <utility>

#include "cluster/topology.h"
#include "control/chunk_index.h"
#include "control/json_types.h"
#include "control/revocations.h"
#include "control/signed_snapshot.h"
#include "control/stage_record.h"

namespace voxcast {

SnapshotCopies::SnapshotCopies(std::vector<std::string> texts, NodeName own_name)
    : own_name_(std::move(own_name)) {
  for (std::string& text : texts) {
    if (auto snapshot = parse_membership_json<MembershipSnapshot>(text))
      unrestored_copies_.push_back({std::move(text), std::move(*snapshot)});
  }
  if (unrestored_copies_.empty()) return;
  last_copy_ = std::move(unrestored_copies_.back());
  unrestored_copies_.pop_back();
  compare_copies(last_copy_.snapshot);
}

bool SnapshotCopies::handle_snapshot(const std::string& text, const MembershipSnapshot& stored) {
  // A ControlService without a signer accepts no copy.
  if (!has_snapshot_signature(text)) {
    unrestored_copies_.clear();
    compare_copies(stored);
    return !std::exchange(last_copy_, {}).text.empty();
  }
  if (text == last_copy_.text) return false;
  Copy previous = std::exchange(last_copy_, {text, stored});
  if (previous.snapshot.store_id == stored.store_id &&
      previous.snapshot.revision <= stored.revision) {
    // The store itself drops expired relays and future change times. Any other loss is a rollback.
    previous.snapshot.membership.nodes.clear();
    previous.snapshot.membership.stages.clear();
    previous.snapshot.node_versions.clear();
  }
  unrestored_copies_.push_back(std::move(previous));
  compare_copies(stored);
  return true;
}

void SnapshotCopies::discard_copy(const std::string& text, const MembershipSnapshot& stored) {
  std::erase_if(unrestored_copies_, [&](const Copy& copy) { return copy.text == text; });
  compare_copies(stored);
}

void SnapshotCopies::add_revocation_copy(std::string text,
                                         std::vector<std::string> revoked_tickets) {
  // Only the copies that this function has added lack a store_id.
  std::erase_if(unrestored_copies_, [&](const Copy& copy) {
    return copy.snapshot.store_id.empty() &&
           std::ranges::includes(revoked_tickets, copy.snapshot.membership.revoked_tickets);
  });
  unrestored_copies_.push_back(
      {std::move(text), {.membership = {.revoked_tickets = std::move(revoked_tickets)}}});
  signed_revocations_.reset();
}

std::optional<std::string> SnapshotCopies::find_copy_with_lost_stage(
    const MembershipSnapshot& stored) const {
  for (const StageRecord& stage : last_copy_.snapshot.membership.stages) {
    if (is_from_configuration(stage)) continue;
    const StageRecord* stored_stage = find_stage(stored.membership, stage.name);
    if (stored_stage == nullptr || merge_stage_records(*stored_stage, stage) != *stored_stage)
      return last_copy_.text;
  }
  return std::nullopt;
}

std::vector<std::string> SnapshotCopies::list_revoked_tickets() const {
  std::vector<std::string> ids = last_copy_.snapshot.membership.revoked_tickets;
  for (const Copy& copy : unrestored_copies_)
    std::ranges::copy(copy.snapshot.membership.revoked_tickets, std::back_inserter(ids));
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

const SignedRevocations& SnapshotCopies::get_signed_revocations() {
  if (signed_revocations_) return *signed_revocations_;
  const std::vector<std::string> ids = list_revoked_tickets();
  if (ids.empty()) return signed_revocations_.emplace();
  // Between two standard libraries, equal lists may have different digests, which costs a transfer.
  const std::hash<std::string> compute_digest;
  std::string text = dump_json(list_copies());
  std::string chunk_index;
  if (text.size() > RevocationRequest::max_page_count * RevocationPage::max_size)
    chunk_index = make_chunk_index(text);
  const RevocationSummary summary{compute_digest(format_ticket_ids(ids)), compute_digest(text),
                                  text.size(), chunk_index.size()};
  return signed_revocations_.emplace(
      SignedRevocations{summary, std::move(text), std::move(chunk_index)});
}

const SignedRevocations& SnapshotCopies::retain_signed_revocations(std::uint64_t text_digest) {
  constexpr std::size_t max_retained_count = 8;
  for (const std::uint64_t digest : {text_digest, get_signed_revocations().summary.text_digest}) {
    for (const SignedRevocations& retained : retained_revocations_) {
      if (retained.summary.text_digest == digest) return retained;
    }
  }
  if (retained_revocations_.size() == max_retained_count)
    retained_revocations_.erase(retained_revocations_.begin());
  return retained_revocations_.emplace_back(get_signed_revocations());
}

std::vector<std::string> SnapshotCopies::list_copies() const {
  std::vector<std::string> texts = list_unrestored_copies();
  if (!last_copy_.text.empty()) texts.push_back(last_copy_.text);
  return texts;
}

std::vector<std::string> SnapshotCopies::list_unrestored_copies() const {
  std::vector<std::string> texts;
  std::ranges::transform(unrestored_copies_, std::back_inserter(texts), &Copy::text);
  return texts;
}

void SnapshotCopies::apply_lost_nodes(std::vector<NodeRecord>& nodes) const {
  std::erase_if(nodes, [&](const NodeRecord& node) { return lost_nodes_.contains(node.name); });
  for (const auto& [name, node] : lost_nodes_) {
    if (node) nodes.insert(std::ranges::lower_bound(nodes, name, {}, &NodeRecord::name), *node);
  }
}

void SnapshotCopies::compare_copies(const MembershipSnapshot& stored) {
  signed_revocations_.reset();
  lost_nodes_.clear();
  for (Copy& copy : std::exchange(unrestored_copies_, {})) {
    const MembershipSnapshot lost = find_lost_records(copy.snapshot, stored, own_name_);
    for (const auto& [name, version] : lost.node_versions) lost_nodes_[name] = std::nullopt;
    for (const NodeRecord& node : lost.membership.nodes) lost_nodes_[node.name] = node;
    if (lost != MembershipSnapshot()) unrestored_copies_.push_back(std::move(copy));
  }
}

}  // namespace voxcast
