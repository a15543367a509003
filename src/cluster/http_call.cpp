#include "cluster/http_call.h"

#include <algorithm>
#include <array>

namespace voxcast {
namespace {

using ErrorStatus = std::pair<ErrorCode, int>;

constexpr int ok_status = 200;
constexpr int unavailable_status = 503;
// Errors that another node would repeat. Every other error is sent as unavailable_status.
constexpr std::array<ErrorStatus, 4> request_errors = {{{ErrorCode::InvalidInput, 400},
                                                        {ErrorCode::PermissionDenied, 403},
                                                        {ErrorCode::NotFound, 404},
                                                        {ErrorCode::Conflict, 409}}};

}  // namespace

HttpResponse make_http_response(Result<std::string> body, std::string content_type) {
  if (body) return {ok_status, std::move(content_type), std::move(*body)};
  const auto match = std::ranges::find(request_errors, body.error().code, &ErrorStatus::first);
  return {match == request_errors.end() ? unavailable_status : match->second, "text/plain",
          body.error().message};
}

Task<Result<std::string>> call_node(HttpClient& client, Address address, Role role, HttpCall call) {
  Completion<Result<HttpResponse>> completion;
  HttpRequest request{.method = call.body.empty() ? "GET" : "POST",
                      .target = std::move(call.target),
                      .body = std::move(call.body),
                      .server_name = std::move(call.server_name)};
  client.send_request(address, role, std::move(request), call.timeout, completion.make_callback());
  Result<HttpResponse> response = co_await completion;
  if (response && response->status == ok_status) co_return std::move(response->body);
  if (response) {
    const auto match = std::ranges::find(request_errors, response->status, &ErrorStatus::second);
    if (match != request_errors.end()) co_return make_error(match->first, response->body);
  }
  co_return make_error(ErrorCode::Unavailable,
                       std::string(get_role_name(role)) + " node " + format_address(address) +
                           ": " + (response ? response->body : response.error().message));
}

Task<Result<std::string>> call_node(HttpClient& client, const NodeRecord& node, HttpCall call) {
  call.server_name = node.name;
  return call_node(client, node.address, node.role, std::move(call));
}

NodeGroupClient::NodeGroupClient(HttpClient& client, std::vector<Address> addresses, Role role)
    : client_(client), addresses_(std::move(addresses)), role_(role) {}

Task<Result<std::string>> NodeGroupClient::call_any_node(HttpCall call) {
  Result<std::string> result = make_error(
      ErrorCode::Unavailable, "the cluster has no " + std::string(get_role_name(role_)) + " node");
  const std::size_t first_index = preferred_index_;
  for (std::size_t offset = 0; offset < addresses_.size(); ++offset) {
    const std::size_t index = (first_index + offset) % addresses_.size();
    result = co_await call_node(client_, addresses_[index], role_, call);
    if (result || result.error().code != ErrorCode::Unavailable) {
      preferred_index_ = index;
      break;
    }
  }
  co_return result;
}

}  // namespace voxcast
