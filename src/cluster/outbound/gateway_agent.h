#pragma once

#include <functional>
#include <vector>

#include "cluster/outbound/gateway_routes.h"
#include "cluster/outbound/signed_call.h"
#include "core/task_timer.h"
#include "transport/http.h"

namespace voxcast {

struct GatewayAgentOptions {
  std::vector<Address> control_addresses;
  Address advertised_address;
  bool is_outbound_only = false;  // The last verdict of an earlier run.
  std::function<void(bool is_outbound_only)> handle_verdict_change;
  HttpHandler route_request;
  CallSigning signing;
};

// Runs on a rig or an encoder. It asks a control node to connect to this node, and repeats that
// until it succeeds. While it fails, the agent fetches this node's requests from every control
// node.
class GatewayAgent {
 public:
  GatewayAgent(HttpClient& client, TaskTimer& timer, GatewayAgentOptions options);

  bool is_outbound_only() const { return options_.is_outbound_only; }

 private:
  Task<Status> probe_until_reachable();
  void start_polling();
  Task<Status> poll_requests(Address control_address);
  Task<Status> serve_request(Address control_address, ForwardedRequest request);
  Task<HttpResponse> authenticate_and_route_request(ForwardedRequest request);
  Task<HttpResponse> route_request(HttpRequest local_request);

  HttpClient& client_;
  TaskTimer& timer_;
  GatewayAgentOptions options_;
  TaskGroup tasks_;
};

}  // namespace voxcast
