#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "core/task.h"
#include "operator/api/api_token.h"
#include "transport/http.h"

namespace voxcast {

struct ApiRequest {
  std::map<std::string, std::string> parameters;  // Of the query, decoded.
  std::string body;
  std::set<ApiScope> scopes;  // Of its token.

  // Returns an empty string for a missing parameter.
  std::string get_parameter(const std::string& name) const {
    const auto entry = parameters.find(name);
    return entry != parameters.end() ? entry->second : "";
  }
};

using ApiResult = Task<Result<HttpResponse>>;

struct ApiOperation {
  std::string method;
  std::string path;
  std::optional<ApiScope> scope;  // None if it needs no token.
  std::function<ApiResult(ApiRequest)> run;
  std::vector<std::string> required_parameters = {};
  std::vector<std::string> optional_parameters = {};
};

HttpResponse make_json_response(const nlohmann::json& document);
// Parses a JSON object that has no members but allowed_members.
Result<nlohmann::json> parse_request_object(const std::string& body,
                                            const std::vector<std::string_view>& allowed_members);

// Checks the path, method, token and parameters of each request, runs its operation, and turns an
// Error into a JSON response. docs/openapi.json describes the operations.
class ApiRouter {
 public:
  using Authenticator = std::function<Result<ApiGrant>(std::string_view token)>;

  explicit ApiRouter(Authenticator authenticate) : authenticate_(std::move(authenticate)) {}

  void add_operation(ApiOperation operation) { operations_.push_back(std::move(operation)); }
  void handle_request(HttpRequest request, HttpResponder responder);

 private:
  Result<ApiGrant> authenticate_request(const HttpRequest& request) const;

  Authenticator authenticate_;
  std::vector<ApiOperation> operations_;
  TaskGroup tasks_;
};

}  // namespace voxcast
