#include "harness/scenario/plan/view_path.h"

#include <numeric>

#include <gtest/gtest.h>

#include "harness/scenario/plan_from_text.h"

namespace voxcast {
namespace {

using Vector = std::array<float, 3>;

Plan make_view_plan(const std::string& view, const std::string& scene, int viewer_count = 1) {
  return make_plan_from_text(
      "duration_s = 20\nscale.test.viewer_count = " + std::to_string(viewer_count) +
      "\nscene = " + scene + "\ncohorts = [{name = 'a', view = " + view + "}]");
}

double get_angle_deg(const Vector& left, const Vector& right) {
  const double cosine = std::inner_product(left.begin(), left.end(), right.begin(), 0.0) /
                        std::hypot(left[0], left[1], left[2]) /
                        std::hypot(right[0], right[1], right[2]);
  return std::acos(std::min(cosine, 1.0)) * 180 / std::numbers::pi;
}

Vector get_head_offset(const Plan& plan, const Gaze& gaze, RunTime time) {
  Vector offset = plan.stages[0].heads.locate_head(gaze.performer_index, to_seconds(time));
  for (int axis = 0; axis < 3; ++axis) offset[axis] -= gaze.pose.position[axis];
  return offset;
}

TEST(ViewPath, StandsInFrontOfAPerformerDrawnByZipf) {
  const Plan plan = make_view_plan("{distance_m = 1.5}", "[{performer_count = 3}]", 600);
  int first_performer_count = 0;
  double max_azimuth_deg = 0;
  for (const ViewerPlan& viewer : plan.viewers) {
    const Gaze gaze = ViewPath(plan, viewer, 0).advance_to(0s);
    const Vector offset = get_head_offset(plan, gaze, 0s);
    EXPECT_NEAR(std::hypot(offset[0], offset[1], offset[2]), 1.5, 1e-4);
    EXPECT_FLOAT_EQ(gaze.pose.position[1], 1.6F);
    EXPECT_NEAR(gaze.pose.field_of_view_rad, 1.7453, 1e-4);
    EXPECT_NEAR(gaze.pose.pixels_per_radian, 1145.9, 0.1);
    max_azimuth_deg =
        std::max(max_azimuth_deg, get_angle_deg({offset[0], 0, offset[2]}, {0, 0, -1}));
    first_performer_count += gaze.performer_index == 0;
  }
  EXPECT_NEAR(max_azimuth_deg, 59.5, 0.5);
  EXPECT_NEAR(first_performer_count / 600.0, 1 / (1 + std::pow(2, -1.2) + std::pow(3, -1.2)), 0.05);
}

TEST(ViewPath, FollowsTheHeadAndMovesOnlyAtSceneCuts) {
  const Plan plan = make_view_plan(
      "{distance_m = 4}", "[{motion = 'walk'}, {at_s = 5}, {at_s = 10, scene_cut = true}]");
  ViewPath path(plan, plan.viewers[0], 0);
  const Vector first_position = path.advance_to(0s).pose.position;
  for (RunTime time = 50ms; time < 20s; time += 500ms) {
    const Gaze gaze = path.advance_to(time);
    EXPECT_LT(get_angle_deg(gaze.pose.forward, get_head_offset(plan, gaze, time)), 0.1);
    EXPECT_EQ(gaze.pose.position == first_position, time < 10s);
  }
}

TEST(ViewPath, TurnsAtItsRateAfterEachDwellWhateverTheQueries) {
  const Plan plan = make_view_plan("{distance_m = 1, mean_dwell_s = 1, turn_rate_deg_s = 50}",
                                   "[{performer_count = 6, motion = 'static'}]");
  ViewPath path(plan, plan.viewers[0], 0);
  Gaze previous = path.advance_to(0s);
  double max_step_deg = 0;
  int change_count = 0;
  for (RunTime time = 100ms; time <= 19s; time += 100ms) {
    const Gaze gaze = path.advance_to(time);
    EXPECT_EQ(gaze.pose.position, previous.pose.position);
    max_step_deg = std::max(max_step_deg, get_angle_deg(gaze.pose.forward, previous.pose.forward));
    change_count += gaze.performer_index != previous.performer_index;
    previous = gaze;
  }
  EXPECT_NEAR(max_step_deg, 5, 0.05);
  EXPECT_GE(change_count, 5);
  EXPECT_EQ(ViewPath(plan, plan.viewers[0], 0).advance_to(19s).pose, previous.pose);
}

TEST(ViewPath, TurnsAwayFromAPerformerWhoLeaves) {
  const Plan plan =
      make_view_plan("{distance_m = 2}",
                     "[{performer_count = 8}, {at_s = 5}, {at_s = 9, performer_count = 0}]", 20);
  for (const ViewerPlan& viewer : plan.viewers) {
    ViewPath path(plan, viewer, 0);
    const Vector position = path.advance_to(0s).pose.position;
    EXPECT_EQ(path.advance_to(6s).performer_index, 0);
    EXPECT_EQ(path.advance_to(10s).pose.position, position);
    EXPECT_TRUE(path.advance_to(30s).pose.is_finite());
  }
}

TEST(ViewPath, ViewAndThreadCountChangeNoOtherDraw) {
  const std::string text =
      "scale.test.viewer_count = 20\n[[cohorts]]\nname = 'a'\n"
      "decoder_slowdown = [1, 9]\njoin_window_s = [0, 9]\n";
  const Plan plain = make_plan_from_text(text);
  const Plan plan =
      make_plan_from_text(text + "decoder_thread_count = [2, 3]\nview.distance_m = [1, 2]");
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(plan.viewers[index].seed, plain.viewers[index].seed);
    EXPECT_EQ(plan.viewers[index].decoder_slowdown, plain.viewers[index].decoder_slowdown);
    EXPECT_EQ(plan.viewers[index].sessions[0].interval, plain.viewers[index].sessions[0].interval);
  }
  const auto [min, max] = std::ranges::minmax(plan.viewers, {}, &ViewerPlan::decoder_thread_count);
  EXPECT_EQ(min.decoder_thread_count, 2);
  EXPECT_EQ(max.decoder_thread_count, 3);
}

}  // namespace
}  // namespace voxcast
