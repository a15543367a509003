#pragma once

#include <map>
#include <vector>

#include "cluster/outbound/signed_call.h"
#include "core/task_timer.h"
#include "protocol/outbound_messages.h"
#include "transport/http.h"

namespace voxcast {

// Sends requests for outbound-only nodes through a control node, without their headers, and all
// other requests directly.
class GatewayClient : public HttpClient {
 public:
  GatewayClient(HttpClient& client, TaskTimer& timer, std::vector<Address> control_addresses);

  // Signs forwarded requests, and requires signed answers. first_nonce must differ between runs.
  void enable_signing(CallSigning signing, std::uint64_t first_nonce) {
    signing_ = std::move(signing);
    next_nonce_ = first_nonce;
  }

  // Asks the control nodes which nodes they forward to. Fails if none answers.
  Task<Status> refresh_routes();
  // Refreshes at once, and then after each failed request to a rig or an encoder. Never ends.
  Task<Status> refresh_routes_after_failures();

  void send_request(const Address& address, Role expected_role, HttpRequest request,
                    Duration timeout, Callback callback) override;

 private:
  HttpClient& client_;
  TaskTimer& timer_;
  std::vector<Address> control_addresses_;
  std::map<OutboundNodeKey, Address> control_address_by_node_;
  bool needs_refresh_ = true;
  std::optional<CallSigning> signing_;
  std::uint64_t next_nonce_ = 0;
};

}  // namespace voxcast
