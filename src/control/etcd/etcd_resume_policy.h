#pragma once

#include <span>

#include "control/etcd/etcd_log.h"
#include "core/identity.h"

namespace voxcast {

// What a control node reports to the others about its etcd member.
struct EtcdMemberState {
  NodeName name;
  std::uint64_t run_id = 0;
  std::uint64_t cluster_token = 0;  // Identifies the processes that bootstrapped together.
  bool has_data = false;
  bool is_damaged = false;  // etcd keeps failing to start from the data.
  bool is_running = false;
  bool has_quorum = false;
  LogPosition log_position;      // Valid only without a quorum.
  std::int64_t revision = 0;     // Of the store. Valid only with a quorum.
  std::uint64_t cluster_id = 0;  // Of the data; 0 if unknown. Valid only without a quorum.
  // Where this node's configuration expects the node that asked; empty if it does not list it.
  std::string requester_address;
  // The disk has too little space for etcd or fails writes, so failed starts do not show that the
  // data is damaged. Valid only without a quorum.
  bool is_disk_unwritable = false;
};

// Identifies a bootstrap by these processes.
std::uint64_t compute_cluster_token(const EtcdMemberState& member,
                                    std::span<const EtcdMemberState> peers);

// Log positions of different etcd clusters do not compare, and their members elect no common
// leader. This keeps the cluster with the most intact disks, or else the longest log, and makes the
// other members count as stopped ones without data.
void exclude_other_clusters(EtcdMemberState& member, std::span<EtcdMemberState> peers);

// Returns whether left's data is a better source for the cluster than right's.
bool has_newer_data(const EtcdMemberState& left, const EtcdMemberState& right);

// Returns whether a recovery from member would discard newer data of peer, also on a full disk.
bool would_lose_peer_data(const EtcdMemberState& member, const EtcdMemberState& peer);

// Decides whether a stopped member may vote with the data on its disk while the cluster has no
// quorum. Any one disk may be an old copy, and another may have missed the latest commits, so only
// the newest log of all is sure to have every commit. That member resumes, with just enough others
// for a quorum, so no older log can win the election. peers must hold all other members.
bool may_resume(const EtcdMemberState& member, std::span<const EtcdMemberState> peers);

// Decides whether a member that cannot start gives up its data, so that it counts as an empty one
// in may_recover(). The last member with data never does. The data on an unwritable disk may be
// intact, so it is given up only for a member that can write and has every entry of such disks.
// peers must hold all other members.
bool may_quarantine(const EtcdMemberState& member, std::span<const EtcdMemberState> peers);

// Decides whether a member without a quorum may become a cluster by itself. While one member is
// being replaced, the cluster has two, and the loss of either's disk ends the quorum for good. Only
// the newest log may recover, and only if the peers cannot form a second cluster.
bool may_recover(const EtcdMemberState& member, std::span<const EtcdMemberState> peers);

}  // namespace voxcast
