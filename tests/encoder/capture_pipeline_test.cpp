#include "encoder/capture_pipeline.h"

#include <array>
#include <latch>
#include <mutex>
#include <set>
#include <thread>
#include <utility>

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

// Blocks the step that emits blocked_layer_index of frame 0 until finish_frames().
class StalledPipeline {
 public:
  explicit StalledPipeline(int blocked_layer_index)
      : pipeline_({.thread_count = 1}, [=, this](const SharedLayer& layer) {
          const auto frame_index = layer->frame_id.capture_time.time_since_epoch() / 33ms;
          if (frame_index == 0 && layer->layer_index == blocked_layer_index) {
            has_started_.count_down();
            may_continue_.wait();
          }
          const std::lock_guard lock(mutex_);
          ++layer_counts_[frame_index];
        }) {
    submit_frames(1, 2, false);
    has_started_.wait();
  }

  void submit_frames(int count, int layer_limit, bool key_only) {
    for (; count > 0; --count)
      pipeline_.submit_frame({}, {ClusterTime(frame_count_++ * 33ms), layer_limit, key_only});
  }

  void wait_for_last_base_layer() {
    while (get_layer_counts().back() == 0) std::this_thread::sleep_for(1ms);
  }

  void wait_for_dropped_frames(std::uint64_t count) const {
    while (pipeline_.get_status().dropped_frame_count < count) std::this_thread::sleep_for(1ms);
  }

  // Returns the number of emitted layers of each frame.
  std::vector<int> finish_frames() {
    may_continue_.count_down();
    for (CapturePipelineStatus status;
         std::cmp_less(status.encoded_frame_count + status.dropped_frame_count, frame_count_);
         status = pipeline_.get_status()) {
      std::this_thread::sleep_for(1ms);
    }
    return get_layer_counts();
  }

  std::vector<int> get_layer_counts() {
    const std::lock_guard lock(mutex_);
    return {layer_counts_.begin(), layer_counts_.begin() + frame_count_};
  }

 private:
  std::latch has_started_{1}, may_continue_{1};
  int frame_count_ = 0;
  std::mutex mutex_;
  std::array<int, 16> layer_counts_{};
  CapturePipeline pipeline_;
};

TEST(CapturePipelineTest, BaseLayersDoNotWaitForFineLayersAndLateFramesStayComplete) {
  StalledPipeline pipeline(1);
  pipeline.submit_frames(3, 2, false);
  pipeline.wait_for_last_base_layer();
  EXPECT_THAT(pipeline.get_layer_counts(), testing::ElementsAre(1, 1, 1, 1));
  EXPECT_THAT(pipeline.finish_frames(), testing::ElementsAre(2, 2, 2, 2));
}

TEST(CapturePipelineTest, OmitsFineLayersThatLagTooFar) {
  StalledPipeline pipeline(1);
  pipeline.submit_frames(8, 2, false);
  EXPECT_THAT(pipeline.finish_frames(), testing::ElementsAre(2, 1, 2, 2, 2, 2, 2, 2, 2));
}

TEST(CapturePipelineTest, FramesBehindASlowBaseLayerStayComplete) {
  StalledPipeline pipeline(0);
  pipeline.submit_frames(3, 2, true);
  EXPECT_THAT(pipeline.finish_frames(), testing::ElementsAre(2, 2, 2, 2));
}

TEST(CapturePipelineTest, StarvedPipelineKeepsOnlyTheNewestFrame) {
  StalledPipeline pipeline(0);
  pipeline.submit_frames(3, 1, true);
  pipeline.wait_for_dropped_frames(2);
  EXPECT_THAT(pipeline.finish_frames(), testing::ElementsAre(2, 0, 0, 1));
}

}  // namespace
}  // namespace voxcast
