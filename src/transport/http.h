#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "core/address.h"
#include "core/identity.h"
#include "core/time.h"

// Requests and responses between nodes, over HTTPS with cluster certificates or in the simulator.
// Callbacks run on the thread of the state machine that made the call, never during the call.
namespace voxcast {

// On every node. The only route that works between different node protocol versions.
inline constexpr const char* status_route = "/status";

using HttpHeaders = std::map<std::string, std::string>;  // Received names are in lower case.

struct HttpRequest {
  std::string method = "GET";
  std::string target;  // Path and query.
  std::string body;
  Role peer_role = Role::Viewer;  // Set by the server, from the client's verified certificate.
  NodeName peer_name;
  HttpHeaders headers;
  // The name that the server's certificate must have; empty if any node of the role may answer.
  NodeName server_name;
};

struct HttpResponse {
  int status = 200;
  std::string content_type = "application/json";
  std::string body;
  HttpHeaders headers;
  // If set, a server sends this instead of body, without a copy for each connection.
  std::shared_ptr<const std::string> shared_body;
};

// A machine may inherit another node's address, so only its certificate identifies it.
inline Status check_server_name(const NodeName& name, const NodeName& expected_name) {
  if (expected_name.empty() || name == expected_name) return {};
  return make_error(ErrorCode::PermissionDenied,
                    "node \"" + name + "\" answers at the address of \"" + expected_name + "\"");
}

class HttpClient {
 public:
  using Callback = std::function<void(TimePoint now, Result<HttpResponse> response)>;

  virtual ~HttpClient() = default;
  // Calls callback exactly once, unless this client is destroyed first. The request fails unless
  // the server's certificate has expected_role and request.server_name. After a timeout the server
  // may still execute it.
  virtual void send_request(const Address& address, Role expected_role, HttpRequest request,
                            Duration timeout, Callback callback) = 0;
};

// Call at most once, during the handler or later.
using HttpResponder = std::function<void(HttpResponse response)>;
using HttpHandler =
    std::function<void(TimePoint now, HttpRequest request, HttpResponder responder)>;

}  // namespace voxcast
