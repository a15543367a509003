#include "harness/scenario/quality/content_sample.h"

#include <cmath>
#include <map>

#include <gtest/gtest.h>

#include "codec/frame_decoder.h"
#include "encoder/capture_encoder.h"
#include "harness/scenario/quality/capture_reference.h"

namespace voxcast {
namespace {

// Returns one sample for each voxel position, with the mean color of its duplicates.
LabeledSamples merge_duplicate_voxels(const FusedFrame& frame) {
  struct ColorSum {
    double red, green, blue, count;
  };
  std::map<std::array<float, 3>, ColorSum> sums;
  for (const Point& point : get_fused_points(frame)) {
    const Color color = point.color;
    ColorSum& sum = sums[{point.x, point.y, point.z}];
    sum = {sum.red + color.red, sum.green + color.green, sum.blue + color.blue, sum.count + 1};
  }
  LabeledSamples samples{.labels = std::vector(sums.size(), SampleLabel::Surface)};
  const auto to_level = [](double mean) { return static_cast<std::uint8_t>(std::lround(mean)); };
  for (const auto& [position, sum] : sums) {
    const Color color{to_level(sum.red / sum.count), to_level(sum.green / sum.count),
                      to_level(sum.blue / sum.count)};
    samples.points.push_back({position[0], position[1], position[2], color});
  }
  return samples;
}

// Samples use the live encoder's defaults. If those fell below the definition of an operating
// point, a poorer stream would get a smaller quality deficit.
TEST(ContentSample, TopLayerHas4MillimeterVoxelsAnd38DecibelsAgainstTheFusedFrame) {
  for (const SensorModel& sensor : {typical_sensor, {.color_noise_levels = 12}}) {
    const SceneGenerator scene({.points_per_frame = 100'000, .sensor = sensor});
    std::vector<RigImage> images(scene.get_description().rig_count);
    for (int rig = 0; rig < std::ssize(images); ++rig) images[rig] = scene.render_image(rig, 0);
    const CaptureReference fused(
        merge_duplicate_voxels(CaptureEncoder({}, 0).fuse_images(images, {})), 100'000);

    const SharedContentSample sample = *ContentSampleCache().get_sample({scene.get_description()});
    PointCloud decoded;
    ASSERT_TRUE(FrameDecoder().decode(make_frame_units(sample->layers, Form::Key), decoded));
    const FrameQuality quality = fused.measure_quality(decoded);
    EXPECT_FLOAT_EQ(sample->layers.back()->voxel_size, 0.004F);
    EXPECT_LT(quality.geometry_error_mm, 0.01);
    EXPECT_GE(quality.luma_psnr_db, 38);
  }
}

}  // namespace
}  // namespace voxcast
