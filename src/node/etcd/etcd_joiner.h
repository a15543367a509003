#pragma once

#include "cluster/http_call.h"
#include "control/etcd/etcd_resume_policy.h"
#include "core/task_timer.h"
#include "node/node_process.h"

namespace voxcast {

// Routes between control nodes. The second forwards to the member's own etcd.
inline constexpr const char* etcd_state_route = "/etcd/state";
inline constexpr const char* etcd_member_route = "/v3/cluster/member/";

struct EtcdStartPlan {
  enum class Mode {
    Bootstrap,   // Create a cluster together with the other members.
    Join,        // Start without data, under a new member id.
    Resume,      // Start from the data on disk.
    Recover,     // Start from the data on disk, as the only member.
    Quarantine,  // Do not start: etcd keeps failing with the data on disk.
  };
  Mode mode = Mode::Resume;
  std::string initial_cluster;      // The value of etcd's --initial-cluster.
  std::uint64_t cluster_token = 0;  // For Bootstrap.
};

std::string get_etcd_peer_url(const NodeConfig& node);
// Returns the body for etcd_state_route.
std::string format_member_state(const EtcdMemberState& state);

// Decides how a control node starts its etcd member. A member cannot tell that its own disk is old
// or damaged, and Raft is unsafe if a voter forgets. So whenever the others have a quorum, the
// member is removed and added under a new id, and catches up from them. If they have none, it
// waits until all answer: see may_resume(). A new cluster forms only if every disk is empty.
class EtcdJoiner {
 public:
  EtcdJoiner(NodeProcess& process, TaskTimer& timer);

  // Fails if the member must wait for the others. With forces_new_cluster, the members that do not
  // answer count as lost.
  Task<Result<EtcdStartPlan>> plan_start(EtcdMemberState member, bool forces_new_cluster);
  // Returns may_recover(). Fails unless all other control nodes answer.
  Task<Result<bool>> check_recovery(EtcdMemberState member);
  // Of the other members that have a quorum.
  Task<std::vector<std::int64_t>> fetch_peer_revisions();
  // Makes the member list have this member's configured peer URL. A member that
  // starts from its data keeps the URL with which it was added, although peer_listen has changed.
  Task<Status> register_peer_url(Address etcd_address);

 private:
  // In the order of peer_nodes_.
  Task<std::vector<Result<EtcdMemberState>>> fetch_peer_states();
  Result<EtcdStartPlan> plan_recovery(const EtcdMemberState& member,
                                      std::span<const EtcdMemberState> peers) const;
  Result<EtcdStartPlan> plan_resumption(const EtcdMemberState& member,
                                        std::span<const EtcdMemberState> peers) const;
  Result<EtcdStartPlan> plan_bootstrap(const EtcdMemberState& member,
                                       std::span<const EtcdMemberState> peers) const;
  Task<Result<EtcdStartPlan>> replace_member(Address peer_address);

  NodeProcess& process_;
  HttpClient& client_;
  TaskTimer& timer_;
  NodeConfig node_;
  std::vector<NodeConfig> peer_nodes_;
  std::string initial_cluster_;
};

}  // namespace voxcast
