#include "harness/scenario/link/link_plan.h"

#include <cmath>

#include "core/random.h"

namespace voxcast {
namespace {

constexpr Duration ramp_step = 2ms;  // 1% of the shortest ramp in use, 200 ms.
constexpr Duration rate_redraw_interval = 500ms;
constexpr double min_varying_rate_mbps = 5;
constexpr double max_varying_rate_mbps = 80;

// Ends state's validity at the next boundary of interval. Returns whether interval is in effect.
bool track_interval(LinkConditions& state, Interval interval) {
  const RunTime time = state.validity.begin;
  if (time >= interval.end) return false;
  const bool has_begun = time >= interval.begin;
  state.validity.end = std::min(state.validity.end, has_begun ? interval.end : interval.begin);
  return has_begun;
}

void apply_change(LinkConditions& state, const LinkChange& change) {
  const RunTime time = state.validity.begin;
  for (const RunTime edge : {change.ramp.interval.begin, change.ramp.interval.end}) {
    if (track_interval(state, {edge, edge + change.ramp.duration})) {
      state.validity.end = std::min(state.validity.end, time + ramp_step);
    }
  }
  const double weight = change.ramp.get_weight(time);
  if (weight == 0) return;
  for (const auto& [field, target] : change.fields) {
    double& value = state.parameters.*field;
    value = std::isfinite(value + target) ? std::lerp(value, target, weight) : target;
    if (field == &LinkParameters::downlink_mbps) state.parameters.downlink_trace = nullptr;
  }
  if (change.downlink_trace) state.parameters.downlink_trace = change.downlink_trace;
}

void set_downlink_rate(LinkConditions& state, const LinkPlan& plan) {
  const LinkParameters& parameters = state.parameters;
  state.rate_mbps = parameters.downlink_mbps;
  Random random = Random(plan.seed).derive_stream("rate");
  if (parameters.downlink_trace) {
    state.trace_offset =
        Duration(random.draw_index(parameters.downlink_trace->get_period().count()));
  } else if (parameters.rate_sigma > 0 && !state.is_stalled) {
    const Duration phase(random.draw_index(rate_redraw_interval.count()));
    const auto draw_index = (state.validity.begin + phase) / rate_redraw_interval;
    const double factor =
        std::exp(random.derive_stream(draw_index).draw_normal(0, parameters.rate_sigma));
    state.rate_mbps =
        std::clamp(state.rate_mbps * factor, min_varying_rate_mbps, max_varying_rate_mbps);
    state.validity.end =
        std::min(state.validity.end, (draw_index + 1) * rate_redraw_interval - phase);
  }
}

// Returns the mean rate over the rate_redraw_interval that starts with state, or ends at end_time
// if that is earlier.
double get_trace_rate_mbps(const LinkConditions& state, RunTime end_time) {
  const CapacityTrace& trace = *state.parameters.downlink_trace;
  const Duration position =
      std::clamp<RunTime>(end_time - rate_redraw_interval, 0us, state.validity.begin) +
      state.trace_offset;
  const std::int64_t count = trace.count_opportunities_before(position + rate_redraw_interval) -
                             trace.count_opportunities_before(position);
  return 8.0 * count * CapacityTrace::opportunity_size / rate_redraw_interval.count();
}

}  // namespace

LinkConditions get_link_state(const LinkPlan& plan, bool is_downlink, RunTime time) {
  LinkConditions state{.validity = {time}, .parameters = plan.parameters};
  for (const LinkChange& change : plan.changes) apply_change(state, change);
  for (const LinkInterruption& interruption : plan.interruptions) {
    if (interruption.is_downlink == is_downlink && track_interval(state, interruption.interval)) {
      (interruption.is_stall ? state.is_stalled : state.is_dropping) = true;
    }
  }
  if (!is_downlink) {
    state.parameters.downlink_trace = nullptr;
    state.rate_mbps = state.parameters.uplink_mbps;
    return state;
  }
  for (const CrossTrafficPeriod& period : plan.cross_traffic) {
    if (track_interval(state, period.interval)) state.cross_flow_count += period.flow_count;
  }
  set_downlink_rate(state, plan);
  return state;
}

Duration get_min_one_way_delay(const LinkPlan& plan) {
  double min_rtt_ms = plan.parameters.rtt_ms;
  for (const LinkChange& change : plan.changes) {
    for (const auto& [field, value] : change.fields) {
      if (field == &LinkParameters::rtt_ms) min_rtt_ms = std::min(min_rtt_ms, value);
    }
  }
  return from_milliseconds(min_rtt_ms / 2);
}

double get_min_fair_share_mbps(const LinkPlan& plan, Interval interval, int viewer_count) {
  double min_share_mbps = std::numeric_limits<double>::infinity();
  for (RunTime time = std::max(interval.begin, RunTime{}); time < interval.end;) {
    const LinkConditions state = get_link_state(plan, true, time);
    if (state.is_dropping || state.is_stalled) return 0;
    const bool has_trace = state.parameters.downlink_trace != nullptr;
    const double rate_mbps =
        std::min(has_trace ? get_trace_rate_mbps(state, interval.end) : state.rate_mbps,
                 state.parameters.policer_mbps);
    min_share_mbps = std::min(min_share_mbps, rate_mbps / (viewer_count + state.cross_flow_count));
    time = std::min(state.validity.end, time + rate_redraw_interval);
  }
  return min_share_mbps;
}

}  // namespace voxcast
