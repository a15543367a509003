#include "operator/api/api_router.h"

#include <algorithm>

#include <fmt/format.h>
#include <boost/algorithm/string.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/src.hpp>

#include "cluster/http_call.h"
#include "control/json_types.h"
#include "control/membership_json.h"

namespace voxcast {
namespace {

constexpr int unauthorized_status = 401, method_not_allowed_status = 405;

HttpResponse make_error_response(int status, const std::string& message) {
  HttpResponse response = make_json_response({{"error", message}});
  response.status = status;
  return response;
}

HttpResponse make_error_response(const Error& error) {
  const ErrorCode code = error.code == ErrorCode::LimitExceeded ? ErrorCode::Conflict : error.code;
  return make_error_response(make_http_response(make_error(code, "")).status, error.message);
}

Result<ApiRequest> parse_request(const ApiOperation& operation, HttpRequest request) {
  const auto url = boost::urls::parse_origin_form(request.target);
  if (!url) {
    return make_error(ErrorCode::InvalidInput,
                      "the query is malformed; percent-encode the values of its parameters");
  }
  ApiRequest parsed{.body = std::move(request.body)};
  for (const auto& parameter : url->encoded_params()) {
    if (parameter.key.empty() && !parameter.has_value) continue;
    const boost::urls::encoding_opts form_encoding(/*space_as_plus=*/true);
    const std::string name = parameter.key.decode(form_encoding);
    const std::string value = parameter.value.decode(form_encoding);
    const char* problem = nullptr;
    if (std::ranges::count(operation.required_parameters, name) == 0 &&
        std::ranges::count(operation.optional_parameters, name) == 0) {
      problem = "is unknown";
    } else if (value.empty()) {
      problem = "is empty";
    } else if (!parsed.parameters.emplace(name, value).second) {
      problem = "is given twice";
    }
    if (problem != nullptr) {
      return make_error(ErrorCode::InvalidInput,
                        fmt::format("query parameter {} {}", quote_text(name), problem));
    }
  }
  for (const std::string& name : operation.required_parameters) {
    if (parsed.parameters.contains(name)) continue;
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("query parameter {} is required", quote_text(name)));
  }
  return parsed;
}

}  // namespace

HttpResponse make_json_response(const nlohmann::json& document) {
  return {.body = dump_json(document)};
}

Result<nlohmann::json> parse_request_object(const std::string& body,
                                            const std::vector<std::string_view>& allowed_members) {
  Result<nlohmann::json> document = parse_json_value<nlohmann::json>(body);
  VOXCAST_RETURN_IF_ERROR(document);
  if (!document->is_object())
    return make_error(ErrorCode::InvalidInput, "the body must be a JSON object");
  for (const auto& member : document->items()) {
    if (std::ranges::count(allowed_members, member.key()) > 0) continue;
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("member {} is unknown; allowed members: {}",
                                  quote_text(member.key()), fmt::join(allowed_members, ", ")));
  }
  return document;
}

void ApiRouter::handle_request(HttpRequest request, HttpResponder responder) {
  const auto respond = [responder = std::move(responder)](Result<HttpResponse> result) {
    HttpResponse response = result ? *std::move(result) : make_error_response(result.error());
    response.headers["cache-control"] = "no-store";
    responder(std::move(response));
  };
  const std::string path = request.target.substr(0, request.target.find('?'));
  const ApiOperation* match = nullptr;
  std::vector<std::string> methods;
  for (const ApiOperation& operation : operations_) {
    if (operation.path != path) continue;
    methods.push_back(operation.method);
    if (operation.method == (request.method == "HEAD" ? "GET" : request.method)) match = &operation;
  }
  if (methods.empty())
    return respond(make_error(ErrorCode::NotFound, "no such path; see /api/v1/openapi.json"));
  if (match == nullptr) {
    const std::string allowed = boost::join(methods, ", ");
    HttpResponse response =
        make_error_response(method_not_allowed_status, fmt::format("{} takes {}", path, allowed));
    response.headers["allow"] = allowed;
    return respond(response);
  }
  const Result<ApiGrant> grant = match->scope ? authenticate_request(request) : ApiGrant();
  if (!grant) {
    HttpResponse response = make_error_response(unauthorized_status, grant.error().message);
    response.headers["www-authenticate"] = "Bearer";
    return respond(response);
  }
  if (match->scope && !grant->scopes.contains(*match->scope)) {
    return respond(make_error(ErrorCode::PermissionDenied,
                              fmt::format("the {} token lacks the scope {}", grant->name,
                                          get_scope_name(*match->scope))));
  }
  Result<ApiRequest> parsed = parse_request(*match, std::move(request));
  if (!parsed) return respond(parsed.error());
  parsed->scopes = grant->scopes;
  tasks_.start_task(match->run(*std::move(parsed)), respond);
}

Result<ApiGrant> ApiRouter::authenticate_request(const HttpRequest& request) const {
  constexpr std::string_view scheme = "Bearer ";
  const auto header = request.headers.find("authorization");
  const bool has_token =
      header != request.headers.end() && boost::istarts_with(header->second, scheme);
  return authenticate_(has_token ? boost::trim_copy(header->second.substr(scheme.size())) : "");
}

}  // namespace voxcast
