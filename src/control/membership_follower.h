#pragma once

#include "control/log/log_poller.h"
#include "control/membership_view.h"
#include "control/migration/legacy_import.h"
#include "control/saved_log.h"

namespace voxcast {

struct MembershipFollowerOptions {
  std::vector<Address> control_addresses;
  NodeRecord own_record;
  Membership configuration;  // Counts until the node has the log.
  DocumentSigner signer;
  SavedMembership saved;
  LogStorage* storage = nullptr;  // Optional. It has saved.batches.

  // After each change of get_membership(), and when is_confirmed() becomes true.
  std::function<void()> handle_change = [] {};
  // Optional. Fails if the address under which this node's name is registered must not be replaced.
  std::function<Task<Status>(Address registered_address)> check_replacement;
  // Called once the log has all of saved.legacy_snapshot.
  std::function<void()> handle_import = [] {};
  // Called when a poll fails, unless the previous one failed for the same reason.
  std::function<void(const Error& error)> handle_poll_error = [](const Error&) {};
};

// As in the tree of the first stage, so that a relay's parents can be its sources. See LogStatus.
std::uint64_t compute_source_order(const Membership& membership, const NodeRecord& node);

// Keeps one node registered, and its log and Membership current. It polls a control node unless a
// relay supplies the log through LogPeers, and returns whatever that control node lacks. While no
// one answers, the last view stays in force.
class MembershipFollower : public StateMachine {
 public:
  MembershipFollower(HttpClient& client, MembershipFollowerOptions options);

  LogReplica& get_replica() { return replica_; }
  const CommandLog& get_log() const { return replica_.get_log(); }
  // Includes own_record, even before it is registered.
  const Membership& get_membership() const { return membership_; }
  // True once the node has had all that a control node had, since its start.
  bool is_confirmed() const { return is_confirmed_; }
  bool is_connected() const { return replica_.has_store_path(); }
  // True if etcd lacks records of this node that only an operator can import.
  bool has_unsigned_records() const {
    return has_refused_records_ || poller_.has_refused_commands();
  }

  // Serves control_routes::poll_log, await_command, export_records and get_cached_membership.
  void handle_request(HttpRequest request, HttpResponder responder);
  // For a starting relay, whose disk may be old or empty. Unless a control node answers at once, it
  // reads the logs of several encoders and relays. With an empty disk it also reads those of
  // archive nodes and a rig, since etcd may have lost the log too. Ends within 0.8 s.
  Task<Status> fetch_peer_logs();

  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct Waiter {
    std::function<bool()> condition;
    TaskTimer::Callback resume;
  };

  Task<Result<std::string>> await_command(std::string body);
  Task<Result<std::string>> serve_request(HttpRequest request);
  Task<Status> fetch_peer_log(NodeRecord peer);
  Task<Status> read_peer_log(NodeRecord peer, std::function<void(TimePoint, Status)> report);
  Task<Status> follow_store();
  Task<Status> poll_store();
  bool needs_import() const;
  ImportRequest make_import_request() const;
  Task<Status> import_records();
  Task<Status> register_node();
  bool needs_poll() const;
  // condition is checked after each change of the replica.
  Task<Status> wait_until(std::function<bool()> condition, Duration timeout);
  void set_store_connection(bool has_connection);
  void handle_log_change(const std::set<CommandKey>& keys);
  Task<Status> end_deferral();
  void publish_membership();
  void update_membership();
  void update_position();

  HttpClient& client_;
  MembershipFollowerOptions options_;
  NodeGroupClient control_nodes_;
  bool has_empty_disk_;
  LogReplica replica_;
  LogPoller poller_;
  MembershipView view_;
  Membership membership_;
  bool is_confirmed_ = false;
  bool is_coalescing_ = false, has_unpublished_nodes_ = false;
  int recent_change_count_ = 0;
  std::optional<std::uint64_t> import_digest_;  // The log's, at the last import.
  bool has_refused_records_ = false;
  std::vector<std::weak_ptr<Waiter>> waiters_;
  TaskTimer timer_;
  std::unique_ptr<TaskGroup> deferral_;  // Runs end_deferral() while the view defers a stage.
  TaskGroup tasks_;
};

}  // namespace voxcast
