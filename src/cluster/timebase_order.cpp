#include "cluster/timebase_order.h"

#include <algorithm>
#include <iterator>
#include <tuple>

#include "cluster/topology.h"

namespace voxcast {
namespace {

constexpr std::size_t mean_child_count = 8;
constexpr std::string_view rank_key = "timebase";

// position and child_position are ranks among the nodes that the child may choose as its parent.
bool is_in_parent_tier(std::size_t position, std::size_t child_position) {
  return position >= child_position / (2 * mean_child_count) &&
         position <= child_position / mean_child_count;
}

}  // namespace

std::vector<const NodeRecord*> rank_timebase_nodes(const Membership& membership) {
  std::vector<const NodeRecord*> nodes;
  for (const Role role : {Role::Encoder, Role::Rig, Role::Archive, Role::Relay}) {
    std::ranges::copy(rank_nodes(membership, role, rank_key), std::back_inserter(nodes));
  }
  return nodes;
}

std::vector<std::size_t> order_timebase_sources(std::span<const NodeRecord* const> nodes,
                                                std::size_t own_index) {
  const Role own_role = nodes[own_index]->role;
  const auto is_possible_parent = [own_role](const NodeRecord* node) {
    return node->role != Role::Rig || own_role == Role::Rig;
  };
  const auto own_position =
      static_cast<std::size_t>(std::ranges::count_if(nodes.first(own_index), is_possible_parent));
  std::vector<std::tuple<int, std::uint64_t, std::size_t>> keys;
  for (std::size_t index = 0, position = 0; index < nodes.size(); ++index) {
    if (index == own_index) continue;
    int group = index > own_index ? 3 : 2;
    if (index < own_index && is_possible_parent(nodes[index])) {
      group = is_in_parent_tier(position, own_position) ? 0 : 1;
      ++position;
    }
    keys.emplace_back(group, compute_rank(nodes[own_index]->name, nodes[index]->name), index);
  }
  std::ranges::sort(keys);
  std::vector<std::size_t> indices;
  for (const auto& [group, rank, index] : keys) indices.push_back(index);
  return indices;
}

std::vector<NodeName> list_timebase_children(const Membership& membership,
                                             const NodeName& encoder_name) {
  std::vector<const NodeRecord*> nodes = rank_timebase_nodes(membership);
  std::erase_if(nodes, [](const NodeRecord* node) { return node->role == Role::Rig; });
  const auto encoder_index = static_cast<std::size_t>(
      std::ranges::find(nodes, encoder_name, &NodeRecord::name) - nodes.begin());
  std::vector<NodeName> names;
  for (std::size_t index = encoder_index + 1; index < nodes.size(); ++index) {
    if (nodes[index]->role == Role::Encoder || !is_in_parent_tier(encoder_index, index)) continue;
    const NodeName& name = nodes[index]->name;
    const std::uint64_t encoder_rank = compute_rank(name, encoder_name);
    bool is_parent = true;
    for (std::size_t other = 0; is_parent && other <= index / mean_child_count; ++other) {
      is_parent = !is_in_parent_tier(other, index) ||
                  compute_rank(name, nodes[other]->name) >= encoder_rank;
    }
    if (is_parent) names.push_back(name);
  }
  return names;
}

}  // namespace voxcast
