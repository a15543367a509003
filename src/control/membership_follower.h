#pragma once

#include "cluster/http_call.h"
#include "control/membership_view.h"
#include "control/signed_snapshot.h"
#include "control/snapshot_copies.h"
#include "core/task_timer.h"

namespace voxcast {

struct MembershipFollowerCallbacks {
  // After each change of get_membership() or get_snapshot().
  std::function<void()> handle_change;
  // Returns nullopt until the node is synchronized. Not called by the constructor.
  std::function<std::optional<ClusterTime>()> get_cluster_time;
  // Optional. Fails if the address under which this node's name is registered must not be replaced.
  std::function<Task<Status>(Address registered_address)> check_replacement;
  // Optional. Called once if the control nodes refuse revocations that have no signature.
  std::function<void(std::size_t ticket_count)> handle_refused_revocations;
  // Optional. Called when a poll fails, unless the previous one failed for the same reason.
  std::function<void(const Error& error)> handle_poll_error;
};

// Keeps one node registered and its MembershipView current. While no control node answers, the last
// view stays in force. Every node returns its signed copies to an etcd that has lost records; only
// encoders also restore the state Live.
class MembershipFollower : public StateMachine {
 public:
  MembershipFollower(HttpClient& client, std::vector<Address> control_addresses,
                     NodeRecord own_record, CachedMembership cache,
                     MembershipFollowerCallbacks callbacks);

  // What the node caches on its disk if is_cacheable().
  MembershipSnapshot get_cache() const;
  bool is_cacheable() const { return view_.is_cacheable(); }
  const MembershipSnapshot& get_snapshot() const { return view_.get_snapshot(); }
  bool is_confirmed() const { return view_.is_confirmed(); }
  // Includes own_record, even before it is registered.
  Membership get_membership() const;
  // Keeps an off-air state that the node has only from a peer across a restart.
  void merge_applied_state(const StageName& name, const StageStateVersion& state);
  // Takes the result of parse_ticket_ids(), and works while etcd is unavailable.
  void add_revoked_tickets(const std::vector<std::string>& ids);
  // Applies the revocations of signed snapshots, and keeps them for peers and for etcd. Fails if
  // one is invalid; the others still apply.
  Status add_signed_revocations(const std::vector<std::string>& texts,
                                const SnapshotSigner& verifier);
  const SignedRevocations& get_signed_revocations() { return copies_.get_signed_revocations(); }
  const SignedRevocations& retain_signed_revocations(std::uint64_t text_digest) {
    return copies_.retain_signed_revocations(text_digest);
  }
  bool is_connected() const { return is_connected_; }

  void handle_timeout(TimePoint now) override { timer_.handle_timeout(now); }
  TimePoint get_next_timeout() const override { return timer_.get_next_timeout(); }

 private:
  Task<Status> follow_membership();
  Task<Status> poll_membership();
  Task<Status> register_node();
  Task<Status> restore_signed_copies();
  Task<Status> restore_unsigned_records();
  Task<Status> restore_stage(StageRecord stage);
  Task<Status> restore_revocations();
  Task<Status> check_times_until_none_is_withheld();

  NodeGroupClient control_nodes_;
  NodeRecord own_record_;
  SnapshotCopies copies_;
  std::vector<std::string> stage_copies_;  // As in MembershipSnapshot.
  MembershipView view_;
  MembershipFollowerCallbacks callbacks_;
  bool is_connected_ = false;
  bool is_store_signed_ = false;   // False for a ControlService without a signer.
  std::string restored_store_id_;  // Of the last control_routes::finish_restore.
  bool is_checking_times_ = false;
  TaskTimer timer_;
  TaskGroup tasks_;
};

}  // namespace voxcast
