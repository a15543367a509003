#include "operator/dashboard_server.h"

#include <chrono>

#include <fmt/format.h>

#include "cluster/topology.h"
#include "config/credential_directory.h"
#include "control/json_types.h"
#include "node/metrics_format.h"
#include "node/roles/roles.h"
#include "node/web_assets.h"
#include "operator/alarms.h"
#include "operator/api/api_operations.h"
#include "runtime/clock.h"
#include "security/openssl.h"

namespace voxcast {
namespace {

constexpr Duration poll_interval = 1s;

double get_unix_time_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace

std::string make_dashboard_token(const OperatorClient& client, DashboardAccess access) {
  const std::string_view purpose =
      access == DashboardAccess::Control ? "dashboard control token" : "dashboard read token";
  const HmacDigest digest = compute_hmac_sha256(
      as_byte_span(client.get_credentials().own.private_key_pem), as_byte_span(purpose));
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(16), ""));
}

DashboardServer::DashboardServer(OperatorClient& client)
    : client_(client),
      membership_(make_initial_membership(client.get_config())),
      router_(std::bind_front(&DashboardServer::authenticate_token, this)) {}

Result<std::string> DashboardServer::open_listener(const WebListenerOptions& options) {
  Result<HttpHandler> assets = load_web_assets(get_web_asset_directory(), "/dashboard/index.html");
  VOXCAST_RETURN_IF_ERROR(assets);
  const Result<std::uint16_t> port = client_.get_network().open_web_listener(options);
  VOXCAST_RETURN_IF_ERROR(port);
  client_.get_network().add_web_route("/", std::move(*assets));
  router_.add_operation({"GET", "/api/v1/status", ApiScope::ReadStatus,
                         std::bind_front(&DashboardServer::serve_status, this)});
  router_.add_operation({"GET", "/metrics", ApiScope::ReadStatus,
                         std::bind_front(&DashboardServer::serve_metrics, this)});
  router_.add_operation({"GET",
                         "/api/v1/stages/preview",
                         ApiScope::ReadPreviews,
                         std::bind_front(&DashboardServer::serve_preview, this),
                         {"stage"}});
  add_api_operations(router_, client_, reports_, [this]() -> Result<std::vector<NodeRecord>> {
    VOXCAST_RETURN_IF_ERROR(check_started());
    return membership_.nodes;
  });
  for (const char* prefix : {"/api/", "/metrics"}) {
    client_.get_network().add_web_route(
        prefix, [this](TimePoint, HttpRequest request, HttpResponder responder) {
          router_.handle_request(std::move(request), std::move(responder));
        });
  }
  tasks_.start_task(poll_membership());
  tasks_.start_task(poll_timings());
  return fmt::format("{}://{}/#token={}", options.certificate_path.empty() ? "http" : "https",
                     format_address({options.listen_address.host, *port}),
                     make_dashboard_token(client_, DashboardAccess::Control));
}

// A loop of its own, so that a timeout of the control nodes does not delay the status.
Task<Status> DashboardServer::poll_membership() {
  while (true) {
    Result<Membership> membership = co_await client_.fetch_membership();
    const bool is_first_answer =
        !std::exchange(has_control_quorum_, membership.has_value()).has_value();
    if (membership) membership_ = std::move(*membership);
    if (is_first_answer && !membership) membership_.nodes = co_await client_.fetch_cached_nodes();
    if (is_first_answer) tasks_.start_task(poll_status());
    co_await client_.get_timer().sleep_for(poll_interval);
  }
}

Task<Status> DashboardServer::poll_status() {
  while (true) {
    nlohmann::json nodes = co_await collect_node_statuses(client_, membership_.nodes);
    // A page must not show a state with the change time of an earlier one.
    const auto is_outdated = [&](const StageRecord& stage) {
      return get_applied_state(stage, nodes) != stage.state;
    };
    if (has_control_quorum_ == true && std::ranges::any_of(membership_.stages, is_outdated)) {
      if (Result<Membership> membership = co_await client_.fetch_membership())
        membership_ = std::move(*membership);
    }
    last_status_ = history_.add_status(
        summarize_cluster(membership_.stages, std::move(nodes), has_control_quorum_ == true),
        get_unix_time_seconds());
    for (nlohmann::json& summary : last_status_["stages"]) {
      const StageRecord* stage = find_stage(membership_, summary["name"].get<StageName>());
      summary["state_change_time"] = stage != nullptr ? stage->state_change_time : ClusterTime();
      summary["phases"] = phase_monitor_.describe_phases(summary["name"].get<StageName>());
    }
    co_await client_.get_timer().sleep_for(poll_interval);
  }
}

Task<Status> DashboardServer::poll_timings() {
  while (true) {
    co_await client_.get_timer().sleep_for(poll_interval);
    phase_monitor_.poll_nodes(get_monotonic_time(), membership_);
  }
}

Result<ApiGrant> DashboardServer::authenticate_token(std::string_view token) const {
  if (ApiTokenStore::has_token_prefix(token)) {
    const CredentialDirectory credentials{client_.get_config().credentials_directory};
    return ApiTokenStore(credentials.get_api_tokens())
        .verify_token(token,
                      std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()));
  }
  const auto has_access = [&](DashboardAccess access) {
    return is_equal_in_constant_time(as_byte_span(token),
                                     as_byte_span(make_dashboard_token(client_, access)));
  };
  if (has_access(DashboardAccess::Read))
    return ApiGrant{"read-only", {ApiScope::ReadStatus, ApiScope::ReadPreviews}};
  if (!has_access(DashboardAccess::Control)) {
    return make_error(
        ErrorCode::PermissionDenied,
        "the access token is missing or wrong; open the whole link that `voxcast "
        "dashboard` or `voxcast up` prints, or send a token of `voxcast token create` as "
        "Authorization: Bearer TOKEN");
  }
  ApiGrant grant{"dashboard"};
  for (std::size_t index = 0; index < api_scope_names.size(); ++index)
    grant.scopes.insert(static_cast<ApiScope>(index));
  return grant;
}

Status DashboardServer::check_started() const {
  if (!last_status_.is_null()) return {};
  return make_error(ErrorCode::Unavailable, "the dashboard server is starting");
}

ApiResult DashboardServer::serve_status(ApiRequest request) {
  VOXCAST_CO_RETURN_IF_ERROR(check_started());
  last_status_["server_time_seconds"] = get_unix_time_seconds();
  last_status_["can_change_stages"] = request.scopes.contains(ApiScope::ControlStages);
  co_return make_json_response(last_status_);
}

ApiResult DashboardServer::serve_metrics(ApiRequest /*request*/) {
  VOXCAST_CO_RETURN_IF_ERROR(check_started());
  co_return make_http_response(format_alarm_metrics(last_status_["alarms"], last_status_["nodes"]) +
                                   phase_monitor_.format_metrics(),
                               metrics_content_type);
}

ApiResult DashboardServer::serve_preview(ApiRequest request) {
  VOXCAST_CO_RETURN_IF_ERROR(check_started());
  const StageName stage_name = request.get_parameter("stage");
  nlohmann::json encoder_name;
  for (const nlohmann::json& stage : last_status_["stages"]) {
    if (stage["name"] == stage_name) encoder_name = stage["primary_encoder"];
  }
  std::optional<Address> address;
  for (const nlohmann::json& node : last_status_["nodes"]) {
    if (node["name"] == encoder_name) address = node["address"].get<Address>();
  }
  if (!address)
    co_return make_error(ErrorCode::NotFound,
                         fmt::format("no encoder runs stage {}", quote_text(stage_name)));
  Result<std::string> image = co_await call_node(
      client_.get_http_client(), *address, Role::Encoder,
      {.target = preview_route, .body = stage_name, .server_name = encoder_name.get<NodeName>()});
  VOXCAST_CO_RETURN_IF_ERROR(image);
  co_return make_http_response(std::move(image), "image/png");
}

}  // namespace voxcast
