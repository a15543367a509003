#include <gmock/gmock.h>

#include "encoder/tiles/tile_cluster_fixture.h"

namespace voxcast {
namespace {

using testing::AllOf, testing::Ge, testing::Le;

constexpr int frames_in_300_ms = 9, frames_in_1_s = 30;

class TileCoordinatorTest : public TileClusterFixture {
 protected:
  NodeName get_tile_encoder() const { return get_plan().find_first_box()->encoder; }

  // Drops all messages between encoder and the nodes that is_peer selects.
  void cut_links(const NodeName& encoder, const std::function<bool(const NodeRecord&)>& is_peer) {
    network.should_drop = [=](const NodeRecord& from, const NodeRecord& to, ByteSpan) {
      return (from.name == encoder && is_peer(to)) || (to.name == encoder && is_peer(from));
    };
  }

  std::size_t get_last_cell_count(const NodeName& encoder) const {
    const auto& frames = std::prev(finished_frames.end(), 5)->second;
    const auto frame = std::ranges::find(frames, encoder, &FinishedFrame::encoder);
    return frame == frames.end() ? 0 : frame->cell_count;
  }
};

TEST_F(TileCoordinatorTest, ASceneThatFitsOneEncoderHasNoPlan) {
  int plan_count = 0;
  network.should_drop = [&](const NodeRecord&, const NodeRecord&, ByteSpan message) {
    plan_count += get_message_type(message) == MessageType::TilePlan;
    return false;
  };
  start_show(8, 1);
  EXPECT_EQ(count_incomplete_frames(2s), 0);
  EXPECT_EQ(plan_count, 0);
}

TEST_F(TileCoordinatorTest, ASoloActMovesFromSlowBaseEncodersToAFasterOneAndBack) {
  start_show(6, 1);
  const auto set_slowdown = [&](double slowdown) {
    for (const std::size_t index : {0, 1, 4, 5})
      slowdowns[get_ranked_name(Role::Encoder, index)] = slowdown;
  };
  set_slowdown(6);
  network.run_for(5s);
  EXPECT_EQ(count_incomplete_frames(3s), 0);
  set_slowdown(1);
  EXPECT_EQ(count_incomplete_frames(10s), 0);
  EXPECT_EQ(count_tile_workers(), 0U);
}

TEST_F(TileCoordinatorTest, ASlowerEncoderFailsItsTrialWithoutCostingDetail) {
  start_show(3, 1);
  for (const std::size_t index : {0, 1, 2})
    slowdowns[get_ranked_name(Role::Encoder, index)] = index < 2 ? 2.2 : 20;
  const NodeName slow_encoder = get_ranked_name(Role::Encoder, 2);
  EXPECT_EQ(count_incomplete_frames(10s, slow_encoder, 6), 0);
  EXPECT_TRUE(std::ranges::any_of(finished_frames,
                                  [](const auto& entry) { return entry.second.size() == 3; }));
}

TEST_F(TileCoordinatorTest, ABaseEncoderTakesTheStageBackFromAnEncoderThatBecomesSlower) {
  start_show(3, 1);
  for (const std::size_t index : {0, 1}) slowdowns[get_ranked_name(Role::Encoder, index)] = 2.2;
  network.run_for(3s);
  ASSERT_EQ(count_incomplete_frames(1s), 0);
  slowdowns[get_ranked_name(Role::Encoder, 2)] = 20;
  EXPECT_LE(count_incomplete_frames(8s, "", 6), 2.5 * frames_in_1_s);
}

TEST_F(TileCoordinatorTest, AStageTakesEncodersAtASceneCutAndGivesThemBack) {
  start_show(34, 1);
  body_counts["main"] = 24;
  EXPECT_LE(count_incomplete_frames(3s), 1.5 * frames_in_1_s);
  EXPECT_EQ(count_incomplete_frames(1s), 0);
  EXPECT_THAT(count_tiles(), AllOf(Ge(19U), Le(28U)));
  body_counts["main"] = 4;
  EXPECT_EQ(count_incomplete_frames(2s), 0);
  EXPECT_LE(count_tile_workers(), 8U);
  body_counts["main"] = 1;
  EXPECT_EQ(count_incomplete_frames(2s), 0);
  EXPECT_EQ(count_tile_workers(), 0U);
}

TEST_F(TileCoordinatorTest, TheTileCountFollowsTheMeasuredSpeed) {
  start_show(24, 8);
  network.run_for(3s);
  EXPECT_THAT(count_tiles(), AllOf(Ge(7U), Le(10U)));
  for (const auto& [name, encoder] : encoders) slowdowns[name] = 0.4;
  network.run_for(4s);
  EXPECT_THAT(count_tiles(), AllOf(Ge(3U), Le(4U)));
}

TEST_F(TileCoordinatorTest, AKilledEncoderIsReplacedWithOrWithoutASpare) {
  start_show(9, 5);
  network.run_for(3s);
  for (int round = 0; round < 3; ++round) {
    kill_node(get_tile_encoder());
    EXPECT_THAT(count_incomplete_frames(1s, "", 6), AllOf(Ge(2), Le(frames_in_300_ms))) << round;
  }
  EXPECT_EQ(count_tiles(), 4U);
}

TEST_F(TileCoordinatorTest, APausedEncoderIsReplacedAndReturnsAsASpare) {
  start_show(7, 4);
  network.run_for(3s);
  const NodeName encoder = get_tile_encoder();
  network.get_host(encoder).pause_for(2s);
  EXPECT_LE(count_incomplete_frames(4s), frames_in_300_ms);
  EXPECT_NE(get_plan().find_tile(encoder), nullptr);
}

TEST_F(TileCoordinatorTest, AnEncoderThatLosesTheRelaysOrARigIsReplaced) {
  start_show(10, 4);
  network.run_for(3s);
  for (const std::string peer : {"relay-0", "rig-main1"}) {
    const NodeName encoder = get_tile_encoder();
    cut_links(encoder, [=](const NodeRecord& node) { return node.name == peer; });
    EXPECT_LE(count_incomplete_frames(6s, encoder), 0.7 * frames_in_1_s) << peer;
  }
}

TEST_F(TileCoordinatorTest, ATileThatBrieflyLacksRigsLeavesItsRegionToTheBaseLayer) {
  start_show(10, 4);
  network.run_for(3s);
  const NodeName encoder = get_tile_encoder();
  finished_frames.clear();
  cut_links(encoder, [](const NodeRecord& node) { return node.name == "rig-main1"; });
  network.run_for(150ms);
  network.heal_partitions();
  EXPECT_EQ(count_incomplete_frames(1s), 0);
  for (const auto& [capture_time, frames] : finished_frames) {
    for (const FinishedFrame& frame : frames) {
      if (frame.parameters.tile) ASSERT_EQ(frame.cell_count, count_cells(*frame.parameters.tile));
    }
  }
}

TEST_F(TileCoordinatorTest, ASlowEncoderLosesWork) {
  start_show(8, 6);
  network.run_for(3s);
  const NodeName encoder = get_tile_encoder();
  const std::size_t cell_count = get_last_cell_count(encoder);
  slowdowns[encoder] = 2.5;
  network.run_for(1500ms);
  EXPECT_THAT(get_last_cell_count(encoder), AllOf(Ge(1U), Le(0.6 * cell_count)));
  EXPECT_EQ(count_incomplete_frames(2s), 0);
}

TEST_F(TileCoordinatorTest, ASpareRepeatsASlowTileOfALargeStageAndTakesItOverAtOnce) {
  start_show(20, 11);
  network.run_for(2s);
  const auto count_last_copies = [&] { return std::prev(finished_frames.end(), 4)->second.size(); };
  const std::size_t copy_count = count_last_copies(), tile_count = count_tiles();
  ASSERT_GE(tile_count, 10U);
  const NodeName encoder = get_tile_encoder();
  slowdowns[encoder] = 1.4;
  network.run_for(500ms);
  EXPECT_EQ(count_last_copies(), copy_count + 1);
  EXPECT_EQ(count_tiles(), tile_count);
  kill_node(encoder);
  EXPECT_EQ(count_incomplete_frames(600ms), 0);
  EXPECT_EQ(count_last_copies(), copy_count);
}

TEST_F(TileCoordinatorTest, RepeatedShortStallsCostOnlyTheirOwnFrames) {
  start_show(7, 4);
  network.run_for(3s);
  const NodeName encoder = get_tile_encoder();
  for (int round = 0; round < 5; ++round) {
    slowdowns[encoder] = 3.5;
    network.run_for(100ms);
    slowdowns[encoder] = 1;
    network.run_for(200ms);
    EXPECT_EQ(count_incomplete_frames(700ms), 0) << round;
  }
}

TEST_F(TileCoordinatorTest, ADrainingEncoderHandsOverWithoutAGap) {
  start_show(10, 4);
  network.run_for(3s);
  const NodeName encoder = get_tile_encoder();
  encoders[encoder]->start_drain(network.get_host(encoder).get_time());
  EXPECT_EQ(count_incomplete_frames(2s), 0);
  EXPECT_TRUE(encoders[encoder]->is_drained());
}

TEST_F(TileCoordinatorTest, TheStandbyContinuesThePlansOfAFailedPlanner) {
  start_show(12, 4);
  network.run_for(3s);
  const NodeName planner = get_plan().planner, encoder = get_tile_encoder();
  kill_node(planner);
  kill_node(encoder);
  EXPECT_LE(count_incomplete_frames(2s), frames_in_1_s / 2);
  EXPECT_NE(get_plan().planner, planner);
  start_node(planner);
  EXPECT_EQ(count_incomplete_frames(4s), 0);
}

TEST_F(TileCoordinatorTest, TilesOutlastBothBaseEncoders) {
  start_show(12, 4);
  network.run_for(3s);
  for (const std::size_t index : {0, 1}) kill_node(get_ranked_name(Role::Encoder, index));
  EXPECT_LE(count_incomplete_frames(6s), frames_in_1_s);
  EXPECT_GE(count_tiles(), 4U);
}

TEST_F(TileCoordinatorTest, BaseEncodersThatCannotReachEachOtherKeepOnePlanner) {
  start_show(10, 4);
  network.run_for(3s);
  const NodeName planner = get_plan().planner, standby = get_ranked_name(Role::Encoder, 1);
  cut_links(planner, [=](const NodeRecord& node) { return node.name == standby; });
  for (int round = 0; round < 4; ++round) {
    EXPECT_EQ(count_incomplete_frames(500ms), 0);
    EXPECT_EQ(get_plan().planner, planner);
  }
}

TEST_F(TileCoordinatorTest, APlannerThatIsCutOffFromThePoolDoesNotEndTheTiles) {
  start_show(10, 4);
  network.run_for(3s);
  cut_links(get_plan().planner, [](const NodeRecord& node) { return node.role == Role::Encoder; });
  EXPECT_EQ(count_incomplete_frames(3s), 0);
  network.heal_partitions();
  EXPECT_EQ(count_incomplete_frames(3s), 0);
}

// Plans reach the encoders late or not at all, and their requests reach the rigs at different
// times.
TEST_F(TileCoordinatorTest, ATileHasEveryCellOfItsBoxWhilePlansAreDelayed) {
  start_show(10, 6);
  Random random(1);
  network.should_drop = [&](const NodeRecord&, const NodeRecord&, ByteSpan message) {
    return get_message_type(message) == MessageType::TilePlan && random.draw_index(2) == 0;
  };
  network.get_delay = [](const NodeRecord&, const NodeRecord& to) {
    return to.name == "rig-main1" ? 90ms : 1ms;
  };
  finished_frames.clear();
  for (int round = 0; round < 14; ++round) {
    for (const auto& [name, encoder] : encoders) slowdowns[name] = 0.3 + 0.5 * random.draw_index(4);
    network.run_for(500ms);
  }
  std::set<std::array<int, 4>> boxes;
  for (const auto& [capture_time, frames] : finished_frames) {
    for (const auto& [encoder, parameters, cell_count] : frames) {
      if (!parameters.tile) continue;
      const Tile& tile = *parameters.tile;
      boxes.insert({tile.min[0], tile.min[1], tile.end[0], tile.end[1]});
      ASSERT_EQ(cell_count, count_cells(tile));
    }
  }
  EXPECT_GT(boxes.size(), 20U);
}

TEST_F(TileCoordinatorTest, APoolThatIsTooSmallLowersDetailEvenly) {
  start_show(6, 11);
  network.run_for(6s);
  finished_frames.clear();
  network.run_for(8s);
  std::map<NodeName, double> layer_counts;
  for (const auto& [capture_time, frames] : finished_frames) {
    for (const auto& [encoder, parameters, cell_count] : frames) {
      if (parameters.tile)
        layer_counts[encoder] += std::min(parameters.layer_limit, layer_count) / 240.0;
    }
  }
  EXPECT_EQ(layer_counts.size(), 4U);
  const double first_count = layer_counts.begin()->second;
  EXPECT_THAT(first_count, AllOf(Ge(6), Le(layer_count - 1)));
  for (const auto& [encoder, count] : layer_counts) EXPECT_NEAR(count, first_count, 0.5) << encoder;
}

TEST_F(TileCoordinatorTest, FusionReturnsSoonAfterThePoolWasStarved) {
  start_show(6, 12);
  const auto is_unfused = [](const TileAssignment& tile) {
    return tile.min_effort_level == max_common_effort_level;
  };
  for (double slowdown = 1; std::ranges::none_of(get_plan().tiles, is_unfused); slowdown *= 1.05) {
    ASSERT_LT(slowdown, 20);
    for (const std::size_t index : {2, 3, 4, 5})
      slowdowns[get_ranked_name(Role::Encoder, index)] = slowdown;
    network.run_for(100ms);
  }
  network.run_for(200ms);
  slowdowns.clear();
  network.run_for(3s);
  EXPECT_EQ(count_incomplete_frames(1s, "", 6), 0);
}

TEST_F(TileCoordinatorTest, StagesShareThePoolByTheirNeeds) {
  membership.stages.push_back(membership.stages[0]);
  membership.stages[1].name = "side";
  start_show(16, 1);
  body_counts["main"] = 12;
  network.run_for(4s);
  EXPECT_GE(count_tiles("main"), 11U);
  body_counts["side"] = 6;
  network.run_for(6s);
  EXPECT_THAT(get_plan("main").tiles.size(), AllOf(Ge(7U), Le(9U)));
  EXPECT_EQ(get_plan("main").tiles.size() + get_plan("side").tiles.size(), 12U);
}

TEST_F(TileCoordinatorTest, TheEndOfAShowReleasesItsEncoders) {
  start_show(8, 4);
  ASSERT_GE(count_tile_workers(), 4U);
  set_stage_state(StageState::Ended, "relay-0");
  broadcast_membership();
  network.run_for(500ms);
  EXPECT_EQ(count_tile_workers(), 0U);
}

}  // namespace
}  // namespace voxcast
