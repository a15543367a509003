#include "harness/scenario/file/scenario_file.h"

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <limits>
#include <numeric>

#include <fmt/core.h>

#include "harness/scenario/file/event_reader.h"
#include "harness/scenario/file/link_reader.h"
#include "harness/scenario/plan/allocation.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

using namespace scenario_file;

constexpr Limits drift_limits{-100'000, 100'000};
constexpr Limits zipf_limits{0, 100};
constexpr Limits core_count_limits{1, 1024};
constexpr double max_viewer_count = 1'000'000;

ScaleSpec read_scale(TableReader reader) {
  ScaleSpec scale;
  reader.read_value("cycle_count", scale.cycle_count, Limits{1, 10'000});
  reader.read_value("stage_count", scale.stage_count, Limits{1, 64});
  reader.read_value("rigs_per_stage", scale.rigs_per_stage, Limits{1, 64});
  reader.read_value("points_per_frame", scale.points_per_frame, Limits{0, 10'000'000});
  reader.read_value("encoder_count", scale.encoder_count, Limits{1, 1000});
  reader.read_value("relay_count", scale.relay_count, Limits{1, 5000});
  reader.read_value("archive_count", scale.archive_count, Limits{0, 200});
  reader.read_value("viewer_count", scale.viewer_count, Limits{0, max_viewer_count});
  reader.read_value("decoding_viewer_count", scale.decoding_viewer_count,
                    Limits{0, max_viewer_count});
  reader.read_value("browser_viewer_count", scale.browser_viewer_count,
                    Limits{0, max_browser_viewer_count});
  reader.read_value("relay_egress_mbps", scale.relay_egress_mbps, Limits{.min = 0.001});
  reader.read_optional("encoder_core_count", scale.encoder_core_count, core_count_limits);
  reader.read_optional("relay_core_count", scale.relay_core_count, core_count_limits);
  reader.read_value("prior_show_s", scale.prior_show_s, Limits{0, 86'400});
  reader.reject_unknown_keys();
  return scale;
}

CaptureSpec read_capture(TableReader reader) {
  CaptureSpec capture;
  reader.read_value("frame_rate_hz", capture.frame_rate_hz, Limits{1, 240});
  reader.read_numbers("volume_m", capture.volume_m, {0.1, 250});
  reader.read_value("voxel_size_mm", capture.voxel_size_mm, Limits{1, 50});
  reader.read_value("sensor_latency_ms", capture.sensor_latency_ms, Limits{0, 10'000});
  reader.read_value("depth_noise_mm", capture.depth_noise_mm, Limits{0, 1000});
  reader.read_value("color_noise_levels", capture.color_noise_levels, Limits{0, 255});
  reader.read_value("dropout_fraction", capture.dropout_fraction, fraction_limits);
  reader.read_value("outlier_fraction", capture.outlier_fraction, fraction_limits);
  reader.read_value("calibration_error_mm", capture.calibration_error_mm, Limits{0, 1000});
  reader.read_value("has_floor", capture.has_floor);
  reader.read_value("depth_bias_mm", capture.depth_bias_mm, Limits{0, 1000});
  reader.read_value("color_gain_error", capture.color_gain_error, fraction_limits);
  reader.read_value("rig_clock_drift_ppm", capture.rig_clock_drift_ppm, drift_limits);
  reader.read_value("first_frame_index", capture.first_frame_index);
  reader.read_value("first_timestamp_us", capture.first_timestamp_us, Limits{0, 1e18});
  reader.reject_unknown_keys();
  return capture;
}

SceneSegment read_segment(TableReader& reader) {
  SceneSegment segment;
  reader.read_value("at_s", segment.at_s);
  reader.read_value("motion", segment.motion, motion_names);
  reader.read_value("performer_count", segment.performer_count, Limits{0, max_performer_count});
  reader.read_value("set_area_m2", segment.set_area_m2, Limits{0, max_set_area_m2});
  reader.read_value("lighting", segment.lighting, lighting_names);
  reader.read_value("scene_cut", segment.scene_cut);
  reader.read_value("strobe_hz", segment.strobe_hz, Limits{0.001, 1000});
  reader.read_value("point_multiplier", segment.point_multiplier, Limits{0, 100});
  reader.read_value("particle_fraction", segment.particle_fraction, fraction_limits);
  reader.reject_unknown_keys();
  return segment;
}

template <typename Spec>
std::string read_unique_name(TableReader& reader, const std::vector<Spec>& earlier_specs) {
  std::string name;
  reader.require_key("name");
  reader.read_value("name", name);
  if (name.empty() || name.size() > max_name_size ||
      std::ranges::count(earlier_specs, name, &Spec::name) > 0) {
    reader.reject_value("name",
                        fmt::format("expected a unique name of 1 to {} bytes", max_name_size));
  }
  return name;
}

RegionSpec read_region(TableReader& reader, const Scenario& scenario) {
  RegionSpec region{.name = read_unique_name(reader, scenario.regions)};
  reader.read_value("backbone_delay_ms", region.backbone_delay_ms, Limits{0, 10'000});
  reader.read_value("relay_fraction", region.relay_fraction, fraction_limits);
  reader.read_value("viewer_fraction", region.viewer_fraction, fraction_limits);
  reader.reject_unknown_keys();
  return region;
}

AudienceSpec read_audience(TableReader reader) {
  AudienceSpec audience;
  reader.read_value("display_rate_hz", audience.display_rate_hz, Limits{1, 1000});
  reader.read_value("stage_zipf_exponent", audience.stage_zipf_exponent, zipf_limits);
  reader.read_value("relay_zipf_exponent", audience.relay_zipf_exponent, zipf_limits);
  reader.read_value("initially_unwatched_stage_count", audience.initially_unwatched_stage_count);
  reader.read_value("clock_offset_ms", audience.clock_offset_ms, signed_limits);
  reader.read_value("clock_drift_ppm", audience.clock_drift_ppm, drift_limits);
  reader.read_value("retry_interval_ms", audience.retry_interval_ms);
  reader.reject_unknown_keys();
  return audience;
}

ViewSpec read_view(TableReader reader) {
  ViewSpec view;
  reader.require_key("distance_m");
  reader.read_value("distance_m", view.distance_m, Limits{0.01, 1000});
  reader.read_value("field_of_view_deg", view.field_of_view_deg, Limits{1, 360});
  reader.read_value("pixels_per_degree", view.pixels_per_degree, Limits{0.1, 1000});
  reader.read_optional("mean_dwell_s", view.mean_dwell_s,
                       Limits{0.01, std::numeric_limits<double>::infinity()});
  if (view.mean_dwell_s && std::isinf(view.mean_dwell_s->high)) view.mean_dwell_s.reset();
  reader.read_value("turn_rate_deg_s", view.turn_rate_deg_s, Limits{.min = 0.1});
  reader.reject_unknown_keys();
  return view;
}

CohortSpec read_cohort(TableReader& reader, const Scenario& scenario, const std::string& path) {
  CohortSpec cohort{.name = read_unique_name(reader, scenario.cohorts)};
  reader.read_value("fraction", cohort.fraction, fraction_limits);
  reader.read_value("decoder_slowdown", cohort.decoder_slowdown, Limits{0, 10'000});
  UniformRange& thread_count = cohort.decoder_thread_count;
  reader.read_value("decoder_thread_count", thread_count, core_count_limits);
  if (std::fmod(thread_count.low, 1) != 0 || std::fmod(thread_count.high, 1) != 0) {
    reader.reject_value("decoder_thread_count", "expected an integer or a range of integers");
  }
  reader.read_value("max_point_count", cohort.max_point_count, Limits{1, 1e9});
  reader.read_value("join_window_s", cohort.join_window_s);
  reader.read_optional("leave_window_s", cohort.leave_window_s);
  reader.read_optional("mean_session_s", cohort.mean_session_s, Limits{.min = 0.01});
  reader.read_optional("rejoin_delay_s", cohort.rejoin_delay_s);
  reader.read_value("silent_leave_fraction", cohort.silent_leave_fraction, fraction_limits);
  reader.read_optional("rewind_s", cohort.rewind_s, Limits{0, 1e9});
  reader.read_optional("mean_seek_interval_s", cohort.mean_seek_interval_s, Limits{.min = 0.1});
  if (cohort.mean_seek_interval_s) reader.require_key("rewind_s");
  TableReader view_reader = reader.read_table("view");
  if (reader.has_key("view")) cohort.view = read_view(std::move(view_reader));
  TableReader link_reader = reader.read_table("link");
  cohort.link = read_link(link_reader, path);
  for (TableReader* table : {&reader, &link_reader}) {
    table->read_value("viewers_per_link", cohort.viewers_per_link, Limits{1, max_viewer_count});
  }
  link_reader.reject_unknown_keys();
  reader.reject_unknown_keys();
  return cohort;
}

Criterion read_criterion(TableReader& reader, const Scenario& scenario) {
  Criterion criterion;
  reader.read_value("level", criterion.level, criterion_level_names);
  reader.read_value("source", criterion.source);
  reader.require_key("metric");
  reader.read_value("metric", criterion.metric, metric_names);
  reader.read_optional("min", criterion.min, signed_limits);
  reader.read_optional("max", criterion.max, signed_limits);
  auto cohort_names = collect_names(scenario.cohorts);
  cohort_names.emplace_back(browser_cohort_name);
  criterion.cohort_indices = reader.read_name_list("cohorts", cohort_names);
  if (std::array<double, 2> window_s{}; reader.read_numbers("window_s", window_s)) {
    criterion.window = {from_seconds(window_s[0]), from_seconds(window_s[1])};
    if (window_s[0] >= window_s[1]) {
      reader.reject_value("window_s", "expected a start before the end");
    }
  }
  reader.reject_unknown_keys();
  if (!criterion.min && !criterion.max) reader.reject_value("max", "min or max is required");
  return criterion;
}

void check_weights(TableReader& reader, std::string_view key, std::string_view weight_key,
                   const std::vector<double>& weights) {
  if (std::reduce(weights.begin(), weights.end()) <= 0) {
    reader.reject_value(key, fmt::format("expected an entry whose {} is above 0", weight_key));
  }
}

Scenario read_scenario(TableReader reader, const std::string& path) {
  Scenario scenario{.name = std::filesystem::path(path).stem()};
  reader.read_value("name", scenario.name);
  reader.read_value("seed", scenario.seed);
  reader.read_value("duration_s", scenario.duration_s, Limits{0.1, 86'400});
  reader.read_value("time_service_error_ms", scenario.time_service_error_ms,
                    Limits{0, std::numeric_limits<double>::infinity()});
  TableReader scales = reader.read_table("scale");
  for (const std::string& name : scales.get_keys()) {
    scenario.scales[name] = read_scale(scales.read_table(name));
  }
  scenario.capture = read_capture(reader.read_table("capture"));
  scenario.audience = read_audience(reader.read_table("audience"));

  for (TableReader& entry : reader.read_table_list("scene")) {
    scenario.scene.push_back(read_segment(entry));
  }
  std::ranges::stable_sort(scenario.scene, {}, &SceneSegment::at_s);
  if (scenario.scene.empty() || scenario.scene[0].at_s > 0) {
    scenario.scene.emplace(scenario.scene.begin());
  }
  for (TableReader& entry : reader.read_table_list("regions")) {
    scenario.regions.push_back(read_region(entry, scenario));
  }
  if (scenario.regions.empty()) scenario.regions.emplace_back();
  for (TableReader& entry : reader.read_table_list("cohorts")) {
    scenario.cohorts.push_back(read_cohort(entry, scenario, path));
  }
  if (scenario.cohorts.empty()) scenario.cohorts.emplace_back();
  check_weights(reader, "regions", "relay_fraction",
                collect_weights(scenario.regions, &RegionSpec::relay_fraction));
  check_weights(reader, "regions", "viewer_fraction",
                collect_weights(scenario.regions, &RegionSpec::viewer_fraction));
  check_weights(reader, "cohorts", "fraction",
                collect_weights(scenario.cohorts, &CohortSpec::fraction));

  for (TableReader& entry : reader.read_table_list("events")) {
    scenario.events.push_back(read_event(entry, scenario, path));
  }
  for (TableReader& entry : reader.read_table_list("criteria")) {
    scenario.criteria.push_back(read_criterion(entry, scenario));
  }
  reader.reject_unknown_keys();
  return scenario;
}

}  // namespace

Result<Scenario> load_scenario(const std::string& path) {
  const Result<std::string> text = read_text_file(path);
  VOXCAST_RETURN_IF_ERROR(text);
  return parse_scenario(*text, path);
}

Result<Scenario> parse_scenario(std::string_view text, const std::string& path) {
  toml::table table;
  try {
    table = toml::parse(text, path);
  } catch (const toml::parse_error& error) {
    return make_error(
        ErrorCode::InvalidInput,
        fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
  }
  Status status;
  Scenario scenario = read_scenario(TableReader(table, "", status), path);
  if (!status) return make_error(ErrorCode::InvalidInput, path + ":" + status.error().message);
  return scenario;
}

}  // namespace voxcast
