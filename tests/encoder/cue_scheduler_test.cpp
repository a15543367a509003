#include "encoder/cue_scheduler.h"

#include <map>

#include <gmock/gmock.h>

#include "codec/cues/cue_trailer.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Frame N is captured at N * 40 ms.
class CueSchedulerTest : public testing::Test {
 protected:
  // Returns the frames, of the next frame_count, that carry each cue.
  std::map<std::uint64_t, std::vector<int>> run_frames(int frame_count) {
    std::map<std::uint64_t, std::vector<int>> frames;
    for (const int end = frame_index + frame_count; frame_index < end; ++frame_index) {
      const ClusterTime time(frame_index * 40ms);
      const std::size_t reserved_size = scheduler.start_frame(state, 25, time);
      const SharedLayer layer = scheduler.attach_cues(std::make_shared<const EncodedLayer>(
          EncodedLayer{.frame_id = {1, time}, .slices = {{.key_payload = {0}}}}));
      EXPECT_EQ(layer->slices[0].key_payload.size(), 1 + reserved_size);
      EXPECT_LE(reserved_size, max_cue_trailer_size);
      for (const Cue& cue : read_cues(*layer)) frames[cue.id].push_back(frame_index);
    }
    return frames;
  }

  CueScheduler scheduler;
  StageStateVersion state;
  int frame_index = 0;
};

TEST_F(CueSchedulerTest, ACueRunsFromItsNearestFrameForItsDurationOrThreeSeconds) {
  scheduler.add_cue({1, ClusterTime(415ms), 0s, "a"});
  scheduler.add_cue({2, ClusterTime(425ms), 8s, "b"});
  scheduler.add_cue({2, ClusterTime(0ms), 8s, "b"});
  auto frames = run_frames(300);
  EXPECT_EQ(frames[1].front(), 10);
  EXPECT_EQ(frames[1].size(), 76U);
  EXPECT_EQ(frames[2].front(), 11);
  EXPECT_EQ(frames[2].back(), 210);
}

TEST_F(CueSchedulerTest, AmongTooManyCuesNewOnesGoFirstAndNoneStarves) {
  for (int index = 0; index < 100; ++index)
    scheduler.add_cue(
        {std::uint64_t(index), ClusterTime(index * 40ms), 0s, "dmx", std::string(60, 'x')});
  for (const auto& [id, frames] : run_frames(200)) {
    EXPECT_EQ(frames.front(), id);
    // An outage of 2 s ends before the last repetition.
    EXPECT_GT(frames.back(), id + 50);
  }
}

TEST_F(CueSchedulerTest, ACueOfAHoldIsOnlyInItsOwnFrames) {
  state = {.state = StageState::Hold, .change_time = ClusterTime(0s)};
  scheduler.add_cue({1, ClusterTime(400ms), 1h, "a"});
  EXPECT_THAT(run_frames(50)[1], ElementsAre(10));
  // Its nearest frame is the first one on air.
  scheduler.add_cue({2, ClusterTime(1990ms), 1h, "b"});
  state = {.state = StageState::Live, .change_time = ClusterTime(1995ms)};
  EXPECT_THAT(run_frames(50), IsEmpty());
}

TEST_F(CueSchedulerTest, ACueJustAfterAHoldIsNotInTheLastFrameOnAir) {
  scheduler.add_cue({1, ClusterTime(410ms), 1h, "a"});
  state = {.state = StageState::Hold, .change_time = ClusterTime(405ms)};
  EXPECT_THAT(run_frames(50)[1], ElementsAre(11));
}

}  // namespace
}  // namespace voxcast
