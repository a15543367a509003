#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/membership.h"

// Which nodes serve a stage, as pure functions of a membership. See docs/protocol.md.
namespace voxcast {

inline constexpr std::size_t encoders_per_stage = 2;
inline constexpr std::size_t roots_per_region = 2;
// A relay is the first or the second parent of at most this many relays, and never both.
inline constexpr std::size_t max_child_count = 10;

// Returns "europe" for "europe/paris/1".
inline std::string_view get_top_region(std::string_view region) {
  return region.substr(0, region.find('/'));
}

// Both return nullptr if the name is not listed.
const NodeRecord* find_node(const Membership& membership, std::string_view name);
const StageRecord* find_stage(const Membership& membership, std::string_view name);

// The rendezvous hash of a node for a key; lower is better. It does not depend on the membership.
std::uint64_t compute_rank(std::string_view key, std::string_view node_name);
// Returns the nodes of role, best rank first. The pointers refer to membership.
std::vector<const NodeRecord*> rank_nodes(const Membership& membership, Role role,
                                          std::string_view key);

// A relay subscribes only to relays of a lower order, so differing memberships cannot form a cycle.
// The order is the number of '/' in the relay's region, then its rank for stage.
std::pair<std::ptrdiff_t, std::uint64_t> compute_relay_order(std::string_view stage,
                                                             std::string_view region,
                                                             std::string_view relay_name);

// Returns the stages that an encoder runs, as primary or standby, even without subscribers.
std::vector<StageName> compute_assigned_stages(const Membership& membership,
                                               std::string_view encoder_name);

struct UpstreamCandidate {
  NodeName name;
  Role role = Role::Relay;
  Address address;
  std::uint32_t fallback_priority = 0;  // As in SubscribeRequest.
  bool is_preconnected = false;         // A distant fallback, to which an idle connection is kept.
  bool operator==(const UpstreamCandidate&) const = default;
};

// Returns where a relay or archive node may subscribe to a stage, in order of preference: the first
// parent, the second parent, then fallbacks. Empty if node_name is not listed.
std::vector<UpstreamCandidate> compute_upstream_candidates(const Membership& membership,
                                                           const StageName& stage,
                                                           std::string_view node_name);

}  // namespace voxcast
