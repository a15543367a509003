#include "harness/scenario/quality/frame_measurement.h"

#include <cmath>

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace voxcast
