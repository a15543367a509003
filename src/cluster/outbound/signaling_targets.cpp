#include "cluster/outbound/signaling_targets.h"

#include <algorithm>
#include <iterator>

#include "cluster/timebase_order.h"
#include "cluster/topology.h"

namespace voxcast {
namespace {

// The relays that are signaled for each stage and region: the roots and their replacements.
constexpr std::size_t regular_relay_count = 2 * roots_per_region;
// The same count for a stage that is assigned to this encoder.
constexpr std::size_t assigned_relay_count = 2 * regular_relay_count;
// A whole region is signaled for this long, which lets every relay without a parent connect.
constexpr Duration region_signaling_duration = 30s;

}  // namespace

void SignalingTargets::set_membership(const Membership& membership) {
  nodes_.clear();
  groups_.clear();
  regular_names_.clear();
  fallback_regions_.clear();
  std::vector<StageName> assigned_stages;
  for (const NodeRecord& node : membership.nodes) {
    if (node.role == Role::Relay || node.role == Role::Archive) nodes_.push_back(node);
    if (node.role == Role::Archive) regular_names_.insert(node.name);
    if (node.role != Role::Encoder || node.address != encoder_address_) continue;
    std::ranges::move(compute_assigned_stages(membership, node.name),
                      std::back_inserter(assigned_stages));
    std::ranges::move(list_timebase_children(membership, node.name),
                      std::inserter(regular_names_, regular_names_.end()));
  }
  for (const StageRecord& stage : membership.stages) {
    const bool is_assigned = std::ranges::count(assigned_stages, stage.name) > 0;
    std::map<std::string, std::vector<NodeName>> names_by_region;
    for (const NodeRecord* relay : rank_nodes(membership, Role::Relay, stage.name)) {
      std::vector<NodeName>& names = names_by_region[relay->region];
      if (names.size() == (is_assigned ? assigned_relay_count : regular_relay_count)) continue;
      names.push_back(relay->name);
      if (names.size() <= regular_relay_count) {
        regular_names_.insert(relay->name);
      } else {
        fallback_regions_[relay->name] = relay->region;
      }
    }
    for (auto& [region, names] : names_by_region) groups_.push_back({region, std::move(names)});
  }
  std::erase_if(unresponsive_names_,
                [&](const NodeName& name) { return find_node(membership, name) == nullptr; });
}

void SignalingTargets::set_responsive(const NodeName& name, bool is_responsive) {
  if (is_responsive) {
    unresponsive_names_.erase(name);
  } else {
    unresponsive_names_.insert(name);
  }
}

void SignalingTargets::record_request(TimePoint now, const NodeName& name) {
  const auto match = fallback_regions_.find(name);
  if (match != fallback_regions_.end() && !regular_names_.contains(name))
    region_expiry_times_[match->second] = now + region_signaling_duration;
}

std::vector<const NodeRecord*> SignalingTargets::list_nodes(TimePoint now) const {
  std::set<std::string_view> whole_regions;
  for (const auto& [region, expiry_time] : region_expiry_times_) {
    if (now < expiry_time) whole_regions.insert(region);
  }
  const auto is_unresponsive = [&](const NodeName& name) {
    return unresponsive_names_.contains(name);
  };
  for (const RelayGroup& group : groups_) {
    if (std::ranges::all_of(group.names, is_unresponsive)) whole_regions.insert(group.region);
  }
  std::vector<const NodeRecord*> nodes;
  for (const NodeRecord& node : nodes_) {
    if (regular_names_.contains(node.name) || fallback_regions_.contains(node.name) ||
        whole_regions.contains(node.region)) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

}  // namespace voxcast
