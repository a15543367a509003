#include "archive/replication/archive_peers.h"

#include <algorithm>

#include "archive/supplement.h"
#include "cluster/topology.h"

namespace voxcast {

ArchivePeers::ArchivePeers(HttpClient& client, TaskTimer& timer, NodeName own_name,
                           LocalHandler local_handler)
    : client_(client),
      timer_(timer),
      own_name_(std::move(own_name)),
      local_handler_(std::move(local_handler)) {}

void ArchivePeers::set_membership(const Membership& membership) {
  archive_members_.nodes = membership.nodes;
  std::erase_if(archive_members_.nodes,
                [](const NodeRecord& node) { return node.role != Role::Archive; });
}

std::vector<NodeRecord> ArchivePeers::rank_peers(const StageName& stage) const {
  std::vector<NodeRecord> peers;
  for (const NodeRecord* node : rank_nodes(archive_members_, Role::Archive, get_base_stage(stage)))
    peers.push_back(*node);
  return peers;
}

std::vector<NodeRecord> ArchivePeers::get_holders(const StageName& stage) const {
  std::vector<NodeRecord> holders = rank_peers(stage);
  holders.resize(std::min(holders.size(), archive_copy_count));
  return holders;
}

bool ArchivePeers::is_holder(const StageName& stage) const {
  return std::ranges::count(get_holders(stage), own_name_, &NodeRecord::name) > 0;
}

Task<Result<std::string>> ArchivePeers::call_peer(NodeRecord peer, HttpCall call) {
  if (peer.name != own_name_) co_return co_await call_node(client_, peer, std::move(call));
  Completion<Result<std::string>> completion;
  timer_.start_timer(call.timeout, completion.make_callback());
  local_handler_(std::move(call), std::bind_front(completion.make_callback(), TimePoint()));
  co_return co_await completion;
}

Task<std::vector<Result<std::string>>> ArchivePeers::call_peers(
    const std::vector<NodeRecord>& peers, const HttpCall& call, Quorum quorum) {
  std::vector<Task<Result<std::string>>> calls;
  for (const NodeRecord& peer : peers) calls.push_back(call_peer(peer, call));
  return gather_results(timer_, std::move(calls), quorum);
}

}  // namespace voxcast
