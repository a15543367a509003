#include <set>

#include <gmock/gmock.h>

#include "harness/scenario/local_clock.h"
#include "harness/scenario/plan/allocation.h"
#include "harness/scenario/plan_from_text.h"

namespace voxcast {
namespace {

using testing::ElementsAre;

TEST(Allocation, UsesLargestRemainders) {
  EXPECT_THAT(allocate_proportionally({0.5, 0.15, 0.35}, 4), ElementsAre(0, 0, 1, 2));
  EXPECT_THAT(allocate_proportionally({0.5, 0.5}, 3), ElementsAre(0, 0, 1));
  EXPECT_EQ(get_target_count(0.05, 4), 1);
  EXPECT_EQ(get_target_count(0.29, 100), 29);
}

TEST(Plan, DrawsAudienceAsSpecified) {
  const Plan plan = make_plan_from_text(R"(
    scale.test = {viewer_count = 3000, relay_count = 4, stage_count = 3, decoding_viewer_count = 3}
    audience = {stage_zipf_exponent = 1, relay_zipf_exponent = 2, initially_unwatched_stage_count = 1}
    regions = [{name = 'near', viewer_fraction = 0.7}, {name = 'far', viewer_fraction = 0.3}]
    cohorts = [{name = 'a', fraction = 0.9}, {name = 'b', fraction = 0.1, link.viewers_per_link = 2}])");
  const auto& viewers = plan.viewers;
  EXPECT_EQ(std::ranges::count(viewers, 1, &ViewerPlan::cohort_index), 300);
  EXPECT_EQ(std::ranges::count(viewers, 1, &ViewerPlan::region_index), 900);
  EXPECT_NEAR(std::ranges::count(viewers, 0, &ViewerPlan::stage_index), 2000, 80);
  EXPECT_EQ(std::ranges::count(viewers, 2, &ViewerPlan::stage_index), 0);
  EXPECT_NEAR(plan.links.size(), 2850, 1);
  EXPECT_EQ(std::ranges::count(viewers, true, &ViewerPlan::is_decoding), 3);
  EXPECT_TRUE(viewers[0].is_decoding && viewers[1].is_decoding && viewers[2700].is_decoding);
  int first_relay_count = 0;
  for (const ViewerPlan& viewer : viewers) {
    const NodePlan& contact = plan.nodes[viewer.contact_node_indices[0]];
    ASSERT_EQ(contact.region_index, viewer.region_index);
    first_relay_count += contact.name == "relay-1";
  }
  EXPECT_NEAR(first_relay_count, 0.8 * 2100, 60);
}

TEST(Plan, GivesEachViewerSixteenRelaysWithAnUnevenFirstContact) {
  const Plan plan = make_plan_from_text(R"(
    scale.test = {viewer_count = 2000, relay_count = 100}
    audience.relay_zipf_exponent = 2)");
  const int busiest_index = *plan.find_node_index("relay-1");
  const int quietest_index = *plan.find_node_index("relay-100");
  int first_contact_count = 0, answer_count = 0;
  for (const ViewerPlan& viewer : plan.viewers) {
    const std::set contacts(viewer.contact_node_indices.begin(), viewer.contact_node_indices.end());
    ASSERT_EQ(contacts.size(), 16U);
    first_contact_count += viewer.contact_node_indices[0] == busiest_index;
    answer_count += contacts.contains(quietest_index);
  }
  EXPECT_NEAR(first_contact_count, 0.61 * 2000, 80);
  EXPECT_NEAR(answer_count, 0.14 * 2000, 60);
}

TEST(Plan, AddsBackboneDelaysBetweenRegions) {
  const Plan plan = make_plan_from_text(R"(scale.test.relay_count = 4
    regions = [{name = 'near', backbone_delay_ms = 5}, {name = 'far', backbone_delay_ms = 40}])");
  const auto get_delay = [&](const char* name, const char* other_name) {
    return plan.get_node_delay(*plan.find_node_index(name), *plan.find_node_index(other_name));
  };
  EXPECT_EQ(get_delay("rig-1", "encoder-1"), 0ms);
  EXPECT_EQ(get_delay("encoder-1", "relay-3"), 40ms);
  EXPECT_EQ(get_delay("relay-1", "relay-3"), 45ms);
  EXPECT_EQ(get_delay("relay-3", "relay-4"), 0ms);
}

TEST(Plan, RepeatsEventsInEveryCycleAndLosesDisksOnlyInFirst) {
  const Plan plan = make_plan_from_text(R"(scale.test.cycle_count = 2
    events = [{at_s = 5, kind = 'disk_loss', role = 'archive', repeat_count = 2, repeat_interval_s = 9}])");
  ASSERT_EQ(plan.events.size(), 4);
  EXPECT_EQ(plan.events[1].spec.kind, EventKind::DiskLoss);
  EXPECT_EQ(plan.events[3].spec.kind, EventKind::PowerLoss);
  EXPECT_EQ(plan.events[3].interval, Interval{74s});
}

TEST(Plan, SessionsAreExponentialAndContinueThroughCycles) {
  const Plan plan = make_plan_from_text(R"(scale.test = {cycle_count = 100, viewer_count = 1}
    cohorts = [{name = 'a', mean_session_s = 4, rejoin_delay_s = 2, silent_leave_fraction = 0.25}])");
  const std::vector<SessionPlan>& sessions = plan.viewers[0].sessions;
  EXPECT_NEAR(sessions.size(), 1000, 70);
  EXPECT_NEAR(std::ranges::count(sessions, true, &SessionPlan::is_leave_silent), 250, 50);
  EXPECT_EQ(sessions[1].interval.begin, sessions[0].interval.end + 2s);
}

TEST(Plan, ViewerEventsRampAndRevert) {
  const Plan plan = make_plan_from_text(R"(scale.test.stage_count = 2
    audience.initially_unwatched_stage_count = 1
    events = [{at_s = 1, duration_s = 2, kind = 'decoder_change', multiplier = 5, ramp_ms = 200},
              {at_s = 1, duration_s = 2, kind = 'stage_switch', destination = 'least_popular'}])");
  const ViewerPlan& viewer = plan.viewers[0];
  EXPECT_DOUBLE_EQ(viewer.get_decoder_slowdown(1100ms), 3);
  EXPECT_DOUBLE_EQ(viewer.get_decoder_slowdown(2s), 5);
  EXPECT_DOUBLE_EQ(viewer.get_decoder_slowdown(4s), 1);
  EXPECT_EQ(viewer.get_stage_index(2s), 1);
  EXPECT_EQ(viewer.get_stage_index(4s), 0);
}

TEST(Plan, SuspendedViewerJoinsWhenItResumes) {
  const Plan plan =
      make_plan_from_text("scale.test = {}\nevents = [{kind = 'viewer_pause', duration_s = 3}]");
  EXPECT_EQ(plan.viewers[0].sessions[0].interval, (Interval{3s, 60s}));
}

TEST(Plan, DisplayTicksAtItsRate) {
  const ViewerPlan viewer{.display_phase = 700'123us, .clock_drift_ppm = 80};
  int tick_count = 0;
  for (RunTime tick = viewer.get_next_display_tick(0s); tick < 10s;
       tick = viewer.get_next_display_tick(tick + 1us)) {
    ASSERT_EQ(viewer.get_next_display_tick(tick), tick);
    ++tick_count;
  }
  EXPECT_NEAR(tick_count, 900, 1);
}

TEST(LocalClock, RunTimeOfTimeoutIsNeverEarly) {
  for (const double drift_ppm : {-500.0, 0.0, 80.0}) {
    const LocalClock clock(-10s, drift_ppm);
    EXPECT_NEAR((clock.get_local_time(1s) - clock.get_local_time(0s) - 1s).count(), drift_ppm, 1);
    for (TimePoint time = clock.get_local_time(-5s); time < clock.get_local_time(3h);
         time += 9'999'991us) {
      ASSERT_GE(clock.get_local_time(clock.get_run_time(time)), time);
      ASSERT_LE(clock.get_local_time(clock.get_run_time(time)), time + 2us);
    }
  }
}

}  // namespace
}  // namespace voxcast
