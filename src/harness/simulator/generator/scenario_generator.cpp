#include "harness/simulator/generator/scenario_generator.h"

#include <algorithm>
#include <array>

#include "harness/simulator/generator/scenario_draft.h"

namespace voxcast {
namespace {

using namespace generator;

// A long scenario costs about five times the CPU time of a short one.
constexpr double long_scenario_probability = 0.125;

constexpr LinkProfile mixed_link{"mixed", ""};
constexpr auto link_profiles = std::to_array<LinkProfile>({
    {"broadband",
     "downlink_mbps = [50, 80], uplink_mbps = 10, rtt_ms = [10, 35], jitter_p50_ms = 1.5, "
     "jitter_p99_ms = 15, loss_percent = 0.1, loss_burst_packets = 2, buffer_kib = 512"},
    {"busy_wifi",
     "downlink_mbps = [10, 40], uplink_mbps = 5, rtt_ms = [20, 70], jitter_p50_ms = 5, "
     "jitter_p99_ms = 70, loss_percent = [1.5, 3], loss_burst_packets = [4, 6], buffer_kib = 512, "
     "rate_sigma = [0.2, 0.3]"},
    {"narrow",
     "downlink_mbps = [5, 10], uplink_mbps = 0.8, rtt_ms = [25, 70], jitter_p50_ms = 2, "
     "jitter_p99_ms = 25, loss_percent = 0.3, loss_burst_packets = 2, buffer_kib = 192, "
     "mtu_bytes = 1280"},
    {"mobile",
     "downlink_mbps = 60, uplink_mbps = 6, rtt_ms = [35, 75], jitter_p50_ms = 4, "
     "jitter_p99_ms = 50, loss_percent = 0.1, loss_burst_packets = 3, buffer_kib = 4096"},
    {"policed",
     "downlink_mbps = 80, uplink_mbps = 5, rtt_ms = [20, 50], jitter_p50_ms = 2, "
     "jitter_p99_ms = 20, loss_percent = 0.1, buffer_kib = 512, policer_mbps = 8, "
     "policer_burst_kib = 32"},
    {"household",
     "downlink_mbps = [25, 60], uplink_mbps = 2, rtt_ms = [15, 50], jitter_p50_ms = 2, "
     "jitter_p99_ms = [20, 30], loss_percent = 0.2, loss_burst_packets = 2, "
     "buffer_kib = [512, 1024]",
     4},
    {"venue_deep_buffer",
     "downlink_mbps = [20, 30], uplink_mbps = 5, rtt_ms = [10, 30], jitter_p50_ms = 2, "
     "jitter_p99_ms = 20, loss_percent = 0.1, buffer_kib = 2048",
     10},
    {"venue_shallow_buffer",
     "downlink_mbps = [20, 30], uplink_mbps = 5, rtt_ms = [10, 30], jitter_p50_ms = 2, "
     "jitter_p99_ms = 20, loss_percent = 0.1, buffer_kib = 64",
     10},
    // On the last two, a reconnection during overlapping faults needs more time than P3 allows.
    {"lossy",
     "downlink_mbps = [15, 40], uplink_mbps = 3, rtt_ms = [30, 60], jitter_p50_ms = 3, "
     "jitter_p99_ms = 40, loss_percent = 5, loss_burst_packets = 3, buffer_kib = 256, "
     "reorder_percent = 3, duplicate_percent = 1"},
    {"distant",
     "downlink_mbps = [20, 50], uplink_mbps = 0.3, rtt_ms = [120, 160], jitter_p50_ms = 2, "
     "jitter_p99_ms = 20, loss_percent = 0.3, loss_burst_packets = 2, buffer_kib = 512"},
});
constexpr std::size_t short_scenario_profile_count = link_profiles.size() - 2;

// A short scenario has a small stage and overlapping faults. A long one has a stage of full size
// and sequential faults.
class ScenarioGenerator {
 public:
  ScenarioGenerator(std::uint64_t seed, ScenarioFamily family)
      : draft_(seed),
        is_long_(random_.draw_bernoulli(long_scenario_probability) &&
                 family == ScenarioFamily::Mixed) {
    draw_cluster();
    draw_cohorts();
    add_promise_criteria();
    if (family != ScenarioFamily::Mixed) {
      const Interval partition = add_partition_faults(draft_);
      if (family == ScenarioFamily::StageCommands) add_stage_hold(draft_, partition, seed);
      if (family == ScenarioFamily::EtcdLosses) add_holds_and_etcd_losses(draft_, partition, seed);
    } else {
      is_long_ ? add_sequential_faults(draft_) : add_overlapping_faults(draft_);
    }
    add_recovery_criterion();
    text_ = fmt::format("name = \"random_{0}\"\nseed = {0}\nduration_s = {1}\n", seed,
                        draft_.duration_s);
    write_scale();
    write_capture_and_audience();
    write_list("criteria", draft_.criteria);
    write_scene();
    write_regions();
    write_list("events", draft_.events);
    write_cohorts();
  }

  const std::string& get_text() const { return text_; }

 private:
  void draw_cluster() {
    draft_.is_sold_out = random_.draw_bernoulli(is_long_ ? 0.25 : 0.15);
    draft_.stage_count = draw_choice(random_, {1, 1, 1, 1, 2, is_long_ ? 4 : 3});
    draft_.region_names = {"near", "middle", "far"};
    const int region_count = draw_choice(random_, {1, 1, 2, 2, is_long_ ? 3 : 2});
    draft_.region_names.resize(region_count);
    draft_.encoder_count =
        (is_long_ ? 2 * draft_.stage_count : 2) + draw_choice(random_, {0, 0, 1, 3});
    draft_.relay_count = is_long_ ? region_count * draw_choice(random_, {2, 2, 4, 6})
                                  : draw_choice(random_, {2, 3, 4, 6, 12});
  }

  void draw_cohorts() {
    for (int index = 0; index < (is_long_ ? 4 : 2); ++index) {
      const std::size_t count = is_long_ ? link_profiles.size() : short_scenario_profile_count;
      const LinkProfile link = !is_long_ && random_.draw_bernoulli(0.75)
                                   ? mixed_link
                                   : link_profiles[random_.draw_index(count)];
      draft_.cohorts.push_back({fmt::format("{}_{}", link.name, index), link});
      has_long_path_ |= link.name == "distant";
    }
  }

  void add_promise_criteria() {
    draft_.add_criterion("P1", "invalid_frame_count").set_number("max", 0);
    draft_.add_criterion("P2", "order_violation_count").set_number("max", 0);
    draft_.add_criterion("P2", "late_frame_count").set_number("max", 0);
    draft_.add_criterion("P4", "archive_mismatch_count").set_number("max", 0);
    draft_.add_criterion("P5", "evicted_viewer_count").set_number("max", 0);
    draft_.add_criterion("P5", "admitted_fraction").set_number("min", draft_.is_sold_out ? 0.1 : 1);
    draft_.add_criterion("F1", "encoder_request_ratio").set_number("max", 0);
  }

  // Without such a fault, the criterion would be skipped, which is a failure.
  void add_recovery_criterion() {
    for (const InlineTable& event : draft_.events) {
      for (const char* field : {R"( role = "encoder")", R"( role = "relay")",
                                R"( role = "control")", "address_change"}) {
        if (event.format_text().find(field) == std::string::npos) continue;
        draft_.add_criterion("P3", "recovery_max_ms").set_number("max", 2000);
        return;
      }
    }
  }

  // The frame age limit allows only one of a distant link, a slow sensor and a long backbone.
  bool draw_long_path(double probability) {
    if (has_long_path_) return false;
    return has_long_path_ = random_.draw_bernoulli(probability);
  }

  void write_table(std::string_view key, const InlineTable& table) {
    text_ += fmt::format("{} = {}\n", key, table.format_text());
  }

  void write_list(std::string_view key, const std::deque<InlineTable>& tables) {
    text_ += fmt::format("\n{} = [\n", key);
    for (const InlineTable& table : tables) text_ += fmt::format("  {},\n", table.format_text());
    text_ += "]\n";
  }

  void write_scale() {
    const bool has_venue = std::ranges::any_of(
        draft_.cohorts, [](const CohortDraft& cohort) { return cohort.name.starts_with("venue"); });
    int viewer_count = draft_.is_sold_out ? 40 : has_venue ? 20 : 10;
    int egress_mbps = draft_.is_sold_out ? 15 : 15 * viewer_count;
    if (is_long_) {
      viewer_count = draft_.is_sold_out ? 16 * draft_.relay_count : 40;
      egress_mbps = draft_.is_sold_out ? 25 : draw_choice(random_, {200, 2000});
    }
    write_table("scale.cores_8", InlineTable(random_)
                                     .set_number("stage_count", draft_.stage_count)
                                     .set_number("rigs_per_stage", is_long_ ? 12 : 4)
                                     .set_number("points_per_frame", is_long_ ? 300'000 : 60'000)
                                     .set_number("encoder_count", draft_.encoder_count)
                                     .set_number("relay_count", draft_.relay_count)
                                     .set_number("viewer_count", viewer_count)
                                     .set_number("relay_egress_mbps", egress_mbps));
  }

  void write_capture_and_audience() {
    InlineTable capture(random_);
    capture.set_value("sensor_latency_ms", draw_long_path(0.2) ? "[70, 90]" : "[25, 45]")
        .set_number("depth_noise_mm", 2.5)
        .draw_value("rig_clock_drift_ppm", {"0", "[-200, 200]"})
        .draw_value("first_timestamp_us", {"0", "4290000000", "4294960000000", "1800000000000000"});
    if (is_long_) capture.append_fields("color_noise_levels = 2, outlier_fraction = 0.003");
    write_table("capture", capture);
    write_table(
        "audience",
        InlineTable(random_)
            .append_fields("clock_offset_ms = [-10000, 10000], clock_drift_ppm = [-100, 100]")
            .draw_value("display_rate_hz", {"72", "90", "120"})
            .draw_value("stage_zipf_exponent", {"0", "1"})
            .draw_value("relay_zipf_exponent", {"0", "1", "3"})
            .draw_value("initially_unwatched_stage_count",
                        {"0", draft_.stage_count > 1 ? "1" : "0"}));
  }

  // Few distinct segments, so that runs share their content samples.
  void write_scene() {
    std::deque<InlineTable> segments(is_long_ ? 1 : 2, InlineTable(random_));
    if (is_long_) {
      segments[0]
          .draw_name("motion", {"static", "walk", "dance", "spin_with_cloth"})
          .draw_value("performer_count", {"1", "1", "3"})
          .draw_name("lighting", {"static", "strobe", "color_fade"});
      return write_list("scene", segments);
    }
    segments[1].set_number("at_s", 3 + random_.draw_index(10)).set_value("scene_cut", "true");
    for (InlineTable& segment : segments) {
      segment.append_fields(draw_choice<std::string_view>(
          random_, {R"(motion = "sway")", R"(motion = "walk", lighting = "dim")",
                    R"(motion = "dance", performer_count = 2, point_multiplier = 2)",
                    R"(motion = "spin_with_cloth", particle_fraction = 0.05)",
                    R"(motion = "static", point_multiplier = 0)"}));
    }
    write_list("scene", segments);
  }

  void write_regions() {
    const bool is_intercontinental = draft_.region_names.size() == 3 && draw_long_path(0.5);
    const std::pair<double, double> delay_ranges_ms[] = {
        {0, 10}, {20, 50}, {is_intercontinental ? 90 : 65, is_intercontinental ? 100 : 75}};
    std::deque<InlineTable> regions;
    for (const std::string_view name : draft_.region_names) {
      const auto [low_ms, high_ms] = delay_ranges_ms[regions.size()];
      regions.emplace_back(random_)
          .set_name("name", name)
          .draw_number("backbone_delay_ms", low_ms, high_ms);
    }
    write_list("regions", regions);
  }

  InlineTable draw_link(const CohortDraft& cohort) {
    InlineTable link(random_);
    if (!cohort.link.fields.empty()) {
      return link.append_fields(cohort.link.fields)
          .set_number("viewers_per_link", cohort.link.viewers_per_link);
    }
    // A bulk flow fills the buffer, which at 5 Mbit/s then adds at most 160 ms.
    const bool is_shallow = cohort.has_cross_traffic;
    return link.draw_value("downlink_mbps", {"[5, 10]", "[10, 40]", "[50, 80]"})
        .draw_value("uplink_mbps", {"0.8", "10"})
        .draw_value("rtt_ms", {"[5, 20]", "[20, 75]"})
        .draw_value("buffer_kib", {"64", is_shallow ? "96" : "512", is_shallow ? "96" : "4096"})
        .draw_number("jitter_p50_ms", 1, 5)
        .draw_number("jitter_p99_ms", 5, 60)
        .draw_value("loss_percent", {"0", "0.1", "1", "3"})
        .draw_value("loss_burst_packets", {"1", "4"})
        .append_fields(draw_choice<std::string_view>(
            random_, {"rate_sigma = 0.3", "reorder_percent = 2", "duplicate_percent = 2",
                      "mtu_bytes = 1280", "policer_mbps = 6", "viewers_per_link = 2"}));
  }

  void write_cohorts() {
    std::deque<InlineTable> tables;
    for (const CohortDraft& cohort : draft_.cohorts) {
      InlineTable& table = tables.emplace_back(random_);
      table.set_name("name", cohort.name)
          .draw_value("decoder_slowdown", {"[1, 3]", "[2, 5]", "[7, 14]"})
          .draw_value("join_window_s", {"0", "[0, 2]", is_long_ ? "[0, 20]" : "[0, 10]"});
      // The first cohort stays, so that every criterion has a viewer to measure.
      if (tables.size() > 1 && random_.draw_bernoulli(0.35)) {
        table.set_number("mean_session_s", is_long_ ? 20 : 8)
            .append_fields("rejoin_delay_s = [0, 2], silent_leave_fraction = 0.5");
      }
      table.set_value("link", draw_link(cohort).format_text());
    }
    write_list("cohorts", tables);
  }

  ScenarioDraft draft_;
  Random& random_ = draft_.random;
  bool is_long_;
  bool has_long_path_ = false;
  std::string text_;
};

}  // namespace

std::string generate_random_scenario(std::uint64_t seed, ScenarioFamily family) {
  return ScenarioGenerator(seed, family).get_text();
}

}  // namespace voxcast
