#include "cluster/outbound/gateway_client.h"

#include <utility>

#include "cluster/http_call.h"
#include "cluster/outbound/gateway_routes.h"

namespace voxcast {
namespace {

constexpr Duration refresh_interval = 1s;

}  // namespace

GatewayClient::GatewayClient(HttpClient& client, TaskTimer& timer,
                             std::vector<Address> control_addresses)
    : client_(client), timer_(timer), control_addresses_(std::move(control_addresses)) {}

Task<Status> GatewayClient::refresh_routes() {
  std::vector<Task<Result<std::string>>> calls;
  calls.reserve(control_addresses_.size());
  for (const Address& address : control_addresses_)
    calls.push_back(call_node(client_, address, Role::Control, {gateway_routes::list_nodes}));
  const auto bodies = co_await gather_results(timer_, std::move(calls), first_answer_quorum);
  control_address_by_node_.clear();
  Status status = make_error(ErrorCode::Unavailable, "the cluster has no control node");
  for (std::size_t index = 0; index < bodies.size(); ++index) {
    if (!bodies[index]) {
      if (!status) status = bodies[index].error();
    } else if (const auto list = parse_message<OutboundNodeList>(as_byte_span(*bodies[index]))) {
      status = {};
      for (const OutboundNodeKey& key : list->keys)
        control_address_by_node_.emplace(key, control_addresses_[index]);
    }
  }
  co_return status;
}

Task<Status> GatewayClient::refresh_routes_after_failures() {
  while (true) {
    if (std::exchange(needs_refresh_, false)) std::ignore = co_await refresh_routes();
    co_await timer_.sleep_for(refresh_interval);
  }
}

void GatewayClient::send_request(const Address& address, Role expected_role, HttpRequest request,
                                 Duration timeout, Callback callback) {
  if (expected_role != Role::Rig && expected_role != Role::Encoder) {
    return client_.send_request(address, expected_role, std::move(request), timeout,
                                std::move(callback));
  }
  const Callback finish_request = [this, callback = std::move(callback)](
                                      TimePoint now, Result<HttpResponse> response) {
    if (response && response->status == gateway_routes::failure_status)
      response = make_error(ErrorCode::Unavailable, response->body);
    needs_refresh_ |= !response;
    callback(now, std::move(response));
  };
  const auto route = control_address_by_node_.find({address, expected_role});
  if (route == control_address_by_node_.end())
    return client_.send_request(address, expected_role, std::move(request), timeout,
                                finish_request);
  ForwardedRequest forwarded{address,        expected_role,  timeout,
                             request.method, request.target, request.body};
  if (signing_) {
    const Result<std::string> body = sign_request(signing_->signer, request, next_nonce_++);
    if (!body) {
      timer_.start_timer(0us,
                         [=](TimePoint now, const Error&) { finish_request(now, body.error()); });
      return;
    }
    forwarded.target = gateway_routes::signed_request;
    forwarded.body = *body;
  }
  const auto handle_response = [=, this](TimePoint now, Result<HttpResponse> response) {
    if (response && response->status == gateway_routes::misdirected_status)
      return client_.send_request(address, expected_role, request, timeout, finish_request);
    if (response && signing_) {
      // The node's own status is inside the signed body.
      response = response->status == HttpResponse().status
                     ? verify_response(signing_->signer, {expected_role, request.server_name},
                                       forwarded.body, response->body)
                     : make_error(ErrorCode::Unavailable, response->body);
    }
    finish_request(now, std::move(response));
  };
  client_.send_request(route->second, Role::Control,
                       {.method = "POST",
                        .target = gateway_routes::forward_request,
                        .body = gateway_routes::serialize_body(forwarded),
                        .headers = {{gateway_routes::server_name_header, request.server_name}}},
                       timeout, handle_response);
}

}  // namespace voxcast
