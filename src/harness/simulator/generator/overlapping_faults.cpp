#include <set>
#include <utility>

#include "harness/simulator/generator/scenario_draft.h"

namespace voxcast::generator {
namespace {

constexpr double duration_s = 18;
constexpr double first_event_s = 1;
constexpr double last_event_s = 10;  // Leaves a fault-free end for base_layer_fps_min.
constexpr double last_revert_s = duration_s - 4.5;
// Faults that may leave a viewer without any source are short, so that they and their recovery fit
// in the time that base_layer_fps_min and recovery_max_ms allow. One per role may be long.
constexpr double max_short_fault_s = 1.2;
constexpr double max_long_fault_s = 6;
constexpr double follow_up_probability = 0.4;  // Of an event during the previous one's recovery.

class OverlappingFaults {
 public:
  explicit OverlappingFaults(ScenarioDraft& draft) : draft_(draft), random_(draft.random) {}

  void add_event() {
    const bool is_follow_up = time_s_ > 0 && random_.draw_bernoulli(follow_up_probability);
    time_s_ = is_follow_up ? std::min(last_event_s, time_s_ + random_.draw_uniform(0, 0.6))
                           : random_.draw_uniform(first_event_s, last_event_s);
    const std::string_view role =
        draw_text({"encoder", "encoder", "relay", "relay", "relay", "archive", "control", "rig",
                   "viewer", "viewer", "viewer"});
    // The failover reserve of a full cluster covers the loss of half of its relays.
    if (role == "viewer" ||
        (role == "relay" && draft_.is_sold_out && std::exchange(has_relay_event_, true))) {
      add_viewer_event();
    } else {
      add_node_event(role);
    }
  }

 private:
  std::string_view draw_text(TextChoices values) { return draw_choice(random_, values); }

  std::string_view draw_node_event_kind(std::string_view role) {
    if (random_.draw_bernoulli(0.7)) {
      return draw_text({"crash", "pause", "power_loss", "partition", "partition"});
    }
    // Promise P4 covers the loss of one disk.
    if (random_.draw_bernoulli(0.3) && roles_with_disk_loss_.insert(role).second) {
      return "disk_loss";
    }
    if (role == "rig") return draw_text({"rig_outage", "rig_delay", "clock_step"});
    if (role == "encoder") return draw_text({"cpu_limit", "clock_step", "disk_stall"});
    if (role == "relay") {
      return draw_text({"cpu_limit", "egress_limit", "backbone_loss", "clock_step"});
    }
    return draw_text({"disk_stall", "disk_full", "clock_step", "replay"});
  }

  void add_node_event(std::string_view role) {
    const std::string_view kind = draw_node_event_kind(role);
    const bool is_long = random_.draw_bernoulli(0.6) && roles_with_long_fault_.insert(role).second;
    InlineTable& event = draw_duration(draft_.add_event(time_s_, kind), is_long);
    if (kind == "backbone_loss") event.draw_number("loss_percent", 0.5, 5);
    if (kind == "replay") event.draw_value("reader_count", {"1", "4"});
    if (kind == "backbone_loss" || kind == "replay") return;
    event.set_name("role", role);
    if (is_long || kind == "disk_loss") {
      event.draw_name("select", {"random", "busiest", "other"});
    } else if (!draft_.is_sold_out && random_.draw_bernoulli(0.25)) {
      event.set_name("select", "all");
    } else {
      event.draw_name("select", {"random", "busiest", "other", "previous"});
    }
    if (kind == "partition") {
      event
          .draw_name("peer_role", {"all", "servers", "servers", "rig", "encoder", "relay",
                                   "archive", "control", "viewer"})
          .draw_name("direction", {"inbound", "outbound", "both"});
    }
    if (kind == "cpu_limit") event.draw_number("multiplier", 0.2, 0.8);
    if (kind == "egress_limit")
      event.draw_number("multiplier", draft_.is_sold_out ? 0.6 : 0.15, 0.9);
    if (kind == "clock_step") event.draw_value("step_ms", {"-3600000", "-5000", "5000", "3600000"});
    if (kind == "rig_delay") event.draw_number("delay_ms", 20, 600);
  }

  void add_viewer_event() {
    CohortDraft& cohort = draft_.draw_cohort();
    // A fixed link profile may have a buffer in which a download delays every frame for too long.
    const std::string_view kind =
        draw_text({"link_change", "decoder_change", "link_outage", "link_stall", "address_change",
                   cohort.link.fields.empty() ? "cross_traffic" : "link_change", "viewer_pause",
                   draft_.stage_count > 1 ? "stage_switch" : "clock_step"});
    InlineTable& event = kind == "link_change"
                             ? draft_.add_rate_drop(time_s_, cohort)
                             : draft_.add_event(time_s_, kind).set_name("cohort", cohort.name);
    if (kind == "clock_step") event.draw_number("step_ms", -60'000, 60'000);
    if (kind == "clock_step" || kind == "address_change") return;
    draw_duration(event, kind != "link_outage" && kind != "link_stall");
    cohort.has_cross_traffic |= kind == "cross_traffic";
    if (kind == "decoder_change") {
      event.draw_number("multiplier", 1.5, 4).draw_value("ramp_ms", {"0", "200"});
    }
    if (kind == "link_outage") event.draw_name("direction", {"inbound", "outbound", "both"});
    if (kind == "stage_switch") event.draw_name("destination", {"random", "least_popular"});
  }

  InlineTable& draw_duration(InlineTable& event, bool is_long) const {
    return event.draw_number(
        "duration_s", 0.05,
        is_long ? std::min(max_long_fault_s, last_revert_s - time_s_) : max_short_fault_s);
  }

  ScenarioDraft& draft_;
  Random& random_;
  double time_s_ = 0;
  bool has_relay_event_ = false;
  std::set<std::string_view> roles_with_long_fault_;
  std::set<std::string_view> roles_with_disk_loss_;
};

}  // namespace

void add_overlapping_faults(ScenarioDraft& draft) {
  draft.duration_s = duration_s;
  OverlappingFaults faults(draft);
  for (std::uint64_t count = 2 + draft.random.draw_index(7); count > 0; --count) faults.add_event();
  draft.add_criterion("P4", "archived_frame_fraction")
      .append_fields("window_s = [16, 17], min = 0.9");
  draft.add_criterion("P5", "base_layer_fps_min").set_number("min", 15);
}

}  // namespace voxcast::generator
