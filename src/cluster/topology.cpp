#include "cluster/topology.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>

#include "core/random.h"

namespace voxcast {
namespace {

using NodeList = std::vector<const NodeRecord*>;

// Each tier is this many times the size of the one above, so a parent has twice as many children on
// average. That is below max_child_count, so most relays keep their first choice of parent, and one
// change of membership moves few of them.
constexpr std::size_t tier_growth_factor = 4;
// Fallbacks of each kind. More would only add handshakes while every encoder is down.
constexpr std::size_t max_fallback_count = 4;

template <typename Record>
const Record* find_by_name(const std::vector<Record>& records, std::string_view name) {
  const auto match = std::ranges::find(records, name, &Record::name);
  return match == records.end() ? nullptr : &*match;
}

// Gives each stage its best-ranked encoders that are not full: every primary, then every standby.
std::map<StageName, NodeList> assign_encoders(const Membership& membership) {
  std::map<StageName, NodeList> assignment;
  std::map<NodeName, std::size_t> stage_counts;
  for (std::size_t round = 1; round <= encoders_per_stage; ++round) {
    for (const StageRecord& stage : membership.stages) {
      NodeList encoders = rank_nodes(membership, Role::Encoder, stage.name);
      if (encoders.size() < round) continue;
      const std::size_t capacity = (round * membership.stages.size() - 1) / encoders.size() + 1;
      NodeList& assigned = assignment[stage.name];
      for (const NodeRecord* encoder : assigned) std::erase(encoders, encoder);
      const auto match = std::ranges::find_if(encoders, [&](const NodeRecord* encoder) {
        return stage_counts[encoder->name] < capacity;
      });
      assigned.push_back(match == encoders.end() ? encoders.front() : *match);
      ++stage_counts[assigned.back()->name];
    }
  }
  return assignment;
}

// The relays of one region in rank order, cut into tiers. Relays are identified by their index.
//
// Half of each tier are first parents (slot 0) and the others are second parents (slot 1). The two
// paths to a relay therefore share no relay, and second paths avoid the relays that send the most.
class RegionTree {
 public:
  explicit RegionTree(const std::vector<std::uint64_t>& ranks) {
    Tier upper_tier;
    Tier tier;
    std::size_t slot_size = roots_per_region / slot_count;
    for (const std::uint64_t rank : ranks) {
      if (tier[0].size() == slot_size && tier[1].size() == slot_size) {
        upper_tier = std::exchange(tier, {});
        slot_size *= tier_growth_factor;
      }
      const std::size_t slot = rank % slot_count;
      tier[tier[slot].size() < slot_size ? slot : 1 - slot].push_back(relays_.size());
      relays_.push_back({.rank = rank, .parents = choose_parents(rank, upper_tier)});
    }
  }

  // The first parent, the second parent, then the rest of the tier above. Empty for a root.
  const std::vector<std::size_t>& get_parents(std::size_t index) const {
    return relays_[index].parents;
  }

 private:
  static constexpr std::size_t slot_count = 2;
  using Tier = std::array<std::vector<std::size_t>, slot_count>;

  struct Relay {
    std::uint64_t rank = 0;
    std::vector<std::size_t> parents;
    std::size_t child_count = 0;
  };

  std::vector<std::size_t> choose_parents(std::uint64_t rank, Tier upper_tier) {
    if (upper_tier[0].empty()) return {};
    for (std::vector<std::size_t>& candidates : upper_tier) {
      std::ranges::sort(candidates, {}, [&](std::size_t index) {
        return std::pair(relays_[index].child_count >= max_child_count,
                         mix_bits(rank ^ relays_[index].rank));
      });
      ++relays_[candidates.front()].child_count;
    }
    std::vector<std::size_t> parents = std::move(upper_tier[0]);
    parents.insert(parents.begin() + 1, upper_tier[1].begin(), upper_tier[1].end());
    return parents;
  }

  std::vector<Relay> relays_;
};

class CandidateList {
 public:
  // Returns false if node is already listed.
  bool add_node(const NodeRecord& node, std::uint32_t fallback_priority) {
    if (find_by_name(candidates_, node.name) != nullptr) return false;
    candidates_.push_back({node.name, node.role, node.address, fallback_priority});
    return true;
  }

  void add_nodes(const NodeList& nodes, std::uint32_t fallback_priority,
                 std::size_t max_count = SIZE_MAX) {
    for (const NodeRecord* node : nodes) {
      if (max_count > 0 && add_node(*node, fallback_priority)) --max_count;
    }
  }

  // The stage's own encoders, then those that run nothing, then the rest.
  void add_encoders(const Membership& membership, const StageName& stage,
                    std::uint32_t fallback_priority, const NodeList& alternative_relays) {
    std::map<StageName, NodeList> assignment = assign_encoders(membership);
    // The relays next in rank take the roots' place, and a handshake costs a round trip or two.
    const bool is_next_root = fallback_priority > 0 && fallback_priority < 2 * roots_per_region;
    for (const NodeRecord* encoder : assignment[stage]) {
      add_node(*encoder, fallback_priority);
      candidates_.back().is_preconnected = is_next_root;
    }
    const NodeList encoders = rank_nodes(membership, Role::Encoder, stage);
    NodeList spare_encoders = encoders;
    for (const auto& [name, assigned] : assignment) {
      for (const NodeRecord* encoder : assigned) std::erase(spare_encoders, encoder);
    }
    add_nodes(spare_encoders, fallback_priority);
    add_nodes(encoders, fallback_priority);
    add_nodes(alternative_relays, std::max(fallback_priority, 1U), max_fallback_count);
  }

  std::vector<UpstreamCandidate> take_candidates() { return std::move(candidates_); }

 private:
  std::vector<UpstreamCandidate> candidates_;
};

// relays is in rank order.
NodeList select_roots(const NodeList& relays) {
  NodeList roots;
  std::map<std::string_view, std::size_t> root_counts;
  for (const NodeRecord* relay : relays) {
    if (++root_counts[relay->region] <= roots_per_region) roots.push_back(relay);
  }
  return roots;
}

NodeList select_region(NodeList relays, std::string_view region) {
  std::erase_if(relays, [&](const NodeRecord* relay) { return relay->region != region; });
  return relays;
}

// Returns "a" for region "a/b", and nothing for a region without '/'.
std::optional<std::string_view> find_parent_region(std::string_view region) {
  const std::size_t separator_index = region.rfind('/');
  if (separator_index == std::string_view::npos) return std::nullopt;
  return region.substr(0, separator_index);
}

std::vector<UpstreamCandidate> compute_relay_candidates(const Membership& membership,
                                                        const StageName& stage,
                                                        const NodeRecord& self) {
  // A relay's position depends only on the relays of a lower order.
  NodeList upper_relays = rank_nodes(membership, Role::Relay, stage);
  const auto own_order = compute_relay_order(stage, self.region, self.name);
  std::erase_if(upper_relays, [&](const NodeRecord* relay) {
    return compute_relay_order(stage, relay->region, relay->name) >= own_order;
  });
  NodeList local_relays = select_region(upper_relays, self.region);
  std::vector<std::uint64_t> ranks;
  for (const NodeRecord* relay : local_relays) ranks.push_back(compute_rank(stage, relay->name));
  ranks.push_back(compute_rank(stage, self.name));

  const std::size_t index = local_relays.size();
  const RegionTree tree(ranks);
  NodeList parents;
  for (const std::size_t parent : tree.get_parents(index)) parents.push_back(local_relays[parent]);
  const std::optional<std::string_view> parent_region = find_parent_region(self.region);
  if (parents.empty() && parent_region) {
    parents = select_region(upper_relays, *parent_region);
    // The two roots of a subregion have different first parents.
    if (index < parents.size()) std::swap(parents.front(), parents[index]);
  }

  const auto fallback_priority =
      static_cast<std::uint32_t>(parents.empty() ? 0 : std::max<std::size_t>(index, 1));
  CandidateList list;
  if (!parents.empty()) {
    list.add_nodes(parents, 0, 2);
    list.add_nodes(parents, fallback_priority, max_fallback_count);
    list.add_nodes(local_relays, fallback_priority, max_fallback_count);
    // The best-ranked relays may be full; the nearest in rank differ for each subscriber.
    std::ranges::reverse(local_relays);
    list.add_nodes(local_relays, fallback_priority, max_fallback_count);
    // An encoder serves fallbacks of every subregion, so its egress would grow with their number.
    for (auto region = parent_region; region; region = find_parent_region(*region))
      list.add_nodes(select_region(upper_relays, *region), fallback_priority, roots_per_region);
  }
  list.add_encoders(membership, stage, fallback_priority, select_roots(upper_relays));
  return list.take_candidates();
}

}  // namespace

const NodeRecord* find_node(const Membership& membership, std::string_view name) {
  return find_by_name(membership.nodes, name);
}

const StageRecord* find_stage(const Membership& membership, std::string_view name) {
  return find_by_name(membership.stages, name);
}

std::uint64_t compute_rank(std::string_view key, std::string_view node_name) {
  return Random(0).derive_stream(key).derive_stream(node_name).draw_bits();
}

NodeList rank_nodes(const Membership& membership, Role role, std::string_view key) {
  std::multimap<std::uint64_t, const NodeRecord*> nodes_by_rank;
  for (const NodeRecord& node : membership.nodes) {
    if (node.role == role) nodes_by_rank.emplace(compute_rank(key, node.name), &node);
  }
  NodeList nodes;
  for (const auto& [rank, node] : nodes_by_rank) nodes.push_back(node);
  return nodes;
}

std::pair<std::ptrdiff_t, std::uint64_t> compute_relay_order(std::string_view stage,
                                                             std::string_view region,
                                                             std::string_view relay_name) {
  return {std::ranges::count(region, '/'), compute_rank(stage, relay_name)};
}

std::vector<StageName> compute_assigned_stages(const Membership& membership,
                                               std::string_view encoder_name) {
  std::vector<StageName> stages;
  for (const auto& [stage, encoders] : assign_encoders(membership)) {
    if (std::ranges::count(encoders, encoder_name, &NodeRecord::name) > 0) stages.push_back(stage);
  }
  return stages;
}

std::vector<UpstreamCandidate> compute_upstream_candidates(const Membership& membership,
                                                           const StageName& stage,
                                                           std::string_view node_name) {
  const NodeRecord* self = find_node(membership, node_name);
  if (self == nullptr) return {};
  if (self->role == Role::Relay) return compute_relay_candidates(membership, stage, *self);
  CandidateList list;
  list.add_encoders(membership, stage, 0, select_roots(rank_nodes(membership, Role::Relay, stage)));
  return list.take_candidates();
}

}  // namespace voxcast
