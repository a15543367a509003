#include "harness/scenario/quality/content_catalog.h"

#include <gtest/gtest.h>

#include "codec/frame_units.h"

namespace voxcast {
namespace {

Plan make_small_plan(std::vector<SceneSegment> scene, std::uint64_t seed = 1) {
  return *make_plan({.seed = seed,
                     .duration_s = 2,
                     .scales = {{"small", {.rigs_per_stage = 4, .points_per_frame = 20'000}}},
                     .scene = std::move(scene),
                     .regions = {{}},
                     .cohorts = {{}}},
                    "small");
}

TEST(ContentCatalog, BestQualityFollowsRateAndDecodeBudget) {
  const Plan plan = make_small_plan({{}});
  ContentSampleCache cache;
  ContentCatalog catalog = *ContentCatalog::create(plan, cache);
  const std::vector<FrameQuality>& qualities = catalog.get_frame(0, 0).measurement.prefix_qualities;
  const auto get_best_error = [&](double rate_mbps, Duration decode_time) {
    return catalog.get_best_quality(0, {}, {rate_mbps, decode_time}).geometry_error_mm;
  };

  EXPECT_LT(qualities.back().geometry_error_mm, qualities.front().geometry_error_mm);
  EXPECT_EQ(get_best_error(1000, 25ms), qualities.back().geometry_error_mm);
  EXPECT_EQ(get_best_error(0.01, 25ms), qualities.front().geometry_error_mm);
  EXPECT_EQ(catalog.score_frame({}, {.slices = {1}}).geometry_error_mm,
            qualities.front().geometry_error_mm);

  DecodeTimeScales slow_scales;
  slow_scales.fill(1e6);
  catalog.set_decode_time_scales(slow_scales);
  EXPECT_EQ(get_best_error(1000, 25ms),
            catalog.get_frame(0, 0).measurement.coded_qualities.front().geometry_error_mm);
}

TEST(ContentCatalog, BestQualityFollowsThePointBudget) {
  const Plan plan = make_small_plan({{}});
  ContentSampleCache cache;
  const ContentCatalog catalog = *ContentCatalog::create(plan, cache);
  const auto get_best_error = [&](std::uint32_t max_point_count) {
    return catalog.get_best_quality(0, {}, {1000, 25ms, max_point_count}).geometry_error_mm;
  };
  const ContentSample& sample = catalog.get_frame(0, 0);
  const std::size_t point_count = estimate_point_count(make_frame_units(sample.layers, Form::Key));

  EXPECT_EQ(get_best_error(point_count), get_best_error(0));
  EXPECT_GT(get_best_error(point_count / 4), get_best_error(0));
  EXPECT_LT(get_best_error(point_count / 4), get_best_error(1));
  EXPECT_EQ(get_best_error(1), sample.measurement.coded_qualities[0].geometry_error_mm);
}

TEST(ContentCatalog, SamplesEachSegmentAndRepeatsCycles) {
  const Plan plan =
      make_small_plan({{.particle_fraction = 0.1}, {.at_s = 1, .point_multiplier = 0}});
  ContentSampleCache cache;
  const ContentCatalog catalog = *ContentCatalog::create(plan, cache);

  EXPECT_GT(catalog.get_frame(0, 29).rig_sample_count, 10'000U);
  EXPECT_EQ(catalog.get_frame(0, 30).rig_sample_count, 0U);
  EXPECT_EQ(&catalog.get_frame(0, 60 + 29), &catalog.get_frame(0, 29));
  EXPECT_EQ(catalog.score_frame({.frame_index = 45}, {.slices = {1}}).geometry_error_mm, 0);
  EXPECT_TRUE(catalog.get_particle_recall({{Interval{0s, 1s}}}));
  EXPECT_FALSE(catalog.get_particle_recall({{Interval{1s, 2s}}}));
}

TEST(ContentCatalog, TopLayerHasTheStagesVoxelSize) {
  Plan plan = make_small_plan({{}});
  ContentSampleCache cache;
  for (const double voxel_size_mm : {2, 4}) {
    plan.scenario.capture.voxel_size_mm = voxel_size_mm;
    EXPECT_FLOAT_EQ(ContentCatalog::create(plan, cache)->get_frame(0, 0).layers.back()->voxel_size,
                    voxel_size_mm / 1000);
  }
}

TEST(ContentCatalog, SeparatesStrobePhases) {
  const Plan plan = make_small_plan({{.lighting = Lighting::Strobe}});
  ContentSampleCache cache;
  const ContentCatalog catalog = *ContentCatalog::create(plan, cache);
  const SceneGenerator scene(plan.stages[0].scene);
  for (int index = 0; index < 60; ++index) {
    EXPECT_EQ(scene.is_strobe_lit(catalog.get_group(0, index).key.frame_index / 30.0),
              scene.is_strobe_lit(index / 30.0));
  }
}

TEST(ContentCatalog, RunsWithDifferentSeedsShareSamplesOfOneSegmentKind) {
  const Plan first_plan = make_small_plan({{}}, 1);
  const Plan second_plan = make_small_plan({{}}, 2);
  ContentSampleCache cache;
  const ContentCatalog first =
      *ContentCatalog::create(first_plan, cache, CatalogSampling::SegmentKind);
  const ContentCatalog second =
      *ContentCatalog::create(second_plan, cache, CatalogSampling::SegmentKind);
  EXPECT_EQ(&first.get_frame(0, 0), &second.get_frame(0, 50));
}

}  // namespace
}  // namespace voxcast
