#include "harness/scenario/quality/view/view_measurement.h"

#include <gtest/gtest.h>

#include "codec/frame_decoder.h"
#include "harness/scenario/quality/capture_reference.h"
#include "harness/scenario/quality/codec_cost_model.h"
#include "harness/scenario/quality/view/view_samples.h"
#include "harness/scenario/sliced_stage.h"

namespace voxcast {
namespace {

struct DirectScore {
  ViewQuality quality;
  double face_psnr_db = 0;
};

// The definition in docs/scenarios.md, applied to the displayed points without any table.
DirectScore score_directly(const PointCloud& samples, const PointCloud& points,
                           const HeadPose& pose, const std::array<float, 3>& head) {
  const PointIndex index(points);
  double weight_sum = 0, error_sum = 0, luma_sum = 0, face_sum = 0, face_count = 0;
  for (const Point& sample : samples) {
    const auto get_offset = [&](float value, int axis) {
      return (std::floor(value / 0.256) + 0.5) * 0.256 - pose.position[axis];
    };
    const double x = get_offset(sample.x, 0), y = get_offset(sample.y, 1),
                 z = get_offset(sample.z, 2);
    const double angle = std::acos(
        (x * pose.forward[0] + y * pose.forward[1] + z * pose.forward[2]) / std::hypot(x, y, z));
    const double distance = std::max(std::hypot(x, y, z), 0.5);
    const double weight =
        (angle <= pose.field_of_view_rad / 2 + 0.25 ? 1 : 0.01) / (distance * distance);
    const NearestPoint nearest = index.find_nearest(sample);
    const double squared_luma =
        std::pow(compute_luma(sample.color) - compute_luma(points[nearest.index].color), 2);
    weight_sum += weight;
    error_sum +=
        weight * std::min<double>(nearest.squared_distance, 0.064 * 0.064) / (distance * distance);
    luma_sum += weight * squared_luma;
    if (std::hypot(sample.x - head[0], sample.y - head[1], sample.z - head[2]) > 0.14) continue;
    face_sum += squared_luma;
    ++face_count;
  }
  return {{pose.pixels_per_radian * std::sqrt(error_sum / weight_sum),
           to_luma_psnr_db(luma_sum / weight_sum)},
          to_luma_psnr_db(face_sum / face_count)};
}

class ViewMeasurementTest : public testing::Test {
 protected:
  ViewQuality get_quality(const DisplayedErrors& errors) const {
    return errors.get_quality(get_weights());
  }
  std::vector<PatchWeight> get_weights() const {
    std::vector<PatchWeight> weights;
    sample_.view_measurement.compute_weights(gaze_.pose, weights);
    return weights;
  }
  ViewQuality get_best_quality(const ViewerBudget& budget) const {
    return get_quality(catalog_.get_view_reference(0, {}).choose_levels(get_weights(), budget));
  }
  DisplayedErrors get_errors(const DecodedSlices& slices, std::uint32_t point_budget) const {
    FrameUnits units = make_frame_units(sample_.layers, Form::Key, slices);
    units.point_budget = point_budget;
    return catalog_.get_displayed_errors(
        {}, {.slices = slices, .upsampling_depths = plan_upsampling_depths(units)});
  }

  const Plan plan_ = make_plan_from_text(std::string("duration_s = 1") + sliced_stage_text);
  ContentSampleCache cache_;
  const ContentCatalog catalog_ = *ContentCatalog::create(plan_, cache_);
  const ContentSample& sample_ = catalog_.get_frame(0, 0);
  const Gaze gaze_ = ViewPath(plan_, plan_.viewers[0], 0).advance_to(0s);
};

TEST_F(ViewMeasurementTest, EqualsTheDefinitionOnTheDecodedPoints) {
  ASSERT_GE(sample_.slice_layout.slice_count, 2);
  const PointCloud samples = select_view_samples(SceneGenerator(plan_.stages[0].scene), 0.5,
                                                 std::vector{0, 1, 2, 3, 4, 5});
  EXPECT_EQ(samples.size(), 100'000U);
  const int first_sliced_layer = sample_.slice_layout.first_sliced_layer;
  const DecodedSlices first_sliced_rung = select_rung(sample_.layers, first_sliced_layer + 1);
  const auto coded_count =
      get_rung_cost(sample_.layers, first_sliced_rung, Form::Key).coded_point_count;
  const std::pair<DecodedSlices, std::uint32_t> cases[] = {
      {select_rung(sample_.layers, 1), 0},
      {select_rung(sample_.layers, 3), max_frame_point_count},
      {first_sliced_rung, 0},
      {first_sliced_rung, 3 * coded_count},
      {select_fine_slices(sample_.layers, gaze_.pose, true), 0},
      {select_fine_slices(sample_.layers, gaze_.pose, false), 0},
      {select_fine_slices(sample_.layers, gaze_.pose, false), max_frame_point_count},
  };
  for (int index = 0; const auto& [slices, point_budget] : cases) {
    SCOPED_TRACE(index++);
    FrameUnits units = make_frame_units(sample_.layers, Form::Key, slices);
    units.point_budget = point_budget;
    PointCloud points;
    ASSERT_TRUE(FrameDecoder().decode(units, points));
    const DirectScore expected = score_directly(
        samples, points, gaze_.pose, plan_.stages[0].heads.locate_head(gaze_.performer_index, 0.5));
    const DisplayedErrors errors = get_errors(slices, point_budget);
    EXPECT_NEAR(get_quality(errors).error_px / expected.quality.error_px, 1, 0.02);
    EXPECT_NEAR(get_quality(errors).luma_psnr_db, expected.quality.luma_psnr_db, 0.15);
    EXPECT_NEAR(errors.get_face_psnr_db(gaze_.performer_index).value(), expected.face_psnr_db,
                0.15);
  }
}

TEST(ViewMeasurement, OmittedCubeScores64Millimeters) {
  const Plan plan =
      make_plan_from_text("scale.test = {rigs_per_stage = 2, points_per_frame = 2000}");
  const ViewMeasurement measurement =
      *measure_view_errors({}, SceneGenerator(plan.stages[0].scene), 0, std::vector{0, 1});
  std::vector<PatchWeight> weights;
  measurement.compute_weights({.position = {0, 1, 64}, .pixels_per_radian = 1000}, weights);
  EXPECT_NEAR(DisplayedErrors(measurement).get_quality(weights).error_px, 1, 0.01);
}

TEST_F(ViewMeasurementTest, ReferenceSpendsEachBudgetWhereTheViewerLooks) {
  const auto get_error_px = [&](const DecodedSlices& slices) {
    return get_quality(get_errors(slices, 0)).error_px;
  };
  const DecodedSlices top_rung = select_rung(sample_.layers, max_layer_count);
  const double least_error_px = get_error_px(top_rung);
  EXPECT_NEAR(get_best_quality({1000, 1s}).error_px, least_error_px, 0.02 * least_error_px);
  EXPECT_EQ(get_best_quality({0.001, 1s}).error_px, get_error_px({1}));

  // Two thirds of what the whole stage takes suffice for the watched half, and a tenth does not.
  const auto& costs = catalog_.get_group(0, 0).prefix_costs.back();
  const double rate_mbps = costs[static_cast<int>(Form::Delta)].rate_mbps;
  const Duration decode_time = costs[static_cast<int>(Form::Key)].decode_time;
  const auto point_count = static_cast<double>(costs[0].coded_point_count);
  for (const double share : {0.67, 0.1}) {
    for (const ViewerBudget& budget :
         {ViewerBudget{share * rate_mbps, 1s},
          {1000, std::chrono::round<Duration>(share * decode_time)},
          {1000, 1s, static_cast<std::uint32_t>(share * point_count)}}) {
      EXPECT_EQ(get_best_quality(budget).error_px < 1.03 * least_error_px, share > 0.5)
          << budget.rate_mbps << " Mbit/s, " << budget.max_point_count << " points";
    }
  }
}

TEST_F(ViewMeasurementTest, ThreadsShortenTheDecodeAndRaiseBothReferences) {
  FrameUnits units = make_frame_units(sample_.layers, Form::Key);
  const Duration time = estimate_decode_time(units, 16);
  EXPECT_LT(time, 0.7 * estimate_decode_time(units));
  EXPECT_GT(time, estimate_decode_time(units) / sample_.slice_layout.slice_count);
  EXPECT_LT(catalog_.get_best_quality(0, {}, {1000, time + 10us, 0, 16}).geometry_error_mm,
            catalog_.get_best_quality(0, {}, {1000, time + 10us}).geometry_error_mm);
  EXPECT_LT(get_best_quality({1000, time / 2, 0, 16}).error_px,
            get_best_quality({1000, time / 2}).error_px);
}

}  // namespace
}  // namespace voxcast
