#include "harness/scenario/quality/frame_measurement.h"

#include <algorithm>
#include <cmath>

#include <gtest/gtest.h>

#include "codec/frame_decoder.h"
#include "codec/ladder.h"
#include "encoder/capture_encoder.h"
#include "harness/scenario/quality/point_index.h"

namespace voxcast {
namespace {

TEST(FrameMeasurement, WeighsSlicesOfDifferentDepthByPointCount) {
  const FrameMeasurement measurement{.prefix_qualities = {{20, 20}, {2, 40}}};
  SliceLayout layout;
  layout.add_layer({.layer_index = 1, .slices = {{.point_count = 300}, {.point_count = 100}}});

  EXPECT_EQ(measurement.get_quality({1}, layout).geometry_error_mm, 20);
  EXPECT_EQ(measurement.get_quality({1, 0b11}, layout).geometry_error_mm, 2);
  const FrameQuality mixed = measurement.get_quality({1, 0b01}, layout);
  EXPECT_NEAR(mixed.geometry_error_mm, std::sqrt(0.75 * 4 + 0.25 * 400), 1e-6);
  EXPECT_NEAR(mixed.luma_psnr_db, -10 * std::log10(0.75e-4 + 0.25e-2), 1e-6);
}

// The decoder reserves the whole trunk for each later slice that stays on it.
TEST(UpsamplingDepths, AreThoseOfTheDecodedPoints) {
  const SceneGenerator scene(
      {.segments = {{.performer_count = 4}}, .rig_count = 6, .points_per_frame = 300'000});
  const FrameLayers layers = *CaptureEncoder({}, 1).encode_images(scene.render_all_images(0), {});
  SliceLayout layout;
  for (const SharedLayer& layer : layers) layout.add_layer(*layer);
  ASSERT_GE(layout.slice_count, 6);
  FrameUnits frame =
      make_frame_units(layers, Form::Key, select_rung(layers, layout.first_sliced_layer + 0.4));
  int match_count = 0, case_count = 0;
  for (frame.point_budget = 40'000; frame.point_budget < 400'000; frame.point_budget += 15'000) {
    PointCloud points;
    ASSERT_TRUE(FrameDecoder().decode(frame, points));
    const UpsamplingDepths depths = plan_upsampling_depths(frame);
    for (int slice = 0; slice < layout.slice_count; ++slice) {
      const Bounds& bounds = layout.bounds[slice];
      if (layout.point_fractions[slice] == 0) continue;
      const auto is_inside = [&](const Point& point) {
        return get_squared_distance(bounds, {point.x, point.y, point.z}) == 0;
      };
      const LayerMask mask = layout.get_slice_layers(
          select_rung(layers, layout.first_sliced_layer + 0.4), slice, layers.size());
      const int level = layers[std::bit_width(mask) - 1]->role.node_level - depths[slice];
      match_count += std::ranges::find_if(points, is_inside)->size_log2 == level;
      ++case_count;
    }
  }
  // The rest is at budgets where the estimate of the upsampled points decides.
  EXPECT_GT(match_count, 0.95 * case_count);
}

}  // namespace
}  // namespace voxcast
