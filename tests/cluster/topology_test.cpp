#include "cluster/topology.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

namespace voxcast {
namespace {

Membership make_membership(int encoder_count, int relay_count, int stage_count = 1) {
  Membership membership;
  for (int index = 0; index < encoder_count; ++index) {
    membership.nodes.push_back({"encoder-" + std::to_string(index), Role::Encoder});
  }
  for (int index = 0; index < relay_count; ++index) {
    membership.nodes.push_back(
        {"relay-" + std::to_string(index), Role::Relay, index % 2 == 0 ? "near" : "far"});
  }
  for (int index = 0; index < stage_count; ++index) {
    membership.stages.push_back({"stage-" + std::to_string(index)});
  }
  return membership;
}

using ParentMap = std::map<NodeName, std::array<NodeName, 2>>;

ParentMap compute_parents(const Membership& membership, const StageName& stage = "stage-0") {
  ParentMap parents;
  for (const NodeRecord* relay : rank_nodes(membership, Role::Relay, stage)) {
    const auto candidates = compute_upstream_candidates(membership, stage, relay->name);
    EXPECT_EQ(candidates[0].fallback_priority + candidates[1].fallback_priority, 0U);
    parents[relay->name] = {candidates[0].name, candidates[1].name};
  }
  return parents;
}

// Returns the relays on the chain of first (slot 0) or second parents above name.
std::set<NodeName> collect_path(const ParentMap& parents, NodeName name, int slot) {
  std::set<NodeName> path;
  while (parents.contains(name = parents.at(name)[slot])) path.insert(name);
  return path;
}

TEST(Topology, FanOutIsBoundedAndPathsAreDisjoint) {
  for (const int relay_count : {4, 10, 31, 200}) {
    const Membership membership = make_membership(40, relay_count, 4);
    for (const StageRecord& stage : membership.stages) {
      const ParentMap parents = compute_parents(membership, stage.name);
      std::map<NodeName, std::array<std::size_t, 2>> child_counts;
      for (const auto& [name, own_parents] : parents) {
        for (const int slot : {0, 1}) ++child_counts[own_parents[slot]][slot];
        for (const NodeName& relay : collect_path(parents, name, 0)) {
          EXPECT_FALSE(collect_path(parents, name, 1).contains(relay)) << name;
        }
      }
      for (const auto& [name, counts] : child_counts) {
        const std::size_t limit = parents.contains(name) ? max_child_count : 2 * roots_per_region;
        EXPECT_LE(std::max(counts[0], counts[1]), limit) << name;
        EXPECT_EQ(std::min(counts[0], counts[1]), 0U) << name;
      }
    }
  }
}

TEST(Topology, EveryCandidateRelayHasABetterRank) {
  const Membership membership = make_membership(4, 200);
  for (const NodeRecord* relay : rank_nodes(membership, Role::Relay, "stage-0")) {
    for (const auto& candidate : compute_upstream_candidates(membership, "stage-0", relay->name)) {
      if (candidate.role == Role::Encoder) continue;
      EXPECT_LT(compute_rank("stage-0", candidate.name), compute_rank("stage-0", relay->name));
    }
  }
}

// A relay that joins makes the same moves in reverse.
TEST(Topology, RemovingARelayMovesFewOthers) {
  const Membership membership = make_membership(2, 200);
  const ParentMap parents = compute_parents(membership);
  std::vector<int> moved_counts;
  for (const auto& [removed_name, removed_parents] : parents) {
    if (find_node(membership, removed_name)->region != "near") continue;
    Membership reduced = membership;
    std::erase(reduced.nodes, *find_node(membership, removed_name));
    int& moved_count = moved_counts.emplace_back();
    for (const auto& [name, new_parents] : compute_parents(reduced)) {
      if (new_parents == parents.at(name)) continue;
      moved_count += new_parents[0] != parents.at(name)[0] ? 1 : 0;
      EXPECT_EQ(find_node(membership, name)->region, "near");
      EXPECT_GT(compute_rank("stage-0", name), compute_rank("stage-0", removed_name));
    }
  }
  EXPECT_LE(std::accumulate(moved_counts.begin(), moved_counts.end(), 0.0) / 100, 4);
  EXPECT_LE(std::ranges::max(moved_counts), 30);
}

TEST(Topology, AssignsTwoEncodersToEachStageEvenly) {
  for (const int encoder_count : {2, 3, 8, 16, 40}) {
    const Membership membership = make_membership(encoder_count, 1, 8);
    std::map<StageName, std::set<NodeName>> encoders_by_stage;
    for (const NodeRecord* encoder : rank_nodes(membership, Role::Encoder, "")) {
      const auto stages = compute_assigned_stages(membership, encoder->name);
      EXPECT_LE(stages.size(), encoder_count >= 16 ? 1U : 16U / encoder_count + 1);
      for (const StageName& stage : stages) encoders_by_stage[stage].insert(encoder->name);
    }
    for (const StageRecord& stage : membership.stages) {
      const auto parents = compute_parents(membership, stage.name).at("relay-0");
      EXPECT_EQ(encoders_by_stage[stage.name], (std::set{parents[0], parents[1]}));
    }
  }
}

TEST(Topology, UnlistedNodeHasNoCandidates) {
  EXPECT_TRUE(compute_upstream_candidates(make_membership(2, 2), "stage-0", "other").empty());
}

}  // namespace
}  // namespace voxcast
