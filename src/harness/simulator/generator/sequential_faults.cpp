#include <array>
#include <cmath>

#include "harness/simulator/generator/scenario_draft.h"

namespace voxcast::generator {
namespace {

constexpr double recovery_s = 2;
constexpr double min_frame_rate_window_s = 12;

class SequentialFaults {
 public:
  explicit SequentialFaults(ScenarioDraft& draft) : draft_(draft), random_(draft.random) {}

  void add_fault() {
    const double start_s = time_s_ + random_.draw_uniform();
    const double duration_s = add_node_events(start_s, draw_text({"encoder", "relay", "relay"}));
    add_viewer_event(start_s + random_.draw_uniform(-0.3, 0.5));
    time_s_ = start_s + duration_s + draw_choice(random_, {3, 5, 7});
  }

  void finish_timeline() {
    draft_.duration_s = std::floor(time_s_) + 3;
    add_frame_rate_criterion(draft_.duration_s);
    auto conditions = std::to_array<std::string_view>(
        {"control", "archive", "disk_stall", "disk_full", "backbone_loss", "rig_outage",
         "rig_delay", "link_change", "decoder_change", "cpu_limit"});
    random_.shuffle_range(conditions);
    for (int count = draw_choice(random_, {0, 1, 2, 2}); count > 0; --count) {
      const double at_s = random_.draw_uniform(1, 8);
      add_condition(at_s, conditions[count]).set_number("duration_s", draft_.duration_s - at_s - 4);
    }
  }

 private:
  std::string_view draw_text(TextChoices values) { return draw_choice(random_, values); }

  // The longest exceed a relay's session timeout and the transport's idle timeout.
  double draw_duration_s() { return draw_choice<double>(random_, {0.2, 1, 3, 5, 5, 8, 8, 17, 33}); }

  InlineTable& add_outage(double at_s, std::string_view role, std::string_view selection,
                          std::string_view peer_role) {
    const std::string_view kind =
        draw_text({"crash", "pause", "power_loss", "partition", "partition"});
    InlineTable& event = draft_.add_event(at_s, kind).set_name("role", role);
    if (kind == "partition") {
      event.set_name("peer_role", peer_role)
          .draw_name("direction", {"inbound", "outbound", "both"});
    }
    return event.set_name("select", selection);
  }

  // Returns the duration of the fault.
  double add_node_events(double start_s, std::string_view role) {
    const bool is_relay = role == "relay";
    const double duration_s = draw_duration_s();
    const auto add_partial_outage = [&](double at_s, std::string_view selection,
                                        double outage_s) -> InlineTable& {
      return add_outage(at_s, role, selection,
                        draw_text({"servers", "servers", "relay", is_relay ? "encoder" : "rig"}))
          .set_number("duration_s", outage_s);
    };
    const std::string_view pattern =
        draw_text({"half", "region", "cascade", "flapping", "slow", "whole_role"});
    if (pattern == "region" && is_relay && draft_.region_names.size() > 1) {
      add_partial_outage(start_s, "all", duration_s)
          .set_name("region", draft_.region_names[random_.draw_index(draft_.region_names.size())]);
    } else if (pattern == "cascade" &&
               (is_relay ? draft_.relay_count > 3 : draft_.encoder_count > 2)) {
      add_partial_outage(start_s, "busiest", duration_s);
      add_partial_outage(start_s + random_.draw_uniform(0.05, 1), "other", duration_s);
    } else if (pattern == "flapping") {
      constexpr int repeat_count = 5;
      const double period_s = draw_choice(random_, {0.5, 1.0, 3.0});
      add_partial_outage(start_s, "busiest", period_s / 2)
          .set_number("repeat_count", repeat_count)
          .set_number("repeat_interval_s", period_s);
      return repeat_count * period_s;
    } else if (pattern == "slow") {
      draft_.add_event(start_s, draw_text({"cpu_limit", is_relay ? "egress_limit" : "cpu_limit"}))
          .set_name("role", role)
          .set_name("select", "busiest")
          .draw_value("multiplier", {"0.02", "0.1", "0.3", "0.5", "0.8"})
          .set_number("duration_s", duration_s);
    } else if (pattern == "whole_role") {
      add_outage(start_s, role, "all", "servers").set_number("duration_s", duration_s);
      add_frame_rate_criterion(start_s);
      reachable_since_s_ = start_s + duration_s + recovery_s;
    } else {
      add_partial_outage(start_s, "busiest", duration_s).set_number("fraction", 0.5);
    }
    return duration_s;
  }

  void add_viewer_event(double at_s) {
    const CohortDraft& cohort = draft_.draw_cohort();
    const std::string_view kind =
        draw_text({"address_change", "viewer_pause", "link_change", "stage_switch", "none"});
    if (kind == "address_change") draft_.add_event(at_s, kind).set_name("cohort", cohort.name);
    if (kind == "link_change") draft_.add_rate_drop(at_s, cohort).set_number("duration_s", 5);
    if (kind == "viewer_pause") {
      const double duration_s = draw_duration_s();
      draft_.add_event(at_s - duration_s, kind)
          .set_name("cohort", cohort.name)
          .set_number("duration_s", duration_s);
    }
    if (kind == "stage_switch" && draft_.stage_count > 1) {
      draft_.add_event(at_s, kind)
          .set_name("cohort", cohort.name)
          .draw_name("destination", {"random", "least_popular"});
    }
  }

  // name is a role that has an outage, or an event kind.
  InlineTable& add_condition(double at_s, std::string_view name) {
    if (name == "control") return add_outage(at_s, name, "all", "servers");
    if (name == "archive") return add_outage(at_s, name, "busiest", "servers");
    if (name == "link_change") return draft_.add_rate_drop(at_s, draft_.draw_cohort());
    InlineTable& event = draft_.add_event(at_s, name);
    if (name.starts_with("disk_")) event.draw_name("role", {"relay", "encoder"});
    if (name.starts_with("rig_")) event.set_number("rig_count", 2);
    if (name == "rig_delay") event.draw_value("delay_ms", {"30", "60", "150", "500"});
    if (name == "cpu_limit") event.set_name("role", "encoder").draw_number("multiplier", 0.6, 0.9);
    if (name == "backbone_loss") {
      event.set_name("region", draft_.region_names.back())
          .draw_value("loss_percent", {"1", "3", "5", "10"});
    }
    if (name == "decoder_change") {
      event.set_name("cohort", draft_.draw_cohort().name).set_number("multiplier", 3);
    }
    return event;
  }

  // Covers the time up to end_s in which some node of each role was reachable.
  void add_frame_rate_criterion(double end_s) {
    if (end_s - reachable_since_s_ <= min_frame_rate_window_s) return;
    draft_.add_criterion("P5", "base_layer_fps_min")
        .set_value("window_s", fmt::format("[{:.3f}, {:.3f}]", reachable_since_s_, end_s))
        .set_number("min", 15);
  }

  ScenarioDraft& draft_;
  Random& random_;
  double time_s_ = 8;
  double reachable_since_s_ = 0;
};

}  // namespace

void add_sequential_faults(ScenarioDraft& draft) {
  constexpr int fault_count = 3;
  SequentialFaults faults(draft);
  for (int index = 0; index < fault_count; ++index) faults.add_fault();
  faults.finish_timeline();
}

}  // namespace voxcast::generator
