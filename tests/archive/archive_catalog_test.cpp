#include "archive/virtual_archive.h"
#include "control/log/test_stage_log.h"

namespace voxcast::testing_services {
namespace {

void set_stage_state(VirtualArchive& archive, StageState state) {
  append_stage_command(archive.membership.stages[0], state, archive.get_cluster_time());
  archive.broadcast_membership();
}

TEST(ArchiveCatalog, EndAndRehearsalSeparateShowsButAHoldDoesNot) {
  VirtualArchive archive;
  archive.record_for(500ms);
  for (const StageState state : {StageState::Hold, StageState::Live, StageState::Ended,
                                 StageState::Live, StageState::Rehearsal, StageState::Live}) {
    archive.record_for(5s);
    set_stage_state(archive, state);
  }
  archive.record_for(5s);
  const StageName& stage = VirtualArchive::stage;
  const std::vector<Show> expected_shows = {{stage, 0, 19}, {stage, 20, 25}, {stage, 26, 34}};
  EXPECT_TRUE(*archive.list_shows() == expected_shows);

  for (VirtualArchive::Node& node : archive.nodes) archive.stop_node(node);
  archive.store.entries.clear();
  for (VirtualArchive::Node& node : archive.nodes) archive.start_node(node);
  archive.clock.advance_by(2s);
  EXPECT_TRUE(*archive.list_shows() == expected_shows);
}

TEST(ArchiveCatalog, ReportsTheGapsOfAShow) {
  VirtualArchive archive;
  archive.record_for(3500ms);
  archive.clock.advance_by(100s);
  archive.record_for(2s);
  archive.clock.advance_by(1s);
  archive.record_for(6s);
  const Show show = archive.list_shows()->at(0);
  const auto gaps = archive.clock.wait_for_callback<Result<std::vector<IntervalRange>>>(
      [&](auto callback) { archive.client.list_gaps(show, callback); });
  EXPECT_TRUE(*gaps == (std::vector<IntervalRange>{{show.stage, 3, 102}, {show.stage, 105, 105}}));
  for (const VirtualArchive::Node& node : archive.nodes)
    EXPECT_EQ(node.service->count_missing_intervals(show.stage), 101U);
}

}  // namespace
}  // namespace voxcast::testing_services
