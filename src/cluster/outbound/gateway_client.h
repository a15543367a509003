#pragma once

#include <map>
#include <vector>

#include "core/task_timer.h"
#include "transport/http.h"

namespace voxcast {

// Sends requests for outbound-only nodes through a control node, without their headers, and all
// other requests directly.
class GatewayClient : public HttpClient {
 public:
  GatewayClient(HttpClient& client, TaskTimer& timer, std::vector<Address> control_addresses);

  // Asks the control nodes which nodes they forward to. Fails if none answers.
  Task<Status> refresh_routes();
  // Never ends.
  Task<Status> refresh_routes_periodically();

  void send_request(const Address& address, Role expected_role, HttpRequest request,
                    Duration timeout, Callback callback) override;

 private:
  HttpClient& client_;
  TaskTimer& timer_;
  std::vector<Address> control_addresses_;
  std::map<Address, Address> control_address_by_node_;
};

}  // namespace voxcast
