#pragma once

#include "control/log/log_server.h"
#include "control/membership_view.h"
#include "control/stage_service.h"
#include "transport/http.h"

namespace voxcast {

struct ControlServiceOptions {
  NodeName name;
  Membership configuration;  // What an empty store is filled with.
  DocumentSigner signer;
  std::uint64_t seed = 0;  // Must differ for each start of each control node.
  std::function<Duration()> get_wall_time = [] { return 0us; };
  // Optional. Without it, the other control nodes notice a change within 400 ms.
  HttpClient* client = nullptr;
};

// Serves control_routes.h from a KeyValueStore, and enforces what each role may read and change.
class ControlService : public StateMachine {
 public:
  ControlService(KeyValueStore& store, ControlServiceOptions options);

  void handle_request(HttpRequest request, HttpResponder responder);
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

  // The outcome of the last read of the store, which needs a quorum.
  const Status& get_store_status() const { return log_store_.get_status(); }
  const CommandLog& get_log() const { return log_store_.get_log(); }
  const Membership& get_membership() const { return view_.get_membership(); }
  Task<Status> remove_expired_node(NodeName name);
  // Registers node, which is this control node, whenever the store lacks it. Never ends.
  Task<Status> keep_node_registered(NodeRecord node);

 private:
  Task<Result<std::string>> serve_request(HttpRequest request);
  Task<Result<std::string>> poll_log(std::string body);
  Task<Result<std::string>> revoke_tickets(std::string body);
  Task<Status> change_nodes(HttpRequest request);
  Task<Status> register_node(NodeRecord node);
  // The registrations of one compute_node_change_interval() become one batch.
  Task<Status> wait_for_registration_turn();
  void start_registration_interval();
  Task<Result<std::string>> execute_archive_transaction(std::string body);
  void handle_change(const std::set<CommandKey>& keys);
  void notify_control_nodes();
  Task<Status> notify_control_node(NodeRecord node);
  Duration get_command_time() const;

  KeyValueStore& store_;
  ControlServiceOptions options_;
  TaskTimer timer_;
  LogStore log_store_;
  MembershipView view_;
  LogServer log_server_;
  StageService stage_service_;
  // The control nodes with a notification in flight, and whether each needs another.
  std::map<NodeName, bool> pending_notifications_;
  std::optional<std::vector<TaskTimer::Callback>> registration_waiters_;  // Set in an interval.
  TaskGroup tasks_;
};

}  // namespace voxcast
