#include "harness/scenario/faults/event_scheduler.h"

#include <numeric>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/topology.h"
#include "harness/scenario/plan_from_text.h"

namespace voxcast {
namespace {

using testing::ElementsAre;

struct RecordingInjector : FaultInjector {
  explicit RecordingInjector(const std::string& events, int relay_count = 4)
      : plan(make_plan_from_text("scale.test.relay_count = " + std::to_string(relay_count) +
                                 "\nregions = [{name = 'near'}, {name = 'far'}]\nevents = [" +
                                 events + "]")) {}

  void run_until(RunTime end_time) {
    while (scheduler.get_next_time() <= end_time) {
      scheduler.advance_to(now = scheduler.get_next_time());
    }
  }
  void log_call(std::string_view action, int node_index) {
    calls.push_back(fmt::format("{} {} {}", now / 1s, action, plan.nodes[node_index].name));
  }
  int find_node(const char* name) const { return *plan.find_node_index(name); }

  // A later node has sent less in total, but is sending faster.
  std::uint64_t get_activity_size(int node_index) override {
    return 1'000'000 * (100 - node_index) + node_index * (now / 1ms);
  }
  void stop_node(int node_index, EventKind kind) override {
    log_call(get_event_kind_name(kind), node_index);
  }
  void start_node(int node_index) override { log_call("start", node_index); }
  void set_node_conditions(int node_index, const NodeConditions& conditions) override {
    log_call(conditions == NodeConditions{} ? "restore" : "impair", node_index);
  }
  void set_network_faults(const NetworkFaults& new_faults) override { faults = new_faults; }
  void step_wall_clock(int node_index, Duration step) override {
    log_call(fmt::format("step {}", step / 1ms), node_index);
  }
  void start_replay(int count, RunTime, std::uint64_t) override { reader_count += count; }

  Plan plan;
  EventScheduler scheduler{plan, *this};
  NetworkFaults faults{plan};
  RunTime now{};
  std::vector<std::string> calls;
  int reader_count = 0;
};

TEST(EventScheduler, SelectsBusiestOtherAndPrevious) {
  RecordingInjector injector(R"({at_s = 1, kind = 'pause', role = 'relay', select = 'busiest'},
    {at_s = 2, kind = 'clock_step', role = 'relay', select = 'other', step_ms = -7, duration_s = 1},
    {at_s = 4, kind = 'crash', role = 'relay', select = 'previous'},
    {at_s = 5, kind = 'power_loss', role = 'relay', region = 'near', select = 'all'},
    {at_s = 6, kind = 'replay', reader_count = 3})");
  injector.run_until(9s);
  EXPECT_THAT(injector.calls,
              ElementsAre("1 impair relay-4", "2 step -7 relay-3", "3 step 7 relay-3",
                          "4 crash relay-3", "5 power_loss relay-1", "5 power_loss relay-2"));
  EXPECT_EQ(injector.reader_count, 3);
}

TEST(EventScheduler, SelectsTheBusiestRoot) {
  RecordingInjector injector("{at_s = 1, kind = 'crash', role = 'relay', select = 'root'}", 40);
  injector.run_until(2s);
  std::vector<int> far_relay_numbers(20);
  std::iota(far_relay_numbers.begin(), far_relay_numbers.end(), 21);
  std::ranges::sort(far_relay_numbers, {}, [](int number) {
    return compute_rank("stage-1", fmt::format("relay-{}", number));
  });
  const int expected_number = std::max(far_relay_numbers[0], far_relay_numbers[1]);
  ASSERT_NE(expected_number, 40) << "the busiest relay must not be a root";
  EXPECT_THAT(injector.calls, ElementsAre(fmt::format("1 crash relay-{}", expected_number)));
}

TEST(EventScheduler, OverlappingFaultsEndWithTheLast) {
  RecordingInjector injector(R"(
    {at_s = 1, duration_s = 2, kind = 'crash', role = 'encoder', select = 'busiest'},
    {at_s = 2, duration_s = 2, kind = 'disk_loss', role = 'encoder', select = 'previous'},
    {at_s = 5, duration_s = 2, kind = 'pause', role = 'encoder', select = 'previous'},
    {at_s = 6, kind = 'pause', role = 'encoder', select = 'previous'})");
  injector.run_until(9s);
  EXPECT_THAT(injector.calls, ElementsAre("1 crash encoder-2", "2 disk_loss encoder-2",
                                          "4 start encoder-2", "5 impair encoder-2"));
  injector.scheduler.revert_all_events();
  EXPECT_EQ(injector.calls.back(), "7 restore encoder-2");
}

TEST(EventScheduler, RigEventsTakeUnaffectedRigs) {
  RecordingInjector injector(R"({at_s = 1, kind = 'rig_outage', rig_count = 9},
                                {at_s = 2, kind = 'rig_delay', rig_count = 9, delay_ms = 50})");
  injector.run_until(9s);
  EXPECT_EQ(injector.scheduler.get_fault_records()[0].node_indices.size(), 9);
  EXPECT_EQ(injector.scheduler.get_fault_records()[1].node_indices.size(), 3);
}

TEST(EventScheduler, NetworkFaultsHaveDirection) {
  RecordingInjector injector(
      "{duration_s = 2, kind = 'partition', role = 'relay', select = 'busiest', peer_role = "
      "'servers', direction = 'inbound'},"
      "{duration_s = 2, kind = 'backbone_loss', region = 'far', loss_percent = 25}");
  const int target = injector.find_node("relay-4");
  const int encoder = injector.find_node("encoder-1");
  injector.run_until(1s);
  EXPECT_TRUE(injector.faults.is_blocked(encoder, target));
  EXPECT_FALSE(injector.faults.is_blocked(target, encoder));
  EXPECT_FALSE(injector.faults.is_blocked(viewer_node_index, target));
  EXPECT_EQ(injector.faults.get_loss_probability(encoder, target), 0.25);
  EXPECT_EQ(injector.faults.get_loss_probability(target, encoder), 0);
  EXPECT_EQ(injector.faults.get_loss_probability(injector.find_node("relay-3"), target), 0);
  injector.run_until(2s);
  EXPECT_FALSE(injector.faults.is_blocked(encoder, target));
}

TEST(EventScheduler, TargetsOnOneSideOfAPartitionReachEachOther) {
  RecordingInjector injector(
      "{kind = 'partition', role = 'relay', region = 'far', peer_role = 'servers', side = 1},"
      "{kind = 'partition', role = 'encoder', select = 'busiest', peer_role = 'servers', side = "
      "1}");
  injector.run_until(1s);
  const auto is_blocked = [&](const char* source, const char* destination) {
    return injector.faults.is_blocked(injector.find_node(source), injector.find_node(destination));
  };
  EXPECT_FALSE(is_blocked("relay-3", "relay-4"));
  EXPECT_FALSE(is_blocked("encoder-2", "relay-4"));
  EXPECT_FALSE(is_blocked("encoder-1", "relay-1"));
  EXPECT_TRUE(is_blocked("encoder-1", "relay-4"));
  EXPECT_TRUE(is_blocked("encoder-2", "relay-1"));
}

TEST(EventScheduler, NodeDelayHasADirectionAndBlocksNothing) {
  RecordingInjector injector(
      "{duration_s = 2, kind = 'node_delay', role = 'relay', select = 'busiest', delay_ms = 420, "
      "direction = 'inbound'}");
  const int target = injector.find_node("relay-4");
  const int encoder = injector.find_node("encoder-1");
  injector.run_until(1s);
  EXPECT_EQ(injector.faults.get_extra_delay(encoder, target), 420ms);
  EXPECT_EQ(injector.faults.get_extra_delay(target, encoder), 0ms);
  EXPECT_FALSE(injector.faults.is_blocked(encoder, target));
  injector.run_until(2s);
  EXPECT_EQ(injector.faults.get_extra_delay(encoder, target), 0ms);
}

}  // namespace
}  // namespace voxcast
