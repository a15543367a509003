#include "operator/cue_control.h"

#include <algorithm>

#include <fmt/format.h>

#include "control/json_types.h"
#include "node/node_process.h"
#include "rig/cue_messages.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

// A cue for the present is dated this much ahead, plus the measured delays, so that it reaches the
// encoder before its frame.
constexpr Duration min_lead = 20ms;
constexpr Duration max_lead = 500ms;
// The other rigs get this long after the first.
constexpr Quorum cue_quorum = {.success_count = 1, .grace_period = 250ms};

Status check_seconds(const char* name, double value_s, Duration max) {
  if (value_s >= 0 && value_s <= to_seconds(max)) return {};
  return make_error(ErrorCode::InvalidInput, fmt::format("the cue's {} {} s must be from 0 to {} s",
                                                         name, value_s, to_seconds(max)));
}

// Returns the first answer, or the most telling error.
Task<Result<std::string>> call_rigs(OperatorClient& client, const std::vector<NodeRecord>& rigs,
                                    HttpCall call, Quorum quorum) {
  std::vector<Task<Result<std::string>>> calls;
  calls.reserve(rigs.size());
  for (const NodeRecord& rig : rigs)
    calls.push_back(call_node(client.get_http_client(), rig, call));
  const auto answers = co_await gather_results(client.get_timer(), std::move(calls), quorum);
  co_return std::ranges::max(answers, {}, [](const Result<std::string>& answer) {
    return answer ? 2 : int{answer.error().code != ErrorCode::Unavailable};
  });
}

}  // namespace

Task<Result<Cue>> send_cue(OperatorClient& client, std::vector<NodeRecord> nodes,
                           CueRequest request) {
  VOXCAST_CO_RETURN_IF_ERROR(check_seconds("duration", request.duration_s, max_cue_duration));
  VOXCAST_CO_RETURN_IF_ERROR(check_seconds("delay", request.delay_s, max_cue_lead));
  Cue cue{generate_run_seed(), {}, from_seconds(request.duration_s), request.channel, request.text};
  VOXCAST_CO_RETURN_IF_ERROR(validate_cue(cue));
  std::erase_if(nodes, [&](const NodeRecord& node) {
    return node.role != Role::Rig || node.stage != request.stage;
  });
  if (nodes.empty()) {
    co_return make_error(ErrorCode::NotFound,
                         fmt::format("no rig captures a stage {}", quote_text(request.stage)));
  }
  TimePoint capture_end_time = TimePoint::min();
  if (request.capture_time) {
    cue.capture_time = *request.capture_time;
  } else {
    // The operator fixes the time, or a stalled request could move an off-air cue on air.
    const TimePoint start_time = get_monotonic_time();
    const HttpCall time_call{cue_route};
    const Result<std::string> answer =
        co_await call_rigs(client, nodes, time_call, {.success_count = 1});
    VOXCAST_CO_RETURN_IF_ERROR(answer);
    const Result<ClusterTime> rig_time = parse_json_value<ClusterTime>(*answer);
    VOXCAST_CO_RETURN_IF_ERROR(rig_time);
    const TimePoint now = get_monotonic_time();
    const Duration lead = std::min(min_lead + (now - start_time), max_lead);
    cue.capture_time = *rig_time + std::max(lead, from_seconds(request.delay_s));
    capture_end_time = now + lead;
  }
  const HttpCall call{cue_route, std::string(as_string_view(make_rig_cue_message(cue)))};
  VOXCAST_CO_RETURN_IF_ERROR(co_await call_rigs(client, nodes, call, cue_quorum));
  if (const TimePoint now = get_monotonic_time(); now < capture_end_time)
    co_await client.get_timer().sleep_for(capture_end_time - now);
  co_return cue;
}

}  // namespace voxcast
