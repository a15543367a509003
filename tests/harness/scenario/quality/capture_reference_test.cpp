#include "harness/scenario/quality/capture_reference.h"

#include <cmath>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

// A gray square of 1 m with a point every 10 mm.
PointCloud make_plane(float z, std::uint8_t level) {
  PointCloud points;
  for (int row = 0; row < 100; ++row) {
    for (int column = 0; column < 100; ++column)
      points.push_back({column * 0.01F, row * 0.01F, z, {level, level, level}});
  }
  return points;
}

LabeledSamples make_plane_samples() {
  const PointCloud points = make_plane(0, 100);
  return {points, std::vector(points.size(), SampleLabel::Surface)};
}

TEST(CaptureReference, MeasuresKnownOffsetAndLumaError) {
  const FrameQuality quality =
      CaptureReference(make_plane_samples()).measure_quality(make_plane(0.003F, 105));
  EXPECT_NEAR(quality.geometry_error_mm, 3, 1e-3);
  EXPECT_NEAR(quality.luma_psnr_db, 20 * std::log10(255.0 / 5), 1e-3);
}

TEST(CaptureReference, CountsMissingAndSpuriousContent) {
  const CaptureReference reference(make_plane_samples());
  PointCloud decoded = make_plane(0, 100);
  EXPECT_NEAR(reference.measure_quality(std::span(decoded).first(5000)).geometry_error_mm, 207, 3);
  std::ranges::copy(make_plane(0.2F, 100), std::back_inserter(decoded));
  EXPECT_NEAR(reference.measure_quality(decoded).geometry_error_mm, 200 / std::sqrt(2), 1);
}

TEST(CaptureReference, IgnoresOutliersAndParticlesWhetherShownOrNot) {
  LabeledSamples samples = make_plane_samples();
  samples.points.insert(samples.points.end(), {{0, 0, 5}, {0, 0, -5}});
  samples.labels.insert(samples.labels.end(), {SampleLabel::Particle, SampleLabel::Outlier});
  const CaptureReference reference(samples);
  PointCloud decoded = make_plane(0, 100);
  EXPECT_EQ(reference.measure_quality(decoded).geometry_error_mm, 0);
  decoded.insert(decoded.end(), 1000, {0, 0, 5.004F});
  EXPECT_EQ(reference.measure_quality(decoded).geometry_error_mm, 0);
}

TEST(CaptureReference, CountsSpuriousContentWhoseNearestSampleIsAnOutlier) {
  LabeledSamples samples = make_plane_samples();
  samples.points.push_back({0.5F, 0.5F, 1.2F});
  samples.labels.push_back(SampleLabel::Outlier);
  PointCloud decoded = make_plane(0, 100);
  std::ranges::copy(make_plane(1, 100), std::back_inserter(decoded));
  EXPECT_GT(CaptureReference(samples).measure_quality(decoded).geometry_error_mm, 200);
}

TEST(CaptureReference, EmptyFrameMatchesOnlyEmptyCapture) {
  const CaptureReference empty_reference({});
  EXPECT_EQ(empty_reference.measure_quality({}).geometry_error_mm, 0);
  EXPECT_GT(empty_reference.measure_quality(make_plane(0, 0)).geometry_error_mm, 35);
  EXPECT_GT(CaptureReference(make_plane_samples()).measure_quality({}).geometry_error_mm, 35);
}

TEST(CaptureReference, RecallsParticlesWithinTenMillimeters) {
  const PointCloud particles = {{0.5F, 0.5F, 0.009F}, {0.5F, 0.5F, 0.011F}};
  EXPECT_EQ(count_recalled_particles(particles, make_plane(0, 0)), 1U);
}

}  // namespace
}  // namespace voxcast
