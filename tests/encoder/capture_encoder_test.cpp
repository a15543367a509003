#include "encoder/capture_encoder.h"

#include <gtest/gtest.h>

#include "codec/ladder.h"
#include "codec/slice_summary.h"
#include "harness/scenario/metrics/viewer_timeline.h"
#include "harness/scenario/quality/frame_measurement.h"
#include "harness/scenario/quality/point_index.h"
#include "rig/image_subsampling.h"
#include "scene/head_locator.h"

namespace voxcast {
namespace {

// Returns the geometry error of the base layer against all samples of the scene's first frame.
double measure_base_error_mm(const SceneGenerator& scene, std::span<const RigImage> images,
                             int layer_limit) {
  const FrameLayers layers = *CaptureEncoder({.volume_m = scene.get_description().volume_m}, 1)
                                  .encode_images(images, {{}, layer_limit});
  const std::array rig_indices = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
  const auto measurement = measure_frame(std::span(layers).first(1), scene, 0, rig_indices);
  return measurement->prefix_qualities.at(0).geometry_error_mm;
}

TEST(CaptureEncoderTest, BaseLayerHasBaseQualityWithCrowdsAndConfetti) {
  for (const SceneSegment segment :
       {SceneSegment{.motion = Motion::Dance, .performer_count = 20},
        {.motion = Motion::SpinWithCloth, .performer_count = 8},
        {.motion = Motion::Dance, .performer_count = 5, .particle_fraction = 0.5},
        {.motion = Motion::Dance, .particle_fraction = 0.9}}) {
    const SceneGenerator scene({.segments = {segment}});
    const std::vector<RigImage> images = scene.render_all_images(0);
    for (const int layer_limit : {1, max_layer_count}) {
      EXPECT_LE(measure_base_error_mm(scene, images, layer_limit), max_base_quality_error_mm)
          << segment.performer_count << " performers, layer_limit " << layer_limit;
    }
  }
}

TEST(CaptureEncoderTest, BaseLayerHasBaseQualityWhenTheRigsSubsample) {
  for (const auto& [performer_count, sample_count] : {std::pair(1, 5'000), {12, 50'000}}) {
    const SceneGenerator scene(
        {.segments = {{.motion = Motion::Dance, .performer_count = performer_count}}});
    std::vector<RigImage> images = scene.render_all_images(0);
    for (RigImage& image : images) image = subsample_rig_image(image, sample_count / images.size());
    EXPECT_LE(measure_base_error_mm(scene, images, 1), max_base_quality_error_mm) << sample_count;
  }
}

TEST(CaptureEncoderTest, BaseLayerHasBaseQualityWith24PerformersAtEveryEffort) {
  for (const Motion motion : {Motion::Dance, Motion::SpinWithCloth}) {
    const SceneGenerator scene({.segments = {{.motion = motion, .performer_count = 24}},
                                .points_per_frame = 1'000'000,
                                .volume_m = {7, 7, 3}});
    std::vector<RigImage> images = scene.render_all_images(0);
    for (const int layer_limit : {max_layer_count, 1})
      EXPECT_LE(measure_base_error_mm(scene, images, layer_limit), max_base_quality_error_mm)
          << layer_limit;
    // Ten samples for each cell of 128 mm.
    for (RigImage& image : images) image = subsample_rig_image(image, 40'000 / images.size());
    EXPECT_LE(measure_base_error_mm(scene, images, 1), max_base_quality_error_mm);
  }
}

// Returns the highest priority of the slices that hold position.
int find_priority(const FrameLayers& layers, const std::array<float, 3>& position) {
  int priority = 0;
  for (const SliceSummary& slice : summarize_slices(layers)) {
    if (get_squared_distance(slice.bounds, position) == 0)
      priority = std::max<int>(priority, slice.priority);
  }
  return priority;
}

TEST(CaptureEncoderTest, HeadsAndPriorityBoxesGetSlicesWithTheirPriorities) {
  const SceneDescription scene{.seed = 5,
                               .segments = {{.motion = Motion::Dance, .performer_count = 4}},
                               .points_per_frame = 400'000};
  const HeadLocator locator(scene);
  const auto [x, y, z] = locator.locate_head(0, 1);
  const StageRecord stage{.priority_boxes = {{{x + 0.5, 3, z + 0.5}, {x - 0.5, 1, z - 0.5}, 3}}};
  const FrameLayers layers =
      *CaptureEncoder(stage, 1).encode_images(SceneGenerator(scene).render_all_images(1), {});
  for (int index = 0; index < 4; ++index)
    EXPECT_EQ(find_priority(layers, locator.locate_head(index, 1)),
              (index == 0 ? 3 : 1) * head_priority);
  EXPECT_EQ(find_priority(layers, {x, 1.2F, z}), 3);
  EXPECT_EQ(find_priority(layers, {x, 0.7F, z}), 1);
  EXPECT_EQ(std::ranges::count(summarize_slices(layers), head_priority, &SliceSummary::priority),
            3);
}

TEST(CaptureEncoderTest, ColorQualityAddsLayersForFastLinks) {
  const std::vector<RigImage> images =
      SceneGenerator({.points_per_frame = 60'000}).render_all_images(0);
  const FrameLayers standard = *CaptureEncoder({}, 1).encode_images(images, {});
  const FrameLayers fine = *CaptureEncoder({.color_quality = 90}, 1).encode_images(images, {});
  const std::size_t standard_size = count_payload_bytes(make_frame_units(standard, Form::Key));
  EXPECT_EQ(count_payload_bytes(make_frame_units(fine, Form::Key, standard.size())), standard_size);
  EXPECT_GT(count_payload_bytes(make_frame_units(fine, Form::Key)), 1.5 * standard_size);
}

TEST(CaptureEncoderTest, SlowTwoMillimeterStageKeepsTheLowerRungsAndAddsFinerOnes) {
  const SceneGenerator scene(
      {.segments = {{.motion = Motion::Dance}}, .points_per_frame = 600'000});
  const std::vector<RigImage> images = scene.render_all_images(0);
  const std::array rig_indices = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
  const FrameLayers standard = *CaptureEncoder({}, 1).encode_images(images, {});
  const FrameLayers fine = *CaptureEncoder({.voxel_size_m = 0.002}, 1).encode_images(images, {});
  EXPECT_GT(estimate_point_count(make_frame_units(fine, Form::Key)), 400'000U);
  const auto expected = measure_frame(standard, scene, 0, rig_indices)->prefix_qualities;
  const auto actual = measure_frame(fine, scene, 0, rig_indices)->prefix_qualities;
  for (int count = 1; count <= std::ssize(standard); ++count) {
    const RungCost expected_cost = get_rung_cost(standard, select_rung(standard, count), Form::Key);
    const RungCost cost = get_rung_cost(fine, select_rung(fine, count), Form::Key);
    // Smaller voxels keep more of the sensor noise, which costs bytes.
    EXPECT_LT(cost.size, 1.75 * expected_cost.size) << count;
    EXPECT_LT(cost.decode_cost, 1.75 * expected_cost.decode_cost) << count;
    EXPECT_LT(actual[count - 1].geometry_error_mm, expected[count - 1].geometry_error_mm) << count;
    EXPECT_GT(actual[count - 1].luma_psnr_db, expected[count - 1].luma_psnr_db - 1.2) << count;
  }
  EXPECT_GT(actual.back().luma_psnr_db, expected.back().luma_psnr_db);
}

TEST(CaptureEncoderTest, OnlyALargeSceneTakesTheSecondHalfOfTheBaseLayerCap) {
  const auto get_base_size = [](int performer_count) {
    const SceneGenerator scene(
        {.segments = {{.motion = Motion::Dance, .performer_count = performer_count}}});
    return CaptureEncoder({}, 1)
        .encode_images(scene.render_all_images(0), {{}, 1})
        ->at(0)
        ->slices[0]
        .key_payload.size();
  };
  EXPECT_LE(get_base_size(3), default_base_layer_cap / 2);
  EXPECT_GT(get_base_size(20), default_base_layer_cap / 2);
}

}  // namespace
}  // namespace voxcast
