#include <gmock/gmock.h>

#include "relay/access_fixture.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The encoder repeats its cues as one that has missed every command would.
class CueGateTest : public AccessFixture {
 protected:
  void SetUp() override { start_cluster(1, 1); }

  TestViewer& join_with_payloads(std::optional<ResumePoint> resume_point = std::nullopt) {
    TestViewer& viewer = connect_peer("relay-0");
    viewer.payload_mode = PayloadMode::Keep;
    EXPECT_EQ(request_join(viewer, {.ticket = issue_ticket(), .resume_point = resume_point}),
              JoinResult::Admitted);
    return viewer;
  }
  void add_cue(std::uint64_t id) {
    repeated_cues.push_back({id, get_cluster_time(), 1h, "a", "b"});
    network.run_for(500ms);
  }
};

TEST_F(CueGateTest, TheAudienceGetsNoCueOfAHold) {
  const TestViewer& viewer = join_with_payloads();
  add_cue(1);
  set_stage_state(StageState::Hold, "relay-0");
  network.run_for(100ms);
  add_cue(2);
  set_stage_state(StageState::Live, "relay-0");
  network.run_for(100ms);
  add_cue(3);
  EXPECT_THAT(viewer.cue_ids, ElementsAre(1, 3));
}

TEST_F(CueGateTest, FramesThatArriveBeforeTheCommandToGoLiveHaveNoCueOfTheHold) {
  add_viewer("relay-0", "main", /*is_crew=*/true);
  set_stage_state(StageState::Hold, "relay-0");
  network.run_for(100ms);
  add_cue(1);
  const ClusterTime live_time = get_cluster_time();
  append_stage_command(membership.stages[0], StageState::Live, live_time);
  network.run_for(200ms);
  send_membership("relay-0");
  network.run_for(5ms);
  const TestViewer& viewer = join_with_payloads(ResumePoint{live_time});
  network.run_for(200ms);
  ASSERT_LT(viewer.frames.begin()->first, live_time + 100ms);
  EXPECT_THAT(viewer.cue_ids, IsEmpty());
}

}  // namespace
}  // namespace voxcast
