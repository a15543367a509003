#include "harness/simulator/network/simulated_http.h"

#include "harness/simulator/network/process.h"

namespace voxcast::simulation {
namespace {

constexpr double transfer_rate_mbps = 5000;  // One core's TLS throughput.
constexpr std::size_t header_size = 150;

void send_reliably(Endpoint& source, Endpoint& destination, std::size_t body_size,
                   std::function<void()> deliver,
                   Duration retransmission_timeout = tcp_retransmission_timeout) {
  if (!source.can_reach(destination)) {
    return source.schedule_task(retransmission_timeout, [=, &source, &destination,
                                                         deliver = std::move(deliver)]() mutable {
      send_reliably(source, destination, body_size, std::move(deliver), 2 * retransmission_timeout);
    });
  }
  source.counters.sent_size += header_size + body_size;
  const Duration delay =
      source.get_backbone_delay(destination) + from_seconds(8e-6 * body_size / transfer_rate_mbps);
  destination.post_input(source.machine, source.machine.get_time() + delay, std::move(deliver));
}

}  // namespace

void SimulatedHttp::send_request(const Address& address, Role expected_role, HttpRequest request,
                                 Duration timeout, Callback callback) {
  const Caller caller{&endpoint_, endpoint_.get_run_index(), ++last_request_id_};
  sent_requests_[caller.request_id] = std::move(callback);
  endpoint_.schedule_task(timeout, [this, caller] {
    complete_request(caller.request_id, make_error(ErrorCode::Timeout, "the request timed out"));
  });
  const auto listener = endpoint_.fabric.listeners.find(address);
  if (listener == endpoint_.fabric.listeners.end() ||
      listener->second->identity.role != expected_role ||
      !check_server_name(listener->second->identity.name, request.server_name)) {
    return;
  }
  Endpoint& server = *listener->second;
  request.peer_role = endpoint_.identity.role;
  request.peer_name = endpoint_.identity.name;
  const std::size_t body_size = request.body.size();
  send_reliably(endpoint_, server, body_size,
                [&server, caller, request = std::move(request)]() mutable {
                  accept_request(server, caller, std::move(request));
                });
}

void SimulatedHttp::reset_requests() {
  for (const auto& [id, caller] : std::exchange(received_requests_, {})) {
    send_response(endpoint_, caller, make_error(ErrorCode::Unavailable, "connection reset"));
  }
}

void SimulatedHttp::accept_request(Endpoint& server, const Caller& caller, HttpRequest request) {
  if (!server.machine.is_powered) return;
  if (!server.get_process() || !server.get_process()->http.handler_) {
    return send_response(server, caller, make_error(ErrorCode::Unavailable, "connection refused"));
  }
  SimulatedHttp& http = server.get_process()->http;
  const std::uint64_t id = ++http.last_request_id_;
  http.received_requests_.emplace(id, caller);
  http.handler_(server.machine.get_local_time(), std::move(request),
                [&http, id](HttpResponse response) {
                  const auto entry = http.received_requests_.extract(id);
                  if (entry) send_response(http.endpoint_, entry.mapped(), std::move(response));
                });
}

void SimulatedHttp::send_response(Endpoint& server, const Caller& caller,
                                  Result<HttpResponse> response) {
  const std::size_t body_size = response ? response->body.size() : 0;
  send_reliably(server, *caller.endpoint, body_size,
                [caller, response = std::move(response)]() mutable {
                  if (caller.endpoint->get_run_index() != caller.run_index) return;
                  caller.endpoint->get_process()->http.complete_request(caller.request_id,
                                                                        std::move(response));
                });
}

void SimulatedHttp::complete_request(std::uint64_t request_id, Result<HttpResponse> response) {
  const auto entry = sent_requests_.extract(request_id);
  if (entry) entry.mapped()(endpoint_.machine.get_local_time(), std::move(response));
}

}  // namespace voxcast::simulation
