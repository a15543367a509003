#include "operator/api/api_operations.h"

#include <algorithm>
#include <charconv>
#include <chrono>

#include <fmt/format.h>

#include "cluster/topology.h"
#include "config/stage_settings_json.h"
#include "control/json_types.h"
#include "operator/api/openapi_document.h"
#include "operator/cue_control.h"
#include "operator/membership_change.h"
#include "operator/stage_control.h"
#include "operator/ticket_control.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;

constexpr double max_deadline_delay_s = 60;

Json describe_stage(const StageRecord& stage) {
  return {{"name", stage.name},
          {"state", stage.state},
          {"state_change_time", stage.state_change_time},
          {"settings", Json::parse(format_stage_settings_json(stage))}};
}

ApiResult get_openapi_document(ApiRequest /*request*/) {
  co_return HttpResponse{.body = std::string(openapi_document)};
}

ApiResult list_stages(OperatorClient& client, ApiRequest /*request*/) {
  const Result<Membership> membership = co_await fetch_membership_with_retries(client);
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  Json stages = Json::array();
  for (const StageRecord& stage : membership->stages) stages.push_back(describe_stage(stage));
  co_return make_json_response({{"stages", std::move(stages)}});
}

ApiResult configure_stage(OperatorClient& client, ApiRequest request) {
  const StageName name = request.get_parameter("stage");
  VOXCAST_CO_RETURN_IF_ERROR(validate_stage_name(name));
  const Result<Membership> membership = co_await fetch_membership_with_retries(client);
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  const StageRecord* stored = find_stage(*membership, name);
  StageRecord stage = stored != nullptr ? *stored : StageRecord{name, StageState::Rehearsal};
  VOXCAST_CO_RETURN_IF_ERROR(apply_stage_settings_json(request.body, stage));
  VOXCAST_CO_RETURN_IF_ERROR(co_await apply_stage_settings(client, stage));
  co_return HttpResponse{.body = format_stage_settings_json(stage)};
}

ApiResult delete_stage(OperatorClient& client, ApiRequest request) {
  VOXCAST_CO_RETURN_IF_ERROR(co_await remove_stage(client, request.get_parameter("stage")));
  co_return make_json_response(Json::object());
}

Result<std::optional<StageCondition>> parse_condition(const Json& body) {
  if (!body.contains("expected_change_time")) {
    if (body.size() == 1) return std::optional<StageCondition>();
    return make_error(ErrorCode::InvalidInput,
                      "allows_same_show and deadline_seconds need expected_change_time");
  }
  const Json deadline = body.value("deadline_seconds", Json());
  const Json allows_same_show = body.value("allows_same_show", Json(false));
  if (!body["expected_change_time"].is_number_integer() || !allows_same_show.is_boolean() ||
      !(deadline.is_null() || deadline.is_number())) {
    return make_error(ErrorCode::InvalidInput,
                      "expected_change_time must be an integer, allows_same_show a Boolean and "
                      "deadline_seconds a number");
  }
  StageCondition condition{body["expected_change_time"].get<ClusterTime>(),
                           allows_same_show.get<bool>()};
  if (!deadline.is_null()) {
    const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
    condition.deadline =
        get_monotonic_time() +
        from_seconds(std::clamp(deadline.get<double>() - now.count(), 0.0, max_deadline_delay_s));
  }
  return std::optional(condition);
}

ApiResult change_stage_state(OperatorClient& client, ApiRequest request) {
  const Result<Json> body = parse_request_object(
      request.body, {"state", "expected_change_time", "allows_same_show", "deadline_seconds"});
  VOXCAST_CO_RETURN_IF_ERROR(body);
  const Json name = body->value("state", Json());
  const std::optional<StageState> state =
      name.is_string() ? parse_stage_state(name.get<std::string>()) : std::nullopt;
  if (!state) {
    co_return make_error(ErrorCode::InvalidInput,
                         fmt::format("state is {}; expected one of rehearsal, live, hold, ended",
                                     name.is_primitive() ? dump_json(name) : name.type_name()));
  }
  const auto condition = parse_condition(*body);
  VOXCAST_CO_RETURN_IF_ERROR(condition);
  VOXCAST_CO_RETURN_IF_ERROR(
      co_await set_stage_state(client, request.get_parameter("stage"), *state, *condition));
  co_return make_json_response({{"state", *state}});
}

ApiResult add_revocations(OperatorClient& client, ApiRequest request) {
  const Result<Json> body = parse_request_object(request.body, {"tickets"});
  VOXCAST_CO_RETURN_IF_ERROR(body);
  const Json tickets = body->value("tickets", Json());
  if (!tickets.is_array() || !std::ranges::all_of(tickets, &Json::is_string))
    co_return make_error(ErrorCode::InvalidInput, "tickets must be an array of strings");
  const std::vector<Revocation> revocations =
      make_revocations(client.get_config(), tickets.get<std::vector<std::string>>());
  const auto unreachable_relays = co_await revoke_tickets(client, revocations);
  VOXCAST_CO_RETURN_IF_ERROR(unreachable_relays);
  Json ids = Json::array();
  for (const Revocation& revocation : revocations) ids.push_back(revocation.ticket_id);
  co_return make_json_response({{"ticket_ids", ids}, {"unreachable_relays", *unreachable_relays}});
}

ApiResult add_cue(OperatorClient& client, Result<std::vector<NodeRecord>> nodes,
                  ApiRequest request) {
  const Result<Json> body = parse_request_object(
      request.body, {"text", "channel", "duration_seconds", "delay_seconds", "capture_time_us"});
  VOXCAST_CO_RETURN_IF_ERROR(body);
  CueRequest cue_request{.stage = request.get_parameter("stage")};
  const Json text = body->value("text", Json());
  const Json channel = body->value("channel", Json(cue_request.channel));
  const Json duration = body->value("duration_seconds", Json(cue_request.duration_s));
  const Json delay = body->value("delay_seconds", Json(cue_request.delay_s));
  const Json time = body->value("capture_time_us", Json());
  if (!text.is_string() || !channel.is_string() || !duration.is_number() || !delay.is_number() ||
      !(time.is_null() || (time.is_number_integer() && !body->contains("delay_seconds")))) {
    co_return make_error(
        ErrorCode::InvalidInput,
        "text and channel must be strings, duration_seconds and delay_seconds numbers, "
        "and capture_time_us an integer that excludes delay_seconds");
  }
  cue_request = {cue_request.stage, channel, text, duration, delay, {}};
  if (!time.is_null()) cue_request.capture_time = time.get<ClusterTime>();
  VOXCAST_CO_RETURN_IF_ERROR(nodes);
  const Result<Cue> cue = co_await send_cue(client, *std::move(nodes), std::move(cue_request));
  VOXCAST_CO_RETURN_IF_ERROR(cue);
  co_return make_json_response({{"capture_time_us", cue->capture_time}});
}

Result<ReportRequest> parse_report_request(ReportKind kind, const ApiRequest& request) {
  const std::string format = request.get_parameter("format");
  if (!format.empty() && format != "json" && format != "csv") {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("format is {}; expected json or csv", quote_text(format)));
  }
  ReportRequest parsed{.kind = kind,
                       .ticket_id = request.get_parameter("id"),
                       .stage = request.get_parameter("stage"),
                       .is_csv = format == "csv"};
  if (const std::string show = request.get_parameter("show"); !show.empty()) {
    const char* end = show.data() + show.size();
    const auto result = std::from_chars(show.data(), end, parsed.show_id.emplace());
    if (result.ptr != end || result.ec != std::errc()) {
      return make_error(ErrorCode::InvalidInput,
                        fmt::format("show is {}; expected an integer", quote_text(show)));
    }
  }
  return parsed;
}

ApiResult serve_report(ReportReader& reports, Result<std::vector<NodeRecord>> nodes,
                       ReportKind kind, ApiRequest request) {
  const Result<ReportRequest> parsed = parse_report_request(kind, request);
  VOXCAST_CO_RETURN_IF_ERROR(parsed);
  VOXCAST_CO_RETURN_IF_ERROR(nodes);
  Result<Report> report = co_await reports.read_report(*std::move(nodes), *parsed);
  VOXCAST_CO_RETURN_IF_ERROR(report);
  if (!parsed->is_csv) co_return HttpResponse{.body = std::move(report->text)};
  // CSV has no place for is_complete.
  VOXCAST_CO_RETURN_IF_ERROR(report->completeness);
  co_return HttpResponse{.content_type = "text/csv; charset=utf-8",
                         .body = std::move(report->text)};
}

}  // namespace

void add_api_operations(ApiRouter& router, OperatorClient& client, ReportReader& reports,
                        const std::function<Result<std::vector<NodeRecord>>()>& get_nodes) {
  using enum ApiScope;
  const auto bind_client = [&](auto operation) {
    return std::bind_front(operation, std::ref(client));
  };
  const auto bind_report = [&](ReportKind kind) {
    return [&reports, get_nodes, kind](ApiRequest request) {
      return serve_report(reports, get_nodes(), kind, std::move(request));
    };
  };
  const auto run_cue = [&client, get_nodes](ApiRequest request) {
    return add_cue(client, get_nodes(), std::move(request));
  };
  const ApiOperation operations[] = {
      {"GET", "/api/v1/openapi.json", std::nullopt, get_openapi_document},
      {"GET", "/api/v1/stages", ReadStatus, bind_client(list_stages)},
      {"DELETE", "/api/v1/stages", ConfigureStages, bind_client(delete_stage), {"stage"}},
      {"PATCH",
       "/api/v1/stages/settings",
       ConfigureStages,
       bind_client(configure_stage),
       {"stage"}},
      {"PUT", "/api/v1/stages/state", ControlStages, bind_client(change_stage_state), {"stage"}},
      {"POST", "/api/v1/stages/cues", SendCues, run_cue, {"stage"}},
      {"POST", "/api/v1/revocations", RevokeTickets, bind_client(add_revocations)},
      {"GET", "/api/v1/reports/shows", ReadReports, bind_report(ReportKind::Shows), {}, {"stage"}},
      {"GET",
       "/api/v1/reports/show",
       ReadReports,
       bind_report(ReportKind::Show),
       {},
       {"stage", "show", "format"}},
      {"GET",
       "/api/v1/reports/ticket",
       ReadReports,
       bind_report(ReportKind::Ticket),
       {"id"},
       {"format"}}};
  for (const ApiOperation& operation : operations) router.add_operation(operation);
}

}  // namespace voxcast
