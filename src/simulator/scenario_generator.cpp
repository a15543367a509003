#include "simulator/scenario_generator.h"

#include <algorithm>
#include <regex>
#include <set>

#include <fmt/core.h>

#include "core/random.h"

namespace voxcast {
namespace {

constexpr double duration_s = 18;
constexpr double first_event_s = 1;
constexpr double last_event_s = 10;  // Leaves a fault-free end for base_layer_fps_min.
// Faults that may leave a viewer without any source are short, so that they and their recovery fit
// in the time that base_layer_fps_min and recovery_max_ms allow. One per role may be long.
constexpr double max_short_fault_s = 1.2;
constexpr double max_long_fault_s = 6;
constexpr double follow_up_probability = 0.4;  // Of an event during the previous one's recovery.

constexpr std::string_view promise_criteria = R"(
  { source = "P1", metric = "invalid_frame_count", max = 0 },
  { source = "P2", metric = "order_violation_count", max = 0 },
  { source = "P2", metric = "late_frame_count", max = 0 },
  { source = "P4", metric = "archive_mismatch_count", max = 0 },
  { source = "P4", metric = "archived_frame_fraction", window_s = [16, 17], min = 0.9 },
  { source = "P5", metric = "evicted_viewer_count", max = 0 },
  { source = "P5", metric = "base_layer_fps_min", min = 15 },
  { source = "F1", metric = "encoder_request_ratio", max = 0 },
)";

constexpr std::string_view recovery_criterion =
    R"(  { source = "P3", metric = "recovery_max_ms", max = 2000 },
)";

class ScenarioGenerator {
 public:
  explicit ScenarioGenerator(std::uint64_t seed)
      : random_(Random(seed).derive_stream("generator")) {
    add_line("name = \"random_{0}\"\nseed = {0}\nduration_s = {1}", seed, duration_s);
    add_line("\ncriteria = [{}{}]", promise_criteria,
             is_overloaded_
                 ? ""
                 : "  { source = \"P5\", metric = \"admitted_fraction\", min = 1.0 },\n");
    add_scene();
    add_regions();
    add_events();
    add_tables();
    add_cohort("home");
    add_cohort("mobile");
    if (std::regex_search(text_,
                          std::regex(R"re(\brole = "(encoder|relay|control)"|address_change)re"))) {
      text_.insert(text_.find(promise_criteria) + promise_criteria.size(), recovery_criterion);
    }
  }

  const std::string& get_text() const { return text_; }

 private:
  template <typename... Arguments>
  void add_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += fmt::format(format, std::forward<Arguments>(arguments)...) + '\n';
  }

  // Each of these makes one draw, since the order in which arguments are evaluated is unspecified.
  void add_number(std::string_view key, double low, double high) {
    text_ += fmt::format("{}{} = {:.5g}", separator_, key, random_.draw_uniform(low, high));
  }
  void add_choice(std::string_view key, std::initializer_list<std::string_view> values) {
    text_ += fmt::format("{}{} = {}", separator_, key, draw_choice(values));
  }
  std::string_view add_name(std::string_view key, std::initializer_list<std::string_view> names) {
    const std::string_view name = draw_choice(names);
    text_ += fmt::format("{}{} = \"{}\"", separator_, key, name);
    return name;
  }

  std::string_view draw_choice(std::initializer_list<std::string_view> values) {
    return values.begin()[random_.draw_index(values.size())];
  }
  int draw_integer(int low, int high) {
    return low + static_cast<int>(random_.draw_index(high - low + 1));
  }

  // Few distinct segments, so that runs share their content samples.
  void add_scene() {
    add_line("\nscene = [");
    for (const int at_s : {0, draw_integer(3, 12)}) {
      add_line("  {{ at_s = {}, scene_cut = {}, {} }},", at_s, at_s > 0,
               draw_choice({R"(motion = "sway")", R"(motion = "walk", lighting = "dim")",
                            R"(motion = "dance", performer_count = 2, point_multiplier = 2)",
                            R"(motion = "spin_with_cloth", particle_fraction = 0.05)",
                            R"(motion = "static", point_multiplier = 0)"}));
    }
    add_line("]");
  }

  void add_regions() {
    add_line("\nregions = [\n  {{ name = \"near\", backbone_delay_ms = {} }},",
             draw_integer(0, 10));
    if (has_far_region_) {
      add_line("  {{ name = \"far\", backbone_delay_ms = {} }},", draw_integer(20, 50));
    }
    add_line("]");
  }

  void add_events() {
    add_line("\nevents = [");
    separator_ = ", ";
    for (int count = draw_integer(2, 8); count > 0; --count) {
      const bool is_follow_up = event_time_s_ > 0 && random_.draw_bernoulli(follow_up_probability);
      event_time_s_ = is_follow_up
                          ? std::min(last_event_s, event_time_s_ + random_.draw_uniform(0, 0.6))
                          : random_.draw_uniform(first_event_s, last_event_s);
      text_ += fmt::format("  {{ at_s = {:.3f}", event_time_s_);
      const std::string_view role =
          draw_choice({"encoder", "encoder", "relay", "relay", "relay", "archive", "control", "rig",
                       "viewer", "viewer", "viewer"});
      // The failover reserve of a full cluster covers the loss of half of its relays.
      if (role == "viewer" ||
          (role == "relay" && is_overloaded_ && std::exchange(has_relay_event_, true))) {
        add_viewer_event();
      } else {
        add_node_event(role);
      }
      add_line(" }},");
    }
    separator_ = "\n";
    add_line("]");
  }

  std::string_view draw_node_event_kind(std::string_view role) {
    if (random_.draw_bernoulli(0.7)) {
      return draw_choice({"crash", "pause", "power_loss", "partition", "partition"});
    }
    // Promise P4 covers the loss of one disk.
    if (random_.draw_bernoulli(0.3) && roles_with_disk_loss_.insert(role).second) {
      return "disk_loss";
    }
    if (role == "rig") return draw_choice({"rig_outage", "rig_delay", "clock_step"});
    if (role == "encoder") return draw_choice({"cpu_limit", "clock_step", "disk_stall"});
    if (role == "relay") {
      return draw_choice({"cpu_limit", "egress_limit", "backbone_loss", "clock_step"});
    }
    return draw_choice({"disk_stall", "disk_full", "clock_step", "replay"});
  }

  void add_node_event(std::string_view role) {
    const std::string_view kind = add_name("kind", {draw_node_event_kind(role)});
    const bool is_long = random_.draw_bernoulli(0.6) && roles_with_long_fault_.insert(role).second;
    add_duration(is_long);
    if (kind == "backbone_loss") return add_number("loss_percent", 0.5, 5);
    if (kind == "replay") return add_choice("reader_count", {"1", "4"});
    add_name("role", {role});
    const bool selects_all =
        !is_long && !is_overloaded_ && kind != "disk_loss" && random_.draw_bernoulli(0.25);
    add_name("select", {selects_all ? "all"
                        : kind == "disk_loss" || is_long
                            ? draw_choice({"random", "busiest", "other"})
                            : draw_choice({"random", "busiest", "other", "previous"})});
    if (kind == "partition") {
      add_name("peer_role", {"all", "servers", "servers", "rig", "encoder", "relay", "archive",
                             "control", "viewer"});
      add_name("direction", {"inbound", "outbound", "both"});
    }
    if (kind == "cpu_limit") add_number("multiplier", 0.2, 0.8);
    if (kind == "egress_limit") add_number("multiplier", is_overloaded_ ? 0.6 : 0.15, 0.9);
    if (kind == "clock_step") add_choice("step_ms", {"-3600000", "-5000", "5000", "3600000"});
    if (kind == "rig_delay") add_number("delay_ms", 20, 600);
  }

  void add_viewer_event() {
    const std::string_view kind =
        add_name("kind", {"link_change", "decoder_change", "link_outage", "link_stall",
                          "address_change", "cross_traffic", "viewer_pause",
                          stage_count_ > 1 ? "stage_switch" : "clock_step"});
    add_name("cohort", {"home", "mobile"});
    if (kind == "clock_step") return add_number("step_ms", -60'000, 60'000);
    if (kind == "address_change") return;
    add_duration(kind != "link_outage" && kind != "link_stall");
    if (kind == "link_change") add_number("downlink_mbps", 5, 12);
    if (kind == "decoder_change") add_number("multiplier", 1.5, 4);
    if (kind.ends_with("_change")) add_choice("ramp_ms", {"0", "200"});
    if (kind == "link_outage") add_name("direction", {"inbound", "outbound", "both"});
    if (kind == "stage_switch") add_name("destination", {"random", "least_popular"});
  }

  void add_duration(bool is_long) {
    constexpr double last_revert_s = duration_s - 4.5;
    add_number(
        "duration_s", 0.05,
        is_long ? std::min(max_long_fault_s, last_revert_s - event_time_s_) : max_short_fault_s);
  }

  void add_tables() {
    text_ +=
        fmt::format("\n[scale.{}]\nstage_count = {}\nrigs_per_stage = 4\npoints_per_frame = 60000",
                    random_scale_name, stage_count_);
    add_choice("encoder_count", {"2", "2", "3", "5"});
    add_choice("relay_count", {"2", "3", "4", "6", "12"});
    add_choice("viewer_count", {is_overloaded_ ? "40" : "10"});
    add_choice("relay_egress_mbps", {is_overloaded_ ? "15" : "150"});
    text_ += "\n\n[capture]\nsensor_latency_ms = [25, 45]\ndepth_noise_mm = 2.5";
    add_choice("rig_clock_drift_ppm", {"0", "[-200, 200]"});
    add_choice("first_timestamp_us", {"0", "4290000000", "4294960000000", "1800000000000000"});
    text_ += "\n\n[audience]\nclock_offset_ms = [-10000, 10000]\nclock_drift_ppm = [-100, 100]";
    add_choice("display_rate_hz", {"72", "90", "120"});
    add_choice("relay_zipf_exponent", {"0", "1", "3"});
    add_choice("initially_unwatched_stage_count", {"0", stage_count_ > 1 ? "1" : "0"});
    text_ += '\n';
  }

  void add_cohort(std::string_view name) {
    text_ += fmt::format("\n[[cohorts]]\nname = \"{}\"\nfraction = 0.5", name);
    add_choice("decoder_slowdown", {"[1, 3]", "[2, 5]", "[7, 14]"});
    add_choice("join_window_s", {"0", "[0, 2]", "[0, 10]"});
    if (name == "mobile" && random_.draw_bernoulli(0.4)) {
      text_ += "\nmean_session_s = 8\nrejoin_delay_s = [0, 2]\nsilent_leave_fraction = 0.5";
    }
    add_choice("link.downlink_mbps", {"[5, 10]", "[10, 40]", "[50, 80]"});
    add_choice("link.uplink_mbps", {"0.8", "10"});
    add_choice("link.rtt_ms", {"[5, 20]", "[20, 75]"});
    // A bulk flow fills the buffer, which at 5 Mbit/s then adds at most 160 ms.
    const bool has_cross_traffic = text_.find("cross_traffic") != std::string::npos;
    add_choice("link.buffer_kib",
               {"64", has_cross_traffic ? "96" : "512", has_cross_traffic ? "96" : "4096"});
    add_number("link.jitter_p50_ms", 1, 5);
    add_number("link.jitter_p99_ms", 5, 60);
    add_choice("link.loss_percent", {"0", "0.1", "1", "3"});
    add_choice("link.loss_burst_packets", {"1", "4"});
    add_line("\nlink.{}",
             draw_choice({"rate_sigma = 0.3", "reorder_percent = 2", "duplicate_percent = 2",
                          "mtu_bytes = 1280", "policer_mbps = 6", "viewers_per_link = 2"}));
  }

  Random random_;
  bool is_overloaded_ = random_.draw_bernoulli(0.15);
  bool has_far_region_ = random_.draw_bernoulli(0.6);
  int stage_count_ = random_.draw_bernoulli(0.3) ? draw_integer(2, 3) : 1;
  double event_time_s_ = 0;
  bool has_relay_event_ = false;
  std::set<std::string_view> roles_with_long_fault_;
  std::set<std::string_view> roles_with_disk_loss_;
  std::string_view separator_;
  std::string text_;
};

}  // namespace

std::string generate_random_scenario(std::uint64_t seed) {
  return ScenarioGenerator(seed).get_text();
}

}  // namespace voxcast
