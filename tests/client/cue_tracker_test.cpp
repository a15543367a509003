#include "client/cue_tracker.h"

#include <gmock/gmock.h>

#include "client/native/cue_exchange.h"
#include "codec/cues/cue_trailer.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Cue flash{1, ClusterTime(1s), 0s, "lights", "flash"};
const Cue verse{2, ClusterTime(1s), 9s, "subtitles", "verse"};
const Cue chorus{3, ClusterTime(2s), 9s, "subtitles", "chorus"};

ScheduledFrame make_frame(Duration time, std::uint32_t seek_count = 0) {
  return {.frame_id = {1, ClusterTime(time)}, .seek_count = seek_count};
}

// Returns the texts, in parentheses if they are replaced.
std::vector<std::string> add_frame(CueTracker& tracker, const ScheduledFrame& frame,
                                   const std::vector<Cue>& cues) {
  const SharedLayer layer = replace_cues({.slices = {{.key_payload = {0}}}}, cues);
  std::vector<std::string> texts;
  for (const ReceivedCue& received : tracker.add_frame(frame, layer->slices[0].key_payload))
    texts.push_back(received.is_replaced ? "(" + received.cue.text + ")" : received.cue.text);
  return texts;
}

TEST(CueTrackerTest, EachCueComesOnceAndThoseOfAnOutageComeAfterIt) {
  CueTracker tracker;
  EXPECT_THAT(add_frame(tracker, make_frame(0s), {}), IsEmpty());
  EXPECT_THAT(add_frame(tracker, make_frame(2500ms), {flash, verse, chorus}),
              ElementsAre("flash", "(verse)", "chorus"));
  EXPECT_THAT(add_frame(tracker, make_frame(2533ms), {flash, verse, chorus}), IsEmpty());
  EXPECT_THAT(add_frame(tracker, make_frame(11s), {chorus}), IsEmpty());
}

TEST(CueTrackerTest, ACueThatComesAfterItsSuccessorIsMarked) {
  CueTracker tracker;
  add_frame(tracker, make_frame(0s), {});
  add_frame(tracker, make_frame(2s), {chorus});
  EXPECT_THAT(add_frame(tracker, make_frame(2033ms), {verse}), ElementsAre("(verse)"));
}

TEST(CueTrackerTest, AJoinOrASeekBringsOnlyTheCuesInEffect) {
  CueTracker tracker;
  EXPECT_THAT(add_frame(tracker, make_frame(2500ms), {flash, verse, chorus}),
              ElementsAre("chorus"));
  EXPECT_THAT(add_frame(tracker, make_frame(1s, 1), {flash, verse}), ElementsAre("flash", "verse"));
  EXPECT_THAT(add_frame(tracker, make_frame(1500ms, 2), {flash, verse}), ElementsAre("verse"));
}

TEST(CueExchangeTest, ACueWaitsForItsFrameAndASeekDropsIt) {
  const auto exchange = std::make_unique<CueExchange>();
  exchange->add_cue(make_frame(1s), {flash});
  exchange->add_cue(make_frame(2s), {chorus});
  exchange->add_cue(make_frame(1s, 1), {verse});
  EXPECT_FALSE(exchange->poll_cue(0, ClusterTime(967ms)));
  EXPECT_STREQ(exchange->poll_cue(0, ClusterTime(1033ms)).value().text.data(), "flash");
  EXPECT_FALSE(exchange->poll_cue(0, ClusterTime(1033ms)));
  EXPECT_STREQ(exchange->poll_cue(1, ClusterTime(3s)).value().text.data(), "verse");
  EXPECT_FALSE(exchange->poll_cue(1, ClusterTime(3s)));
}

}  // namespace
}  // namespace voxcast
