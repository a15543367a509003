#include "cluster/outbound/gateway_agent.h"

#include <utility>

#include "cluster/http_call.h"

namespace voxcast {
namespace {

namespace routes = gateway_routes;

constexpr Duration retry_interval = 500ms;
constexpr Duration probe_interval = 10s;
// Added to the time for which a control node may hold a request.
constexpr Duration response_timeout = 1500ms;

}  // namespace

GatewayAgent::GatewayAgent(HttpClient& client, TaskTimer& timer, GatewayAgentOptions options)
    : client_(client), timer_(timer), options_(std::move(options)) {
  if (is_outbound_only()) start_polling();
  tasks_.start_task(probe_until_reachable());
}

Task<Status> GatewayAgent::probe_until_reachable() {
  NodeGroupClient control_nodes(client_, options_.control_addresses, Role::Control);
  const HttpCall call{routes::probe_node, format_address(options_.advertised_address),
                      routes::probe_timeout + response_timeout};
  while (true) {
    const Result<std::string> verdict = co_await control_nodes.call_any_node(call);
    if (verdict && (*verdict != routes::reachable_verdict) != is_outbound_only()) {
      options_.is_outbound_only = !is_outbound_only();
      options_.handle_verdict_change(is_outbound_only());
      if (is_outbound_only()) start_polling();
    }
    if (verdict && !is_outbound_only()) co_return Status();
    co_await timer_.sleep_for(verdict ? probe_interval : retry_interval);
  }
}

void GatewayAgent::start_polling() {
  for (const Address& address : options_.control_addresses)
    tasks_.start_task(poll_requests(address));
}

Task<Status> GatewayAgent::poll_requests(Address control_address) {
  const HttpCall call{routes::poll_requests, format_address(options_.advertised_address),
                      routes::max_poll_duration + response_timeout};
  while (is_outbound_only()) {
    const Result<std::string> body =
        co_await call_node(client_, control_address, Role::Control, call);
    if (auto batch =
            body ? parse_message<ForwardedRequestBatch>(as_byte_span(*body)) : std::nullopt) {
      for (ForwardedRequest& request : batch->requests)
        tasks_.start_task(serve_request(control_address, std::move(request)));
    } else {
      co_await timer_.sleep_for(retry_interval);
    }
  }
  co_return Status();
}

Task<HttpResponse> GatewayAgent::authenticate_and_route_request(ForwardedRequest request) {
  const CallSigning& signing = options_.signing;
  if (request.target == routes::signed_request) {
    const Result<HttpRequest> verified = verify_request(signing, request.body);
    if (!verified) co_return make_http_response(verified.error());
    HttpResponse response = co_await route_request(*verified);
    co_return make_http_response(sign_response(signing.signer, request.body, std::move(response)),
                                 "application/octet-stream");
  }
  if (request.peer_role == Role::Archive) {
    co_return make_http_response(make_error(
        ErrorCode::Unavailable, "the request of " + request.peer_name + " has no signature"));
  }
  const HttpRequest local_request{request.method, request.target, std::move(request.body),
                                  request.peer_role, request.peer_name};
  co_return co_await route_request(local_request);
}

Task<HttpResponse> GatewayAgent::route_request(HttpRequest local_request) {
  Completion<HttpResponse> completion;
  // The timer supplies the current time.
  timer_.start_timer(0us, [route_request = options_.route_request, local_request,
                           complete = completion.make_callback()](TimePoint now, const Error&) {
    route_request(now, local_request,
                  [=](HttpResponse response) { complete(now, std::move(response)); });
  });
  co_return co_await completion;
}

Task<Status> GatewayAgent::serve_request(Address control_address, ForwardedRequest request) {
  HttpResponse response = co_await authenticate_and_route_request(request);
  HttpCall call{routes::post_response,
                routes::serialize_body(ForwardedResponse{
                    request.request_id, static_cast<std::uint16_t>(response.status),
                    std::move(response.content_type), std::move(response.body)}),
                request.timeout};
  VOXCAST_CO_RETURN_IF_ERROR(
      co_await call_node(client_, control_address, Role::Control, std::move(call)));
  co_return Status();
}

}  // namespace voxcast
