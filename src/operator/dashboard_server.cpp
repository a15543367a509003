#include "operator/dashboard_server.h"

#include <chrono>

#include <fmt/format.h>

#include "cluster/topology.h"
#include "control/json_types.h"
#include "node/metrics_format.h"
#include "node/roles/roles.h"
#include "node/web_assets.h"
#include "operator/alarms.h"
#include "operator/stage_control.h"
#include "runtime/clock.h"
#include "security/openssl.h"

namespace voxcast {
namespace {

constexpr Duration poll_interval = 1s;

bool has_access_token(const HttpRequest& request, const std::string& access_token) {
  const auto header = request.headers.find("authorization");
  return header != request.headers.end() &&
         is_equal_in_constant_time(as_byte_span(header->second),
                                   as_byte_span("Bearer " + access_token));
}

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
    : client_(client), membership_(make_initial_membership(client.get_config())) {}

Result<std::string> DashboardServer::open_listener(const WebListenerOptions& options) {
  Result<HttpHandler> assets = load_web_assets(get_web_asset_directory(), "/dashboard/index.html");
  VOXCAST_RETURN_IF_ERROR(assets);
  const Result<std::uint16_t> port = client_.get_network().open_web_listener(options);
  VOXCAST_RETURN_IF_ERROR(port);
  client_.get_network().add_web_route("/", std::move(*assets));
  using enum DashboardAccess;
  add_data_route("/api/status", Read, "application/json", &DashboardServer::produce_status);
  add_data_route("/api/preview", Read, "image/png", &DashboardServer::produce_preview);
  add_data_route("/api/stage", Control, "text/plain", &DashboardServer::change_stage_state);
  add_data_route("/metrics", Read, metrics_content_type, &DashboardServer::produce_metrics);
  tasks_.start_task(poll_membership());
  tasks_.start_task(poll_timings());
  return fmt::format("{}://{}/#token={}", options.certificate_path.empty() ? "http" : "https",
                     format_address({options.listen_address.host, *port}),
                     make_dashboard_token(client_, Control));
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

void DashboardServer::add_data_route(const std::string& path, DashboardAccess access,
                                     const std::string& content_type, Producer producer) {
  client_.get_network().add_web_route(path, [=, this](TimePoint, HttpRequest request,
                                                      const HttpResponder& respond) {
    const auto refuse = [&](ErrorCode code, const char* message) {
      respond(make_http_response(make_error(code, message)));
    };
    const bool has_control_access =
        has_access_token(request, make_dashboard_token(client_, DashboardAccess::Control));
    if (!has_control_access) {
      if (!has_access_token(request, make_dashboard_token(client_, DashboardAccess::Read)))
        return refuse(ErrorCode::PermissionDenied,
                      "the access token is missing or wrong; open the whole link that `voxcast "
                      "dashboard` or `voxcast up` prints");
      if (access != DashboardAccess::Read)
        return refuse(ErrorCode::PermissionDenied, "the access token is read-only");
    }
    if (last_status_.is_null())
      return refuse(ErrorCode::Unavailable, "the dashboard server is starting");
    // produce_status() does not suspend, so it reports this request's access.
    last_status_["can_change_stages"] = has_control_access;
    tasks_.start_task((this->*producer)(std::move(request.body)), [=](Result<std::string> body) {
      respond(make_http_response(std::move(body), content_type));
    });
  });
}

Task<Result<std::string>> DashboardServer::produce_status(std::string /*body*/) {
  last_status_["server_time_seconds"] = get_unix_time_seconds();
  co_return dump_json(last_status_);
}

Task<Result<std::string>> DashboardServer::produce_metrics(std::string /*body*/) {
  co_return format_alarm_metrics(last_status_["alarms"], last_status_["nodes"]) +
      phase_monitor_.format_metrics();
}

Task<Result<std::string>> DashboardServer::change_stage_state(std::string body) {
  const auto change = convert_json(body, [](const nlohmann::json& json) {
    std::optional<StageCondition> condition;
    if (json.contains("expected_change_time")) {
      condition = StageCondition{json["expected_change_time"].get<ClusterTime>(),
                                 json.value("allows_same_show", false)};
      if (json.contains("deadline_seconds")) {
        const double remaining_s = json["deadline_seconds"].get<double>() - get_unix_time_seconds();
        condition->deadline =
            get_monotonic_time() + from_seconds(std::clamp(remaining_s, 0.0, 60.0));
      }
    }
    return std::tuple(json.at("name").get<StageName>(), json.at("state").get<StageState>(),
                      condition);
  });
  VOXCAST_CO_RETURN_IF_ERROR(change);
  const auto& [name, state, condition] = *change;
  VOXCAST_CO_RETURN_IF_ERROR(co_await set_stage_state(client_, name, state, condition));
  co_return std::string();
}

Task<Result<std::string>> DashboardServer::produce_preview(StageName stage_name) {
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
  co_return co_await call_node(
      client_.get_http_client(), *address, Role::Encoder,
      {.target = preview_route, .body = stage_name, .server_name = encoder_name.get<NodeName>()});
}

}  // namespace voxcast
