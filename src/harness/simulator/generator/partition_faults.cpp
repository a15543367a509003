#include "harness/simulator/generator/scenario_draft.h"

namespace voxcast::generator {
namespace {

constexpr double duration_s = 24;
constexpr int replica_count = 3;  // Of archive nodes, and of control nodes.
// Leaves time for the restarted nodes of the minority side to rejoin.
constexpr double healing_duration_s = 3;

// The other side keeps the stage's rigs but one, an encoder for each stage, and a relay.
class PartitionFaults {
 public:
  explicit PartitionFaults(ScenarioDraft& draft) : draft_(draft), random_(draft.random) {}

  void add_partition() {
    // The failover reserve of a full cluster covers the loss of half of its relays.
    const int max_relay_count =
        draft_.is_sold_out ? draft_.relay_count / 2 : draft_.relay_count - 1;
    add_role("relay", 1 + draw_count(max_relay_count - 1), draft_.relay_count);
    add_role("encoder", draw_count(draft_.encoder_count - 1), draft_.encoder_count);
    add_role("archive", draw_count(replica_count), replica_count);
    add_role("control", draw_count(replica_count), replica_count);
    if (random_.draw_bernoulli(0.3)) add_side_event("rig").set_number("rig_count", 1);
  }

  // Some roles of the minority side restart together, as on one machine.
  void add_restarts() {
    const double at_s = random_.draw_uniform(start_s_ + 0.2, end_s_);
    for (const std::string_view role : partitioned_roles_) {
      if (!random_.draw_bernoulli(0.5)) continue;
      draft_.add_event(at_s, draw_choice<std::string_view>(random_, {"crash", "power_loss"}))
          .set_name("role", role)
          .set_name("select", "previous")
          .draw_number("duration_s", 0.1, 1.5);
    }
  }

  // One node's link is slow, while the other nodes of its role are healthy.
  void add_slow_link() {
    draft_.add_event(end_s_ + healing_duration_s + random_.draw_uniform(), "node_delay")
        .draw_name("role", {"encoder", "encoder", "relay", "relay", "archive", "control", "rig"})
        .draw_name("select", {"random", "busiest"})
        .draw_name("direction", {"inbound", "outbound", "both"})
        .draw_number("delay_ms", 20, 600)
        .draw_number("duration_s", 2, 6);
  }

  Interval get_interval() const { return {from_seconds(start_s_), from_seconds(end_s_)}; }

 private:
  // Uniform from 0 to max_count.
  int draw_count(int max_count) { return static_cast<int>(random_.draw_index(max_count + 1)); }

  InlineTable& add_side_event(std::string_view role) {
    partitioned_roles_.push_back(role);
    return draft_.add_event(start_s_, "partition")
        .set_name("role", role)
        .set_name("peer_role", "servers")
        .set_number("side", 1)
        .set_name("direction", direction_)
        .set_number("duration_s", end_s_ - start_s_)
        .draw_name("select", {"random", "busiest"});
  }

  void add_role(std::string_view role, int count, int total_count) {
    // A fraction is rounded down to whole nodes.
    if (count > 0)
      add_side_event(role).set_number("fraction", std::min((count + 0.5) / total_count, 1.0));
  }

  ScenarioDraft& draft_;
  Random& random_;
  double start_s_ = random_.draw_uniform(2, 4);
  double end_s_ = start_s_ + random_.draw_uniform(3, 7);
  std::string_view direction_ =
      draw_choice<std::string_view>(random_, {"both", "both", "inbound", "outbound"});
  std::vector<std::string_view> partitioned_roles_;
};

// Returns the times of the two commands.
std::pair<double, double> add_first_hold(ScenarioDraft& draft, Interval partition, Random& random) {
  const double start_s = to_seconds(partition.begin), end_s = to_seconds(partition.end);
  const double hold_s = random.draw_uniform(start_s - 1.5, end_s - 1);
  const double live_s = random.draw_uniform(std::max(hold_s, start_s) + 0.2, end_s + 2);
  draft.add_event(hold_s, "stage_hold").set_number("duration_s", live_s - hold_s);
  for (const char* metric :
       {"held_frame_count", "exported_held_frame_count", "omitted_live_frame_count"})
    draft.add_criterion("hold", metric).set_number("max", 0);
  // Both commands may have to wait for the end of the partition, an election and a node's next
  // poll.
  constexpr double max_command_delay_s = 8;
  draft.add_criterion("hold", "hold_duration_max_ms")
      .set_number("max", 1000 * (end_s + max_command_delay_s - hold_s));
  return {hold_s, live_s};
}

}  // namespace

Interval add_partition_faults(ScenarioDraft& draft) {
  draft.duration_s = duration_s;
  PartitionFaults faults(draft);
  faults.add_partition();
  faults.add_restarts();
  faults.add_slow_link();
  draft.add_criterion("P4", "archived_frame_fraction")
      .append_fields("window_s = [22, 23], min = 0.9");
  draft.add_criterion("P5", "base_layer_fps_min").set_number("min", 15);
  return faults.get_interval();
}

void add_stage_hold(ScenarioDraft& draft, Interval partition, std::uint64_t seed) {
  Random random = Random(seed).derive_stream("stage_hold");
  add_first_hold(draft, partition, random);
}

void add_holds_and_etcd_losses(ScenarioDraft& draft, Interval partition, std::uint64_t seed) {
  Random random = Random(seed).derive_stream("stage_hold");
  const auto [hold_s, live_s] = add_first_hold(draft, partition, random);
  const double second_hold_s = to_seconds(partition.end) + random.draw_uniform(2.5, 4);
  const double second_live_s = second_hold_s + random.draw_uniform(0.2, 2);
  draft.add_event(second_hold_s, "stage_hold")
      .set_number("duration_s", second_live_s - second_hold_s);
  for (const auto& times_s : {std::pair(hold_s, live_s), {second_hold_s, second_live_s}}) {
    if (times_s.first == second_hold_s && random.draw_bernoulli(0.5)) break;
    const double command_s = random.draw_bernoulli(0.5) ? times_s.first : times_s.second;
    draft.add_event(command_s + random.draw_uniform(-0.5, 0.3), "disk_loss")
        .set_name("role", "control")
        .set_number("duration_s", random.draw_uniform(0.1, 1));
  }
}

}  // namespace voxcast::generator
