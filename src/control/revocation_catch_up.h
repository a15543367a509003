#pragma once

#include <functional>
#include <vector>

#include "control/membership_follower.h"
#include "control/signed_snapshot.h"

namespace voxcast {

// Answers control_routes::get_cached_membership, whose body is known_digest. Returns the node's
// cache, without any records if the caller has the same revocations. Its revision is 0 unless etcd
// has answered since the node started.
std::string format_peer_revocations(const MembershipFollower& follower,
                                    std::string_view known_digest);

// Updates the revocations of a starting relay, whose disk may be old or empty. Until a control node
// answers, it asks several encoders and relays, each until it answers, and merges their revocations
// into follower. A relay with an empty disk also asks archive nodes and a rig, even if a control
// node answers. Only an encoder's revocations count without a signature.
class RevocationCatchUp : public StateMachine {
 public:
  // handle_completion is called once: after all answers, or at a timeout. Of the encoders and
  // relays, one that has heard from etcd is enough.
  RevocationCatchUp(HttpClient& client, MembershipFollower& follower, NodeName own_name,
                    SnapshotSigner verifier, std::function<void()> handle_completion);

  bool is_complete() const { return is_complete_; }

  void handle_timeout(TimePoint now) override { timer_.handle_timeout(now); }
  TimePoint get_next_timeout() const override { return timer_.get_next_timeout(); }

 private:
  Task<Status> update_revocations(NodeName own_name);
  Task<Status> ask_peers(std::vector<NodeRecord> peers, Quorum quorum);
  Task<Status> retry_silent_peer(NodeRecord peer);
  Task<Status> merge_revocations(NodeRecord peer, Duration timeout);

  HttpClient& client_;
  MembershipFollower& follower_;
  SnapshotSigner verifier_;
  std::set<NodeName> answered_peers_;
  bool is_complete_ = false;
  TaskTimer timer_;
  TaskGroup tasks_;
};

}  // namespace voxcast
