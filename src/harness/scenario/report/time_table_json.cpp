#include <nlohmann/json.hpp>

#include "harness/scenario/report/time_table_report.h"

namespace voxcast {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t max_listed_relay_count = 5;

Json make_statistics(const DurationHistogram& durations) {
  return {{"mean_ms", to_milliseconds(durations.get_mean())},
          {"p50_ms", to_milliseconds(durations.get_percentile(50))},
          {"p99_ms", to_milliseconds(durations.get_percentile(99))}};
}

// Maps each whole millisecond to the weight of the durations that round to it.
Json make_histogram(const DurationHistogram& durations) {
  std::map<std::int64_t, double> weights;
  for (const auto& [duration, weight] : durations.get_weights())
    weights[(duration + 500us) / 1ms] += weight;
  Json json = Json::object();
  for (const auto& [duration_ms, weight] : weights) json[std::to_string(duration_ms)] = weight;
  return json;
}

Json make_phases(const PhaseHistograms& phases, Json (*describe)(const DurationHistogram&)) {
  Json json = Json::object();
  for (std::size_t index = 0; index < phases.size() && !phases[index].is_empty(); ++index)
    json[std::string(phase_descriptions[index].name)] = describe(phases[index]);
  return json;
}

Json make_arrival_summary(std::span<const FrameArrival> arrivals) {
  if (arrivals.empty()) return Json::object();
  DurationHistogram half, ninety_percent, all;
  double relay_count = 0, complete_relay_count = 0;
  for (const FrameArrival& arrival : arrivals) {
    half.add_duration(arrival.lags.half);
    ninety_percent.add_duration(arrival.lags.ninety_percent);
    all.add_duration(arrival.lags.all);
    relay_count += arrival.relay_count;
    complete_relay_count += arrival.complete_relay_count;
  }
  return {{"frame_count", arrivals.size()},
          {"complete_fraction", complete_relay_count / relay_count},
          {"half", make_statistics(half)},
          {"ninety_percent", make_statistics(ninety_percent)},
          {"all", make_statistics(all)}};
}

// Groups the frames by get_name(arrival), and lists the groups by descending size.
Json make_last_relay_groups(std::span<const FrameArrival> arrivals, auto get_name,
                            std::size_t max_group_count) {
  struct Group {
    DurationHistogram lags;
    double depth_sum = 0;
    std::array<int, std::size(lag_cause_names)> cause_counts{};
  };
  std::map<std::string, Group> groups;
  for (const FrameArrival& arrival : arrivals) {
    Group& group = groups[std::string(get_name(arrival))];
    group.lags.add_duration(arrival.lags.all);
    group.depth_sum += arrival.last_relay_depth;
    ++group.cause_counts[static_cast<int>(arrival.cause)];
  }
  std::vector<Json> entries;
  for (const auto& [name, group] : groups) {
    const double frame_count = group.lags.get_total_weight();
    const auto main_cause = std::ranges::max_element(group.cause_counts);
    entries.push_back({{"name", name},
                       {"frame_fraction", frame_count / static_cast<double>(arrivals.size())},
                       {"mean_depth", group.depth_sum / frame_count},
                       {"main_cause", lag_cause_names[main_cause - group.cause_counts.begin()]},
                       {"lag", make_statistics(group.lags)}});
  }
  std::ranges::stable_sort(entries, std::greater(),
                           [](const Json& entry) -> double { return entry["frame_fraction"]; });
  entries.resize(std::min(entries.size(), max_group_count));
  return entries;
}

std::string_view get_cause_name(const FrameArrival& arrival) {
  return lag_cause_names[static_cast<int>(arrival.cause)];
}

Json make_arrival(const Plan& plan, const FrameArrival& arrival) {
  return {{"stage", plan.stages[arrival.stage_index].name},
          {"capture_s", to_seconds(arrival.capture_time)},
          {"relay_count", arrival.relay_count},
          {"half_ms", to_milliseconds(arrival.lags.half)},
          {"ninety_percent_ms", to_milliseconds(arrival.lags.ninety_percent)},
          {"all_ms", to_milliseconds(arrival.lags.all)},
          {"last_relay", arrival.last_relay},
          {"depth", arrival.last_relay_depth},
          {"cause", get_cause_name(arrival)}};
}

Json make_role(const Plan& plan, const RoleUse& role) {
  const ResourceUse& use = role.use;
  const auto get_cores = [&](Duration time) {
    return to_seconds(time) / to_seconds(plan.duration);
  };
  const auto get_fraction = [&](Duration time) {
    return to_seconds(time) / to_seconds(std::max(use.get_machine_time(), 1us));
  };
  return {{"process_count", role.process_count},
          {"cores",
           {{"computing", get_cores(use.user_time)},
            {"kernel", get_cores(use.kernel_time)},
            {"disk_wait", get_cores(use.disk_wait_time)},
            {"cpu_wait", get_cores(use.cpu_wait_time)}}},
          {"machine_fractions",
           {{"computing", get_fraction(use.machine_user_time)},
            {"kernel", get_fraction(use.machine_kernel_time)},
            {"disk_wait", get_fraction(use.machine_disk_wait_time)},
            {"stolen", get_fraction(use.machine_stolen_time)},
            {"idle", get_fraction(use.machine_idle_time)}}}};
}

}  // namespace

Json make_time_table_json(const RunContext& context, const TimeTable& table) {
  const Plan& plan = context.plan;
  Json json = {
      {"sample_count", table.sample_count},
      {"unmatched_sample_count", table.unmatched_sample_count},
      {"phases", make_phases(table.phases, make_statistics)},
      {"cohort_phases", Json::object()},
      {"relay_arrivals", make_arrival_summary(table.arrivals)},
      {"last_relay_causes",
       make_last_relay_groups(table.arrivals, get_cause_name, std::size(lag_cause_names))},
      {"last_relays", make_last_relay_groups(table.arrivals, std::mem_fn(&FrameArrival::last_relay),
                                             max_listed_relay_count)},
      {"roles", Json::object()},
      {"phase_histograms", make_phases(table.phases, make_histogram)},
      {"frames", Json::array()}};
  for (std::size_t index = 0; index < table.cohort_phases.size(); ++index) {
    if (table.cohort_phases[index].get_phase(Phase::Total).is_empty()) continue;
    json["cohort_phases"][plan.scenario.get_cohort_name(index)] =
        make_phases(table.cohort_phases[index], make_statistics);
  }
  for (const auto& [name, role] : table.roles) json["roles"][name] = make_role(plan, role);
  for (const FrameArrival& arrival : table.arrivals)
    json["frames"].push_back(make_arrival(plan, arrival));
  return json;
}

}  // namespace voxcast
