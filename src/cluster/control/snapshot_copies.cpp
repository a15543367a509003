#include "cluster/control/snapshot_copies.h"

#include <algorithm>
#include <utility>

#include "cluster/control/signed_snapshot.h"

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
  // A control node of an earlier release accepts no copy.
  if (!has_snapshot_signature(text)) {
    unrestored_copies_.clear();
    lost_nodes_.clear();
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
  lost_nodes_.clear();
  for (Copy& copy : std::exchange(unrestored_copies_, {})) {
    const MembershipSnapshot lost = find_lost_records(copy.snapshot, stored, own_name_);
    for (const auto& [name, version] : lost.node_versions) lost_nodes_[name] = std::nullopt;
    for (const NodeRecord& node : lost.membership.nodes) lost_nodes_[node.name] = node;
    if (lost != MembershipSnapshot()) unrestored_copies_.push_back(std::move(copy));
  }
}

}  // namespace voxcast
