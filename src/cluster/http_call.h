#pragma once

#include "cluster/membership.h"
#include "core/task_timer.h"
#include "transport/http.h"

// Calls between nodes, in which an Error travels as an HTTP status and a text body.
namespace voxcast {

// For a question that any node can answer, so that a silent machine does not delay the caller.
inline constexpr Quorum first_answer_quorum = {.success_count = 1, .grace_period = 50ms};

struct HttpCall {
  std::string target;
  std::string body;  // Sent with POST, unless it is empty.
  Duration timeout = 2s;
  NodeName server_name;  // As in HttpRequest.
};

HttpResponse make_http_response(Result<std::string> body,
                                std::string content_type = "application/json");

// Returns the body of a successful response.
Task<Result<std::string>> call_node(HttpClient& client, Address address, Role role, HttpCall call);
// Fails with Unavailable unless the server's certificate has the role and the name of node.
Task<Result<std::string>> call_node(HttpClient& client, const NodeRecord& node, HttpCall call);

// Interchangeable nodes of one role.
class NodeGroupClient {
 public:
  NodeGroupClient(HttpClient& client, std::vector<Address> addresses, Role role);

  void add_address(Address address) { addresses_.push_back(std::move(address)); }

  // Tries each node once, starting with the last one that answered, until one succeeds or rejects
  // the request itself.
  Task<Result<std::string>> call_any_node(HttpCall call);

 private:
  HttpClient& client_;
  std::vector<Address> addresses_;
  Role role_;
  std::size_t preferred_index_ = 0;
};

}  // namespace voxcast
