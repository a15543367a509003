#include "harness/scenario/metrics/view_scorer.h"

#include <gtest/gtest.h>

#include "harness/scenario/ideal_run.h"
#include "harness/scenario/sliced_stage.h"

namespace voxcast {
namespace {

using enum Metric;

// One viewer of a real encoding, who is given all, the near or the far slices at full detail.
class ViewScorerTest : public testing::Test {
 protected:
  ViewScorerTest() {
    run_.record.viewers.resize(1);
    display_slices({}, select_rung(layers_, max_layer_count));
  }

  void display_slices(Interval interval, const DecodedSlices& slices) {
    run_.change_frames(interval, [&](DisplayRecord& frame) { frame.slices = slices; });
  }
  MetricValues get_metrics() {
    run_.record.viewers[0].frames = run_.make_log();
    return evaluate_run(RunContext(run_.plan, run_.record, catalog_)).audience.metrics;
  }

  IdealRun run_{sliced_stage_text};
  ContentSampleCache cache_;
  const ContentCatalog catalog_ =
      *ContentCatalog::create(run_.plan, cache_, CatalogSampling::SegmentKind);
  const FrameLayers& layers_ = catalog_.get_frame(0, 0).layers;
  const HeadPose pose_ = ViewPath(run_.plan, run_.plan.viewers[0], 0).advance_to(0s).pose;
  const DecodedSlices near_slices_ = select_fine_slices(layers_, pose_, true);
  const DecodedSlices far_slices_ = select_fine_slices(layers_, pose_, false);
};

TEST_F(ViewScorerTest, OnlyDetailWhereTheViewerLooksCounts) {
  const MetricValues full = get_metrics();
  EXPECT_EQ(full[GoodSecondFraction], 1);
  EXPECT_LT(*full[QualityDeficitP50Db], 0.5);
  EXPECT_LT(*full[FaceLumaDeficitP50Db], 0.5);

  display_slices({}, near_slices_);
  const MetricValues near = get_metrics();
  EXPECT_EQ(near[GoodSecondFraction], 1);
  EXPECT_NEAR(*near[ViewErrorP50Px], *full[ViewErrorP50Px], 0.05);
  EXPECT_GT(*near[GeometryErrorP50Mm], 1.05 * *full[GeometryErrorP50Mm]);
  EXPECT_EQ(near[FaceLumaPsnrP50Db], full[FaceLumaPsnrP50Db]);

  display_slices({}, far_slices_);
  const MetricValues far = get_metrics();
  EXPECT_EQ(far[GoodSecondFraction], 0);
  EXPECT_GT(*far[QualityDeficitP50Db], 6);
  EXPECT_GT(*far[ViewErrorP50Px], 2 * *full[ViewErrorP50Px]);
  EXPECT_LT(*far[ViewLumaPsnrP50Db], *full[ViewLumaPsnrP50Db] - 3);
  EXPECT_LT(*far[FaceLumaPsnrP50Db], *full[FaceLumaPsnrP50Db] - 3);
  EXPECT_NEAR(*far[FaceLumaDeficitP50Db] - *full[FaceLumaDeficitP50Db],
              *full[FaceLumaPsnrP50Db] - *far[FaceLumaPsnrP50Db], 0.1);
}

TEST_F(ViewScorerTest, SwitchesAndTheTailCountOnlyWhatIsInView) {
  const double error_px = *get_metrics()[ViewErrorP50Px];
  display_slices({5s, 7s}, near_slices_);
  EXPECT_EQ(get_metrics()[QualitySwitchesPerMinuteP95], 0);
  EXPECT_LT(*get_metrics()[ViewErrorP95Px], 1.05 * error_px);

  display_slices({5s, 7s}, far_slices_);
  const MetricValues metrics = get_metrics();
  EXPECT_NEAR(*metrics[QualitySwitchesPerMinuteP95], 2 * 60 / 18.0, 0.01);
  EXPECT_NEAR(*metrics[ViewErrorP50Px], error_px, 0.01);
  EXPECT_GT(*metrics[ViewErrorP95Px], 2 * error_px);
}

TEST_F(ViewScorerTest, TurningToCoarseSlicesIsNoSwitch) {
  run_.plan.viewers[0].view->mean_dwell_s = 1;
  run_.plan.viewers[0].view->turn_rate_rad_s = 1000;
  run_.plan.viewers[0].view->field_of_view_rad = 0.1F;
  run_.plan.viewers[0].view->distance_m = 3;
  display_slices({}, near_slices_);
  const MetricValues metrics = get_metrics();
  EXPECT_GT(*metrics[GoodSecondFraction], 0);
  EXPECT_LT(*metrics[GoodSecondFraction], 1);
  EXPECT_EQ(metrics[QualitySwitchesPerMinuteP95], 0);
}

TEST_F(ViewScorerTest, ErrorsBelowOnePixelAreNoDeficit) {
  const auto get_deficit_db = [&](float pixels_per_radian) {
    run_.plan.viewers[0].view->pixels_per_radian = pixels_per_radian;
    return *get_metrics()[QualityDeficitP50Db];
  };
  const double full_luma_db = *get_metrics()[ViewLumaPsnrP50Db];
  display_slices({}, far_slices_);
  const double luma_loss_db = full_luma_db - *get_metrics()[ViewLumaPsnrP50Db];
  EXPECT_GT(get_deficit_db(2000), luma_loss_db + 1);
  EXPECT_NEAR(get_deficit_db(20), luma_loss_db, 0.5);
}

TEST(Metrics, ViewerWithoutAViewHasNoViewMetrics) {
  for (const Metric metric : {ViewErrorP50Px, ViewErrorP95Px, ViewLumaPsnrP50Db, FaceLumaPsnrP50Db,
                              FaceLumaDeficitP50Db}) {
    EXPECT_FALSE(IdealRun().get_metric(metric)) << get_metric_name(metric);
  }
}

}  // namespace
}  // namespace voxcast
