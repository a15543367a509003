#include "harness/loadtest/rig/capture_source.h"

#include <gmock/gmock.h>

#include "harness/loadtest/rig/capture_log.h"
#include "harness/loadtest/test_plan.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

class CaptureSourceTest : public testing::Test {
 protected:
  void log_image(int rig_index, int frame_index, Duration output_delay) {
    RigFeed& feed = source_->get_feed(rig_node_indices_[rig_index]);
    feed.get_control().time_zero = TimePoint();
    RigFeedFrame& frame = feed.get_frames()[frame_index];
    frame.timestamp = ClusterTime(frame_index * 33ms - rig_index * 1ms);
    frame.capture_time = TimePoint(frame_index * 33ms);
    frame.output_delay = output_delay;
    frame.is_published = true;
  }

  const Plan plan_ = make_load_test_plan();
  const std::vector<int> rig_node_indices_ = plan_.get_node_indices(Role::Rig);
  std::unique_ptr<CaptureSource> source_ = *CaptureSource::create(plan_, {});
};

TEST_F(CaptureSourceTest, RendersWhatExceedsTheMemoryLimitDuringTheRun) {
  ASSERT_TRUE(source_->precompute_images(1, 1h));
  EXPECT_LT(source_->get_precomputed_fraction(), 1);
  const std::unique_ptr<RigFeed> feed =
      *RigFeed::open(source_->get_feed(rig_node_indices_[2]).get_path());
  Bytes image;
  int frame_index = 0;
  while (feed->read_image(frame_index, image)) ++frame_index;
  EXPECT_GT(frame_index, 0);

  source_->start_capture(get_monotonic_time());
  const TimePoint deadline = get_monotonic_time() + 20s;
  while (!feed->read_image(frame_index, image) && get_monotonic_time() < deadline)
    std::this_thread::sleep_for(1ms);
  EXPECT_EQ(*parse_rig_image(image),
            SceneGenerator(plan_.stages[0].scene).render_image(2, frame_index / 30.0));
}

TEST_F(CaptureSourceTest, SharesDivideTheRigs) {
  EXPECT_THAT((*CaptureSource::create(plan_, {}, {1, 2}))->get_rig_node_indices(),
              testing::ElementsAre(rig_node_indices_[1], rig_node_indices_[3]));
  EXPECT_THAT(CaptureSource::create(plan_, {}, {0, 5}).error().message,
              testing::HasSubstr("rigs_per_stage 4"));
}

TEST_F(CaptureSourceTest, LogHasTimestampBetweenEarliestAndMedianAndOnTimeRigs) {
  log_image(0, 0, 0ms);
  log_image(1, 0, 80ms);
  log_image(3, 0, 1ms);
  log_image(0, 2, 80ms);
  log_image(1, 2, 80ms);
  const CaptureLog log = make_capture_log(plan_, list_published_images(*source_), {});
  EXPECT_THAT(log.captures[0], testing::ElementsAre(CaptureRecord{ClusterTime(-2000us), 0ms, 0},
                                                    CaptureRecord{ClusterTime(65500us), 66ms, 2}));
  EXPECT_THAT(log.deliveries.list_on_time_rigs(plan_, 0, 0), testing::ElementsAre(0, 3));
  EXPECT_THAT(log.deliveries.list_on_time_rigs(plan_, 0, 2), testing::ElementsAre(0, 1));
}

}  // namespace
}  // namespace voxcast
