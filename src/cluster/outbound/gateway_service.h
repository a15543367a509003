#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "cluster/membership.h"
#include "cluster/outbound/gateway_routes.h"
#include "core/task_timer.h"
#include "transport/http.h"

namespace voxcast {

// Serves gateway_routes.h on a control node.
class GatewayService : public StateMachine {
 public:
  static constexpr std::size_t max_pending_request_count = 4096;

  // first_request_id must differ between runs, since a response may outlive the process.
  GatewayService(HttpClient& client, std::uint64_t first_request_id)
      : client_(client), next_request_id_(first_request_id) {}

  void handle_request(TimePoint now, HttpRequest request, HttpResponder respond);
  void handle_timeout(TimePoint now) override { timer_.handle_timeout(now); }
  TimePoint get_next_timeout() const override { return timer_.get_next_timeout(); }
  bool is_connected(const NodeRecord& node) const {
    return nodes_.contains({{node.address, node.role}, node.name});
  }

 private:
  struct OutboundNode {
    TimePoint poll_time;
    HttpResponder poll_responder;  // Empty between polls.
    ForwardedRequestBatch batch;
  };

  struct PendingRequest {
    NodeName node_name;
    HttpResponder respond;
  };

  Task<std::string> probe_node(Address address, Role role, NodeName name);
  void start_poll(TimePoint now, const Address& address, const HttpRequest& request,
                  HttpResponder respond);
  void finish_poll(OutboundNode& node);
  Status accept_response(const HttpRequest& request);
  Status forward_request(const HttpRequest& request, const HttpResponder& respond);
  std::string list_nodes() const;

  HttpClient& client_;
  std::uint64_t next_request_id_;
  // The name is part of the key, so that no node can occupy the route of another.
  std::map<std::pair<OutboundNodeKey, NodeName>, OutboundNode> nodes_;
  std::map<std::uint64_t, PendingRequest> pending_requests_;
  TaskTimer timer_;
  TaskGroup tasks_;
};

}  // namespace voxcast
