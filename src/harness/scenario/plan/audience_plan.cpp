#include "harness/scenario/plan/audience_plan.h"

#include "harness/scenario/plan/allocation.h"

namespace voxcast {
namespace {

// The fewest addresses that docs/deployment.md allows in a DNS answer for the show's name.
constexpr std::size_t dns_answer_size = 16;

// Returns that answer. It starts with the first contact, another relay in the viewer's region and
// one elsewhere, each drawn by popularity. The rest is a uniform sample.
std::vector<int> draw_contacts(Random& random, const Plan& plan, int region_index) {
  std::vector<int> local_relays, remote_relays;
  for (const int node_index : plan.get_node_indices(Role::Relay)) {
    (plan.nodes[node_index].region_index == region_index ? local_relays : remote_relays)
        .push_back(node_index);
  }
  std::vector<int> contacts;
  for (std::vector<int>* relays : {&local_relays, &local_relays, &remote_relays}) {
    if (relays->empty()) continue;
    const auto contact =
        relays->begin() + draw_zipf_index(random, static_cast<int>(relays->size()),
                                          plan.scenario.audience.relay_zipf_exponent);
    contacts.push_back(*contact);
    relays->erase(contact);
  }
  local_relays.insert(local_relays.end(), remote_relays.begin(), remote_relays.end());
  random.derive_stream("dns_answer").shuffle_range(local_relays);
  local_relays.resize(std::min(local_relays.size(), dns_answer_size - contacts.size()));
  contacts.insert(contacts.end(), local_relays.begin(), local_relays.end());
  return contacts;
}

std::vector<SessionPlan> draw_sessions(Random random, const CohortSpec& cohort,
                                       Duration run_duration) {
  RunTime join_time = from_seconds(draw_value(random, cohort.join_window_s));
  RunTime final_leave_time = run_duration;
  if (cohort.leave_window_s) {
    final_leave_time =
        std::min(run_duration, from_seconds(draw_value(random, *cohort.leave_window_s)));
  }
  const double mean_session_s = draw_value(random, cohort.mean_session_s.value_or(UniformRange{}));
  std::vector<SessionPlan> sessions;
  while (join_time < final_leave_time) {
    RunTime leave_time = final_leave_time;
    if (cohort.mean_session_s) {
      leave_time = std::min(
          leave_time, join_time + 1us + from_seconds(random.draw_exponential(mean_session_s)));
    }
    sessions.push_back(
        {{join_time, leave_time}, random.draw_bernoulli(cohort.silent_leave_fraction)});
    if (!cohort.rejoin_delay_s) break;
    join_time = leave_time + from_seconds(draw_value(random, *cohort.rejoin_delay_s));
  }
  return sessions;
}

int draw_integer(Random random, UniformRange range) {
  return static_cast<int>(range.low + random.draw_index(range.high - range.low + 1));
}

std::optional<ViewPlan> draw_view(Random random, const std::optional<ViewSpec>& spec) {
  if (!spec) return std::nullopt;
  constexpr double degree_rad = std::numbers::pi / 180;
  const auto draw = [&](UniformRange range) { return draw_value(random, range); };
  return ViewPlan{
      .distance_m = draw(spec->distance_m),
      .field_of_view_rad = static_cast<float>(draw(spec->field_of_view_deg) * degree_rad),
      .pixels_per_radian = static_cast<float>(draw(spec->pixels_per_degree) / degree_rad),
      .mean_dwell_s = spec->mean_dwell_s ? std::optional(draw(*spec->mean_dwell_s)) : std::nullopt,
      .turn_rate_rad_s = draw(spec->turn_rate_deg_s) * degree_rad};
}

std::optional<Duration> draw_rewind(Random random, const CohortSpec& cohort) {
  if (!cohort.rewind_s) return std::nullopt;
  return from_seconds(draw_value(random, *cohort.rewind_s));
}

// Seeks are at least a second apart, so that each has its own first frame.
std::vector<SeekPlan> draw_seeks(Random random, const CohortSpec& cohort, Duration run_duration) {
  if (!cohort.mean_seek_interval_s) return {};
  const double mean_interval_s = draw_value(random, *cohort.mean_seek_interval_s);
  std::vector<SeekPlan> seeks;
  for (RunTime time{};;) {
    time += from_seconds(std::max(random.draw_exponential(mean_interval_s), 1.0));
    if (time >= run_duration) return seeks;
    seeks.push_back({time, random.draw_uniform()});
  }
}

ViewerPlan draw_viewer(Random random, const Plan& plan, int cohort_index, int region_index) {
  const AudienceSpec& audience = plan.scenario.audience;
  const CohortSpec& cohort = plan.scenario.cohorts[cohort_index];
  const int watched_stage_count =
      std::max(1, plan.scale.stage_count - audience.initially_unwatched_stage_count);
  Random point_count_random = random.derive_stream("max_point_count");
  return {.cohort_index = cohort_index,
          .region_index = region_index,
          .link_index = static_cast<int>(plan.links.size()) - 1,
          .stage_index = draw_zipf_index(random, watched_stage_count, audience.stage_zipf_exponent),
          .seed = random.draw_bits(),
          .contact_node_indices = draw_contacts(random, plan, region_index),
          .decoder_slowdown = draw_value(random, cohort.decoder_slowdown),
          .decoder_thread_count = draw_integer(random.derive_stream("decoder_thread_count"),
                                               cohort.decoder_thread_count),
          .max_point_count =
              static_cast<std::uint32_t>(draw_value(point_count_random, cohort.max_point_count)),
          .display_rate_hz = draw_value(random, audience.display_rate_hz),
          .display_phase = from_seconds(random.draw_uniform()),
          .clock_offset = from_milliseconds(draw_value(random, audience.clock_offset_ms)),
          .clock_drift_ppm = draw_value(random, audience.clock_drift_ppm),
          .retry_interval = from_milliseconds(draw_value(random, audience.retry_interval_ms)),
          .sessions = draw_sessions(random.derive_stream("sessions"), cohort, plan.duration),
          .view = draw_view(random.derive_stream("view"), cohort.view),
          .rewind = draw_rewind(random.derive_stream("rewind"), cohort),
          .seeks = draw_seeks(random.derive_stream("seeks"), cohort, plan.duration)};
}

LinkPlan draw_link(Random random, const LinkSpec& spec) {
  LinkPlan link{.seed = random.draw_bits(), .viewer_count = 0};
  for (const auto& [field, range] : spec.fields) link.parameters.*field = draw_value(random, range);
  link.parameters.downlink_trace = spec.downlink_trace;
  return link;
}

// Round-robin over the cohorts.
void assign_decoding_viewers(Plan& plan) {
  std::vector<int> cohort_sizes(plan.scenario.cohorts.size());
  std::vector<std::pair<int, int>> ranked_viewers;  // Rank within the cohort, then viewer index.
  for (int index = 0; index < std::ssize(plan.viewers); ++index) {
    ranked_viewers.emplace_back(cohort_sizes[plan.viewers[index].cohort_index]++, index);
  }
  std::ranges::sort(ranked_viewers);
  ranked_viewers.resize(std::min(plan.scale.decoding_viewer_count, plan.scale.viewer_count));
  for (const auto& [rank, index] : ranked_viewers) plan.viewers[index].is_decoding = true;
}

// Round-robin over the cohorts.
void add_browser_viewers(Plan& plan) {
  constexpr double headless_refresh_rate_hz = 60;
  const Scenario& scenario = plan.scenario;
  Random random = Random(plan.seed).derive_stream("browsers");
  std::vector<int> region_indices =
      allocate_proportionally(collect_weights(scenario.regions, &RegionSpec::viewer_fraction),
                              plan.scale.browser_viewer_count);
  random.shuffle_range(region_indices);
  for (int index = 0; index < plan.scale.browser_viewer_count; ++index) {
    const int cohort_index = index % static_cast<int>(scenario.cohorts.size());
    const Random viewer_random = random.derive_stream(index);
    plan.links.push_back(
        draw_link(viewer_random.derive_stream("link"), scenario.cohorts[cohort_index].link));
    plan.links.back().viewer_count = 1;
    plan.viewers.push_back(draw_viewer(viewer_random, plan, cohort_index, region_indices[index]));
    plan.viewers.back().is_browser = true;
    plan.viewers.back().rewind.reset();
    plan.viewers.back().seeks.clear();
    plan.viewers.back().display_rate_hz = headless_refresh_rate_hz;
  }
}

}  // namespace

void add_audience(Plan& plan) {
  const Scenario& scenario = plan.scenario;
  const int viewer_count = plan.scale.viewer_count;
  Random random = Random(plan.seed).derive_stream("audience");
  const std::vector<int> cohort_indices = allocate_proportionally(
      collect_weights(scenario.cohorts, &CohortSpec::fraction), viewer_count);
  std::vector<int> region_indices = allocate_proportionally(
      collect_weights(scenario.regions, &RegionSpec::viewer_fraction), viewer_count);
  random.shuffle_range(region_indices);
  std::vector<std::pair<int, int>> groups;  // Each viewer's cohort and region.
  for (int index = 0; index < viewer_count; ++index) {
    groups.emplace_back(cohort_indices[index], region_indices[index]);
  }
  std::ranges::sort(groups);

  for (int index = 0; index < viewer_count; ++index) {
    const auto [cohort_index, region_index] = groups[index];
    const CohortSpec& cohort = scenario.cohorts[cohort_index];
    const Random viewer_random = random.derive_stream(index);
    if (index == 0 || groups[index] != groups[index - 1] ||
        plan.links.back().viewer_count == cohort.viewers_per_link) {
      plan.links.push_back(draw_link(viewer_random.derive_stream("link"), cohort.link));
    }
    ++plan.links.back().viewer_count;
    plan.viewers.push_back(draw_viewer(viewer_random, plan, cohort_index, region_index));
  }
  assign_decoding_viewers(plan);
  add_browser_viewers(plan);
}

}  // namespace voxcast
