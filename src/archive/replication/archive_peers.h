#pragma once

#include "cluster/http_call.h"
#include "cluster/membership.h"
#include "core/task_timer.h"

namespace voxcast {

inline constexpr std::size_t archive_copy_count = 3;
inline constexpr std::size_t archive_quorum_size = 2;
// The third holder is waited for, but a slow one must not hold up the report.
inline constexpr Quorum holder_quorum = {archive_quorum_size, 50ms};

// The archive nodes as one of them sees them. A call to the node itself skips the network.
class ArchivePeers {
 public:
  using LocalHandler =
      std::function<void(HttpCall call, std::function<void(Result<std::string>)> callback)>;

  ArchivePeers(HttpClient& client, TaskTimer& timer, NodeName own_name, LocalHandler local_handler);

  void set_membership(const Membership& membership);

  const NodeName& get_own_name() const { return own_name_; }
  // Returns every archive node, the holders of stage first.
  std::vector<NodeRecord> rank_peers(const StageName& stage) const;
  // Returns the nodes that record stage and should hold its segments.
  std::vector<NodeRecord> get_holders(const StageName& stage) const;
  bool is_holder(const StageName& stage) const;

  Task<Result<std::string>> call_peer(NodeRecord peer, HttpCall call);
  // Returns one result for each of peers, in order.
  Task<std::vector<Result<std::string>>> call_peers(const std::vector<NodeRecord>& peers,
                                                    const HttpCall& call, Quorum quorum);

 private:
  HttpClient& client_;
  TaskTimer& timer_;
  NodeName own_name_;
  LocalHandler local_handler_;
  Membership archive_members_;
};

}  // namespace voxcast
