#include "rig/image_subsampling.h"

#include <set>

#include <gmock/gmock.h>

namespace voxcast {
namespace {

TEST(ImageSubsamplingTest, KeepsPairsOfOriginalSamplesUpToTheLimit) {
  RigImage image{.calibration = {.width = 16, .height = 16}};
  for (std::uint8_t pixel = 0; pixel < 100; ++pixel) {
    if (pixel % 7 != 0) image.append_sample(pixel % 16, pixel / 16, 1000 + pixel, {pixel, 0, 0});
  }
  PointCloud all_points;
  unproject_rig_image(image, all_points);
  for (std::size_t limit = 0; limit < all_points.size(); ++limit) {
    PointCloud points;
    unproject_rig_image(subsample_rig_image(image, limit), points);
    ASSERT_EQ(points.size(), limit / 2 * 2);
    auto original = all_points.begin();
    for (auto pair = points.begin(); pair != points.end(); pair += 2, original += 2) {
      original = std::search(original, all_points.end(), pair, pair + 2);
      ASSERT_NE(original, all_points.end()) << limit;
    }
  }
  EXPECT_EQ(subsample_rig_image(image, all_points.size()), image);
}

TEST(ImageSubsamplingTest, CoversAnImageWhoseWidthIsAMultipleOfTheStride) {
  constexpr int edge_length = 256, tile_length = 16, tile_count = 256;
  RigImage image{.calibration = {.width = edge_length, .height = edge_length}};
  for (int pixel = 0; pixel < edge_length * edge_length; ++pixel)
    image.append_sample(pixel % edge_length, pixel / edge_length, 1000, {});
  for (int limit = 8 * tile_count; limit < 12 * tile_count; limit += 16) {
    std::set<std::pair<int, int>> covered_tiles;
    for (const PixelRun run : subsample_rig_image(image, limit).runs)
      covered_tiles.emplace(run.row / tile_length, run.first_column / tile_length);
    ASSERT_GE(covered_tiles.size(), 0.9 * tile_count) << limit;
  }
}

TEST(ImageSubsamplingTest, RigsWithoutGenlockSkipTheSameFrames) {
  for (const double frame_rate_hz : {15.0, 29.97, 60.0}) {
    const ImageLimits limits{.max_frame_rate_hz = 20, .frame_time = ClusterTime(1000s)};
    int sent_count = 0;
    for (int index = 0; index < 10 * frame_rate_hz; ++index) {
      const auto is_skipped = [&](double phase) {
        return is_frame_skipped(limits, frame_rate_hz,
                                limits.frame_time + from_seconds((index + phase) / frame_rate_hz));
      };
      ASSERT_EQ(is_skipped(-0.45), is_skipped(0.45));
      sent_count += !is_skipped(0);
    }
    EXPECT_NEAR(sent_count, 10 * std::min(frame_rate_hz, 20.0), 1);
  }
}

}  // namespace
}  // namespace voxcast
