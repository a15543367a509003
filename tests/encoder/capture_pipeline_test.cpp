#include "encoder/capture_pipeline.h"

#include <latch>
#include <set>
#include <thread>

#include <gmock/gmock.h>

#include "codec/frame_decoder.h"
#include "scene/scene_generator.h"

namespace voxcast {
namespace {

CapturedFrame capture_frame(int frame_index) {
  static const SceneGenerator generator({.points_per_frame = 60'000});
  CapturedFrame frame{.capture_time = ClusterTime(frame_index * 33ms),
                      .images = generator.render_all_images(frame_index / 30.0)};
  for (std::size_t index = 0; index < frame.images.size(); ++index) {
    frame.rig_names.push_back("rig-" + std::to_string(index));
  }
  return frame;
}

TEST(CapturePipelineTest, EncodesTheFusedFrameAndInspectsTheRigs) {
  FrameLayers layers;
  CapturePipeline pipeline({.thread_count = 1},
                           [&](const SharedLayer& layer) { layers.push_back(layer); });
  CapturedFrame frame = capture_frame(0);
  frame.images[4].calibration.camera_to_stage[3] += 10;
  pipeline.submit_frame(frame, {});
  while (!pipeline.get_preview_frame() || pipeline.get_status().encoded_frame_count == 0) {
    std::this_thread::sleep_for(1ms);
  }

  PointCloud points;
  ASSERT_TRUE(FrameDecoder().decode(make_frame_units(layers, Form::Key), points));
  std::set<std::array<int, 3>> positions;
  const auto fused_frame = pipeline.get_preview_frame();
  for (const Voxel& voxel : fused_frame->voxels) positions.insert({voxel.x, voxel.y, voxel.z});
  EXPECT_EQ(points.size(), positions.size());
  EXPECT_GE(pipeline.get_status().outside_sample_count, frame.images[4].depths.size());
  EXPECT_THAT(pipeline.get_status().misaligned_rigs, testing::ElementsAre("rig-4"));
}

TEST(CapturePipelineTest, BusyPipelineKeepsOnlyTheNewestFrame) {
  std::latch has_started(1), may_continue(1);
  std::vector<ClusterTime> layer_times;
  CapturePipeline pipeline({.thread_count = 1}, [&](const SharedLayer& layer) {
    if (layer_times.empty()) has_started.count_down();
    layer_times.push_back(layer->frame_id.capture_time);
    may_continue.wait();
  });
  pipeline.submit_frame(capture_frame(0), {.layer_limit = 1});
  has_started.wait();
  for (const int frame_index : {1, 2, 3}) pipeline.submit_frame(capture_frame(frame_index), {ClusterTime(frame_index * 33ms), 2});
  while (pipeline.get_status().dropped_frame_count < 2) std::this_thread::sleep_for(1ms);
  may_continue.count_down();
  while (pipeline.get_status().encoded_frame_count < 2) std::this_thread::sleep_for(1ms);

  EXPECT_THAT(layer_times,
              testing::ElementsAre(ClusterTime(0ms), ClusterTime(99ms), ClusterTime(99ms)));
  EXPECT_EQ(pipeline.get_status().dropped_frame_count, 2U);
}

}  // namespace
}  // namespace voxcast
