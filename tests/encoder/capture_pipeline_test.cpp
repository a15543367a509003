#include "encoder/capture_pipeline.h"

#include <latch>
#include <set>
#include <thread>

#include <gmock/gmock.h>

#include "codec/frame_decoder.h"
#include "rig/image_subsampling.h"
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

TEST(CapturePipelineTest, EncodesTheFusedFrameAndCountsOutsideSamples) {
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
}

TEST(CapturePipelineTest, FlagsAMovedRigAndThenLeavesItOut) {
  CapturePipeline pipeline({.thread_count = 1}, [](const SharedLayer&) {});
  CapturedFrame frame = capture_frame(0);
  frame.images[4].calibration.camera_to_stage[3] += 10;
  frame.calibrations.resize(frame.images.size());
  std::size_t expected_sample_count = 0;
  for (const RigImage& image : frame.images)
    expected_sample_count += &image == &frame.images[4] ? 0 : image.depths.size();
  for (int index = 0; index < 3000 && pipeline.get_status().sample_count != expected_sample_count;
       ++index) {
    frame.capture_time += 1s;
    pipeline.submit_frame(frame, {.capture_time = frame.capture_time, .layer_limit = 1});
    std::this_thread::sleep_for(20ms);
    frame.calibrations[4].correction =
        pipeline.get_calibration_worker().get_status().rigs["rig-4"].correction;
  }
  EXPECT_EQ(pipeline.get_status().sample_count, expected_sample_count);
}

TEST(CapturePipelineTest, EncodesASmallSubsampledFrameOnTheCallingThread) {
  std::vector<std::thread::id> thread_ids;
  CapturePipeline pipeline(
      {}, [&](const SharedLayer&) { thread_ids.push_back(std::this_thread::get_id()); });
  CapturedFrame frame = capture_frame(0);
  for (RigImage& image : frame.images) image = subsample_rig_image(image, 500);
  frame.is_subsampled = true;
  pipeline.submit_frame(frame, {.layer_limit = 1});
  EXPECT_THAT(thread_ids, testing::ElementsAre(std::this_thread::get_id()));
}

// Submits frames 1 to 3 while frame 0 blocks the pipeline. Returns the frame index of each layer.
std::vector<int> encode_after_stall(bool key_only) {
  std::latch has_started(1), may_continue(1), has_finished(1);
  std::vector<int> frame_indices;
  CapturePipeline pipeline({.thread_count = 1}, [&](const SharedLayer& layer) {
    if (frame_indices.empty()) has_started.count_down();
    frame_indices.push_back(layer->frame_id.capture_time.time_since_epoch() / 33ms);
    may_continue.wait();
    if (frame_indices.back() == 3 && layer->layer_index == 1) has_finished.count_down();
  });
  pipeline.submit_frame(capture_frame(0), {.layer_limit = 1});
  has_started.wait();
  for (const int index : {1, 2, 3}) {
    pipeline.submit_frame(index < 3 ? capture_frame(index) : CapturedFrame(),
                          {ClusterTime(index * 33ms), 2, key_only});
  }
  // Only the last frame is empty.
  while (!pipeline.get_preview_frame() || !pipeline.get_preview_frame()->voxels.empty())
    std::this_thread::sleep_for(1ms);
  may_continue.count_down();
  has_finished.wait();
  EXPECT_EQ(pipeline.get_status().dropped_frame_count, key_only ? 2U : 0U);
  return frame_indices;
}

TEST(CapturePipelineTest, SupersededFramesGetOnlyTheirBaseLayers) {
  EXPECT_THAT(encode_after_stall(false), testing::ElementsAre(0, 1, 2, 3, 3));
}

TEST(CapturePipelineTest, OverloadedPipelineKeepsOnlyTheNewestFrame) {
  EXPECT_THAT(encode_after_stall(true), testing::ElementsAre(0, 3, 3));
}

}  // namespace
}  // namespace voxcast
