#pragma once

#include "cluster/http_call.h"
#include "cluster/outbound/gateway_client.h"
#include "config/cluster_config.h"
#include "control/membership_json.h"
#include "core/task_timer.h"
#include "transport/network.h"

namespace voxcast {

// An operator command's connection to a cluster, with an event loop of its own.
class OperatorClient {
 public:
  static Result<std::unique_ptr<OperatorClient>> create(const ClusterConfig& config);
  static Result<std::unique_ptr<OperatorClient>> create(const std::filesystem::path& config_path);

  const ClusterConfig& get_config() const { return config_; }
  const Credentials& get_credentials() const { return credentials_; }
  EventLoop& get_loop() { return loop_; }
  Network& get_network() { return *network_; }
  // Also reaches outbound-only nodes, after fetch_membership() or refresh_routes().
  GatewayClient& get_http_client() { return *gateway_client_; }
  TaskTimer& get_timer() { return timer_; }

  // Sends call to every address at once, and returns the answers in the same order.
  Task<std::vector<Result<std::string>>> call_nodes(std::vector<Address> addresses, Role role,
                                                    HttpCall call, Quorum quorum = {});

  Task<Result<Membership>> fetch_membership();
  // For use while etcd is down. Returns the nodes of the configuration, and those in the cached
  // memberships of the first nodes to answer, such as enrolled relays.
  Task<std::vector<NodeRecord>> fetch_cached_nodes();
  // target is one of control_routes.
  Task<Status> change_membership(std::string target, std::string body);
  Task<Result<std::string>> call_control_node(HttpCall call);

  // Runs the loop until task has ended.
  template <typename Outcome>
  Outcome run_task(Task<Outcome> task) {
    std::optional<Outcome> outcome;
    TaskGroup tasks;
    tasks.start_task(std::move(task), [&](Outcome result) { outcome = std::move(result); });
    while (!outcome) loop_.run_until([&] { return outcome.has_value(); }, 1h);
    return std::move(*outcome);
  }

 private:
  Task<Result<Membership>> fetch_membership_from(Address address);

  ClusterConfig config_;
  Credentials credentials_;
  EventLoop loop_;
  std::unique_ptr<Network> network_;
  std::vector<Address> control_addresses_;  // Starting with the node that answered last.
  std::vector<Address> foreign_addresses_;  // Of control nodes that run a second etcd.
  TaskTimer timer_;
  std::optional<GatewayClient> gateway_client_;
};

}  // namespace voxcast
