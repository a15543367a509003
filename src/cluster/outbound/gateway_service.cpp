#include "cluster/outbound/gateway_service.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "cluster/http_call.h"

namespace voxcast {
namespace {

namespace routes = gateway_routes;

constexpr Duration node_expiry_timeout = 2 * routes::max_poll_duration;
constexpr Duration max_request_timeout = 5min;

HttpResponse make_failure_response(const Error& error) {
  return {routes::failure_status, "text/plain", error.message};
}

}  // namespace

void GatewayService::handle_request(TimePoint now, HttpRequest request, HttpResponder respond) {
  const Role role = request.peer_role;
  const std::string& target = request.target;
  const bool is_venue_node = role == Role::Rig || role == Role::Encoder;
  const bool is_caller = role == Role::Operator || role == Role::Archive;
  if (is_caller && target == routes::list_nodes) {
    respond({.content_type = "application/octet-stream", .body = list_nodes()});
  } else if (is_caller && target == routes::forward_request) {
    if (const Status status = forward_request(request, respond); !status)
      respond(make_failure_response(status.error()));
  } else if (is_venue_node && target == routes::post_response) {
    const Status status = accept_response(request);
    respond(status ? HttpResponse() : make_http_response(status.error()));
  } else if (is_venue_node && (target == routes::poll_requests || target == routes::probe_node)) {
    const Result<Address> address = parse_address(request.body);
    if (!address) return respond(make_http_response(address.error()));
    if (target == routes::poll_requests)
      return start_poll(now, *address, request, std::move(respond));
    tasks_.start_task(probe_node(*address, role, request.peer_name),
                      [respond](std::string verdict) {
                        respond({.content_type = "text/plain", .body = std::move(verdict)});
                      });
  } else {
    respond(make_http_response(
        make_error(ErrorCode::PermissionDenied,
                   fmt::format("role {} may not use {}", get_role_name(role), target))));
  }
}

// Outside the venue, a private address may belong to another node.
Task<std::string> GatewayService::probe_node(Address address, Role role, NodeName name) {
  const Result<std::string> identity =
      co_await call_node(client_, address, role, {routes::get_identity, "", routes::probe_timeout});
  if (!identity) co_return identity.error().message;
  if (identity->starts_with(name + " ")) co_return routes::reachable_verdict;
  co_return "another node answers at " + format_address(address);
}

void GatewayService::start_poll(TimePoint now, const Address& address, const HttpRequest& request,
                                HttpResponder respond) {
  const std::pair key(OutboundNodeKey{address, request.peer_role}, request.peer_name);
  OutboundNode& node = nodes_[key];
  node.poll_time = now;
  node.poll_responder = std::move(respond);
  if (!node.batch.requests.empty()) finish_poll(node);
  const auto check_timeouts = [this, key](TimePoint time, const Error&) {
    const auto entry = nodes_.find(key);
    if (entry == nodes_.end()) return;
    if (time >= entry->second.poll_time + routes::max_poll_duration) finish_poll(entry->second);
    if (time >= entry->second.poll_time + node_expiry_timeout) nodes_.erase(entry);
  };
  timer_.start_timer(routes::max_poll_duration, check_timeouts);
  timer_.start_timer(node_expiry_timeout, check_timeouts);
}

void GatewayService::finish_poll(OutboundNode& node) {
  std::erase_if(node.batch.requests, [this](const ForwardedRequest& request) {
    return !pending_requests_.contains(request.request_id);
  });
  if (!node.poll_responder) return;
  const HttpResponder respond = std::exchange(node.poll_responder, nullptr);
  respond({.content_type = "application/octet-stream",
           .body = routes::serialize_body(std::exchange(node.batch, {}))});
}

Status GatewayService::accept_response(const HttpRequest& request) {
  auto response = parse_message<ForwardedResponse>(as_byte_span(request.body));
  if (!response || response->status < 200 || response->status > 599)
    return make_error(ErrorCode::InvalidInput, "the body is not a valid ForwardedResponse");
  const auto entry = pending_requests_.find(response->request_id);
  if (entry == pending_requests_.end() || entry->second.node_name != request.peer_name) {
    return make_error(ErrorCode::NotFound, fmt::format("node \"{}\" has no pending request_id {}",
                                                       request.peer_name, response->request_id));
  }
  pending_requests_.extract(entry).mapped().respond(
      {response->status, std::move(response->content_type), std::move(response->body)});
  return {};
}

Status GatewayService::forward_request(const HttpRequest& request, const HttpResponder& respond) {
  auto forwarded = parse_message<ForwardedRequest>(as_byte_span(request.body));
  if (!forwarded)
    return make_error(ErrorCode::InvalidInput, "the body is not a valid ForwardedRequest");
  const OutboundNodeKey key{forwarded->address, forwarded->expected_role};
  const auto first_entry = nodes_.lower_bound({key, ""});
  if (first_entry == nodes_.end() || first_entry->first.first != key)
    return make_error(ErrorCode::Unavailable, "the node is not connected to the control node");
  const auto name = request.headers.find(routes::server_name_header);
  const bool has_name = name != request.headers.end() && !name->second.empty();
  const auto entry = has_name ? nodes_.find({key, name->second}) : first_entry;
  if (entry == nodes_.end()) {
    respond({routes::misdirected_status, "text/plain", "another node has this address"});
    return {};
  }
  if (pending_requests_.size() >= max_pending_request_count) {
    return make_error(ErrorCode::LimitExceeded,
                      fmt::format("{} forwarded requests are pending", pending_requests_.size()));
  }
  const std::uint64_t request_id = forwarded->request_id = next_request_id_++;
  forwarded->peer_role = request.peer_role;
  forwarded->peer_name = request.peer_name;
  OutboundNode& node = entry->second;
  pending_requests_[request_id] = {entry->first.second, respond};
  timer_.start_timer(std::clamp(forwarded->timeout, Duration::zero(), max_request_timeout),
                     [this, request_id](TimePoint, const Error& error) {
                       if (const auto pending = pending_requests_.extract(request_id))
                         pending.mapped().respond(make_failure_response(error));
                     });
  node.batch.requests.push_back(*std::move(forwarded));
  finish_poll(node);
  return {};
}

std::string GatewayService::list_nodes() const {
  OutboundNodeList list;
  for (const auto& [key, node] : nodes_) list.keys.push_back(key.first);
  return routes::serialize_body(list);
}

}  // namespace voxcast
