// Tiles of the real codec, from a store through a sender, a link and a playout buffer to a decoder.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "codec/frame_decoder.h"
#include "delivery/test_session.h"
#include "delivery/tiled_stage.h"

namespace voxcast {
namespace {

struct DecodedTile {
  int layer_count = 0, delta_count = 0;
};

struct DecodedFrame {
  int index = 0;
  std::map<TileId, DecodedTile> tiles;
  std::size_t point_count = 0;
  // By column of cells along x: the points, and the highest size_log2 among them.
  std::array<int, TiledStage::length / TiledStage::cell_edge> column_counts{}, column_levels{};
};

class TileSchedulerTest : public testing::Test {
 protected:
  TileSchedulerTest() {
    session_.make_layers = [this](int frame_index) {
      std::vector<DelayedLayer> layers;
      for (const SharedLayer& layer : is_whole_
                                          ? stage_.encode_whole_frame(frame_index)
                                          : FrameLayers{stage_.encode_base_layer(frame_index)})
        layers.push_back({layer, layer->layer_index * 2ms});
      for (const Tile& tile : plan_) {
        const Duration delay = delays_.contains(tile.id) ? delays_[tile.id] : tile.id % 4 * 3ms;
        for (const SharedLayer& layer : stage_.encode_tile(frame_index, tile, time_offset_)) {
          if (layer->layer_index < tile_layer_count_)
            layers.push_back({layer, delay + layer->layer_index * 1ms});
        }
      }
      return layers;
    };
    session_.decode_frame = [this](const FrameUnits& frame) { decode_frame(frame); };
  }

  // Returns the frames that were decoded meanwhile. None may have a hole.
  std::vector<DecodedFrame> run_for(Duration duration) {
    frames_.clear();
    summary_ = session_.run_for(duration);
    for (const DecodedFrame& frame : frames_)
      EXPECT_GT(std::ranges::min(frame.column_counts), 0) << frame.index;
    return frames_;
  }

  static int count_frames(const std::vector<DecodedFrame>& frames, std::size_t tile_count) {
    return static_cast<int>(std::ranges::count(
        frames, tile_count, [](const DecodedFrame& frame) { return frame.tiles.size(); }));
  }

  TiledStage stage_;
  std::vector<Tile> plan_ = TiledStage::make_plan(4);
  std::map<TileId, Duration> delays_;
  bool is_whole_ = false;  // The base layer's stream has all layers.
  Duration time_offset_{};
  int tile_layer_count_ = max_layer_count;
  TestSession session_;
  SessionSummary summary_;

 private:
  void decode_frame(const FrameUnits& frame) {
    const Status status = decoder_.decode(frame, points_);
    ASSERT_TRUE(status) << status.error().message;
    DecodedFrame& decoded = frames_.emplace_back();
    decoded.index =
        static_cast<int>((frame.frame_id.capture_time - test_start_time) / test_frame_interval);
    decoded.point_count = points_.size();
    for (const FrameUnits& tile : frame.tiles)
      decoded.tiles[tile.tile_id] = {
          tile.units.back().layer_index + 1,
          static_cast<int>(std::ranges::count(tile.units, Form::Delta, &FrameUnit::form))};
    for (const Point& point : points_) {
      const auto column = static_cast<std::size_t>(
          point.x / TiledStage::grid.voxel_size / TiledStage::cell_edge + 0.01);
      ++decoded.column_counts.at(column);
      decoded.column_levels[column] = std::max<int>(decoded.column_levels[column], point.size_log2);
    }
  }

  FrameDecoder decoder_;
  PointCloud points_;
  std::vector<DecodedFrame> frames_;
};

TEST_F(TileSchedulerTest, AViewerWithoutAPoseGetsEveryTileInDeltaForm) {
  time_offset_ = -4ms;
  run_for(1500ms);
  const std::vector<DecodedFrame> frames = run_for(500ms);
  EXPECT_GE(frames.size(), 14);
  for (const DecodedFrame& frame : frames) {
    ASSERT_EQ(frame.tiles.size(), 4);
    EXPECT_EQ(std::ranges::max(frame.column_levels), 0);
    for (const auto& [tile_id, tile] : frame.tiles) EXPECT_GT(tile.delta_count, 0);
  }
  EXPECT_LT(summary_.max_age, 150ms);
}

TEST_F(TileSchedulerTest, TwentyFourTilesShareFewBlocks) {
  plan_ = TiledStage::make_plan(24);
  run_for(1500ms);
  const MediaSenderStatus before = session_.sender->get_status();
  const std::vector<DecodedFrame> frames = run_for(500ms);
  const MediaSenderStatus after = session_.sender->get_status();
  EXPECT_GE(count_frames(frames, 24), 14);
  // Each block ends with one short packet.
  const double full_packet_count = 1.0 * (after.sent_size - before.sent_size) / full_packet_size;
  EXPECT_LT(after.sent_packet_count - before.sent_packet_count - full_packet_count, 4 * 15);
}

TEST_F(TileSchedulerTest, UnderFrameBatchingTheBaseLayerAndAllTilesLeaveWithTheLastTile) {
  session_.sender->set_frame_batching(true);
  session_.has_audio = false;
  delays_[4] = 12ms;
  run_for(4s);
  int send_count = 0;
  std::vector<DecodedFrame> frames;
  for (int step = 0; step < 100; ++step) {
    const std::uint64_t sent_size = session_.sender->get_status().sent_size;
    std::ranges::copy(run_for(5ms), std::back_inserter(frames));
    send_count += session_.sender->get_status().sent_size > sent_size;
  }
  EXPECT_GE(count_frames(frames, 4), 14);
  EXPECT_LE(send_count, 2 * 15) << "a paced frame may span two steps";
}

TEST_F(TileSchedulerTest, UnderFrameBatchingADeadTileCostsNoFrame) {
  session_.sender->set_frame_batching(true);
  run_for(4s);
  plan_.pop_back();
  const std::vector<DecodedFrame> frames = run_for(1s);
  EXPECT_GE(count_frames(frames, 3) + count_frames(frames, 4), 29);
  EXPECT_LT(summary_.max_age, 200ms);
}

TEST_F(TileSchedulerTest, ANarrowLinkGoesToTheTileInViewAndFollowsAHeadTurn) {
  session_.bandwidth_limit_kbps = 600;
  session_.head_pose = TiledStage::face_position(0.4F);
  const DecodedFrame before = run_for(2s).back();
  EXPECT_LE(before.column_levels[6], 1);
  EXPECT_TRUE(before.tiles.contains(1));
  EXPECT_FALSE(before.tiles.contains(4));
  EXPECT_LT(summary_.downlink_mbps, 0.7);
  session_.head_pose = TiledStage::face_position(2.7F);
  const DecodedFrame after = run_for(300ms).back();
  EXPECT_LE(after.column_levels[42], 1);
  EXPECT_TRUE(after.tiles.contains(4));
  EXPECT_FALSE(after.tiles.contains(1));
}

TEST_F(TileSchedulerTest, ThePointBudgetCoversAllTilesAndFavorsTheView) {
  session_.max_point_count = 12'000;
  session_.head_pose = TiledStage::face_position(2.7F);
  const std::vector<DecodedFrame> frames = run_for(2s);
  for (const DecodedFrame& frame : frames) EXPECT_LE(frame.point_count, 12'000);
  EXPECT_GT(frames.back().point_count, 8000);
  EXPECT_EQ(frames.back().column_levels[42], 0);
  EXPECT_GE(frames.back().column_levels[2], 2);
}

TEST_F(TileSchedulerTest, ABaseLayerCoarserThanCellsIsUpsampledTwiceUnderAnyPointBudget) {
  stage_.base_level = 5;
  session_.head_pose = TiledStage::face_position(2.7F);
  plan_.erase(plan_.begin(), plan_.begin() + 2);
  for (const std::uint32_t max_point_count : {9000, 6000, 4000, 3000, 2000}) {
    session_.max_point_count = max_point_count;
    run_for(500ms);
    for (const DecodedFrame& frame : run_for(200ms)) {
      EXPECT_TRUE(frame.tiles.contains(4)) << max_point_count;
      EXPECT_LE(frame.column_levels[2], 3) << max_point_count;
      EXPECT_LE(frame.point_count, max_point_count);
    }
  }
}

TEST_F(TileSchedulerTest, ADeadTileCostsOnlyItsRegionAndASpareReplacesIt) {
  run_for(1500ms);
  const DecodedFrame before = run_for(200ms).back();
  const Duration age = session_.played_frames.back().age;
  const Tile dead_tile = plan_.back();
  plan_.pop_back();
  const std::vector<DecodedFrame> frames = run_for(600ms);
  EXPECT_GE(frames.size(), 16);
  for (const DecodedFrame& frame : frames) {
    for (const TileId tile_id : {1, 2, 3}) {
      EXPECT_GE(frame.tiles.at(tile_id).layer_count, before.tiles.at(tile_id).layer_count);
      EXPECT_GT(frame.tiles.at(tile_id).delta_count, 0);
    }
  }
  EXPECT_LT(summary_.max_age, age + 10ms);
  // The base layer is upsampled where it is displayed.
  EXPECT_EQ(frames.back().tiles.size(), 3);
  EXPECT_EQ(frames.back().column_levels[42], 2);

  plan_.push_back({9, 2, dead_tile.min, dead_tile.end});
  run_for(200ms);
  for (const DecodedFrame& frame : run_for(300ms)) EXPECT_EQ(frame.column_levels[42], 0);
  EXPECT_LT(summary_.max_age, age + 10ms);
}

TEST_F(TileSchedulerTest, ALateTileDelaysNoFrameAndReturnsAsThePlayoutDelayGrows) {
  run_for(1500ms);
  const Duration age = session_.played_frames.back().age;
  delays_[2] = 110ms;
  const std::vector<DecodedFrame> frames = run_for(300ms);
  EXPECT_GE(count_frames(frames, 3), 4);
  EXPECT_EQ(count_frames(frames, 3) + count_frames(frames, 4), frames.size());
  EXPECT_LT(summary_.max_age, age + 20ms);
  run_for(2500ms);
  EXPECT_GE(count_frames(run_for(500ms), 4), 14);
}

TEST_F(TileSchedulerTest, AChangeOfPlanLowersNoRegion) {
  run_for(1500ms);
  int plan_number = 1;
  for (const auto& [tile_count, first_id] : {std::pair(6, 1), std::pair(3, 11), std::pair(2, 2)}) {
    plan_ = TiledStage::make_plan(tile_count, ++plan_number, first_id);
    const std::vector<DecodedFrame> frames = run_for(400ms);
    EXPECT_GE(frames.size(), 11);
    for (const DecodedFrame& frame : frames)
      EXPECT_EQ(std::ranges::max(frame.column_levels), 0) << frame.index;
    EXPECT_EQ(frames.back().tiles.size(), tile_count);
  }
}

TEST_F(TileSchedulerTest, AChangeBetweenOneStreamAndTilesLowersNoRegion) {
  const auto expect_detail = [&](Duration duration) {
    for (const DecodedFrame& frame : run_for(duration))
      EXPECT_EQ(std::ranges::max(frame.column_levels), 0) << frame.index;
    EXPECT_LT(summary_.max_interval, 80ms);
  };
  is_whole_ = true;
  plan_.clear();
  run_for(1500ms);
  for (const std::optional<HeadPose>& pose :
       {std::optional<HeadPose>(), std::optional(HeadPose{{1.5F, 1.5F, 0.1F}, {0, -1, 0}})}) {
    session_.head_pose = pose;
    plan_ = TiledStage::make_plan(3);
    expect_detail(100ms);
    is_whole_ = false;
    expect_detail(500ms);
    is_whole_ = true;
    plan_.clear();
    expect_detail(500ms);
  }
}

TEST_F(TileSchedulerTest, OfTwoEncodersOfOneBoxOnlyTheFasterIsSent) {
  plan_.push_back({5, 1, plan_[1].min, plan_[1].end});
  delays_ = {{2, 60ms}, {5, 5ms}};
  run_for(1s);
  for (const DecodedFrame& frame : run_for(300ms))
    EXPECT_TRUE(frame.tiles.size() == 4 && frame.tiles.contains(5));
  delays_ = {{2, 5ms}, {5, 60ms}};
  const std::vector<DecodedFrame> frames = run_for(500ms);
  EXPECT_EQ(count_frames(frames, 4), frames.size());
  EXPECT_TRUE(frames.back().tiles.contains(2));
}

TEST_F(TileSchedulerTest, LossBreaksNoReferenceChain) {
  session_.downlink.loss_probability = 0.15;
  session_.downlink.delay = session_.uplink.delay = 70ms;
  run_for(1s);
  const std::vector<DecodedFrame> frames = run_for(2s);
  EXPECT_GE(frames.size(), 50);
  EXPECT_GT(count_frames(frames, 4), 0);
}

TEST_F(TileSchedulerTest, ALayerLimitAppliesToEveryTile) {
  run_for(1s);
  for (const int layer_limit : {5, 2, 1}) {
    session_.sender->set_layer_limit(layer_limit);
    const DecodedFrame frame = run_for(300ms).back();
    EXPECT_EQ(frame.tiles.size(), layer_limit > 1 ? 4 : 0);
    for (const auto& [tile_id, tile] : frame.tiles) EXPECT_EQ(tile.layer_count, layer_limit);
  }
}

TEST_F(TileSchedulerTest, TilesOfWhichOnlyTheTrunksArriveAreSent) {
  tile_layer_count_ = 2;
  run_for(1500ms);
  EXPECT_GE(count_frames(run_for(500ms), 4), 14);
  tile_layer_count_ = max_layer_count;
  EXPECT_EQ(std::ranges::max(run_for(1500ms).back().column_levels), 0);
}

TEST_F(TileSchedulerTest, ASenderResumesAtTheViewersFrameSize) {
  run_for(2s);
  session_.replace_sender();
  run_for(200ms);
  for (const DecodedFrame& frame : run_for(200ms))
    EXPECT_EQ(std::ranges::max(frame.column_levels), 0);
}

TEST(TileOfferTest, ABoxIsCoveredOnlyIfNoCellIsLeft) {
  const Tile box{1, 0, {16, 16}, {64, 64}};
  std::vector<Tile> boxes = {{2, 0, {32, 32}, {48, 48}},
                             {3, 0, {0, 0}, {32, 64}},
                             {4, 0, {48, 0}, {96, 96}},
                             {5, 0, {16, 0}, {64, 32}}};
  EXPECT_FALSE(is_box_covered(box, boxes));
  boxes.push_back({6, 0, {32, 48}, {48, 64}});
  EXPECT_TRUE(is_box_covered(box, boxes));
  EXPECT_FALSE(is_box_covered(Tile(), boxes));
  EXPECT_TRUE(is_box_covered(Tile(), TiledStage::make_plan(7)));
}

}  // namespace
}  // namespace voxcast
