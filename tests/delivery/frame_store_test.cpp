#include "delivery/frame_store.h"

#include <gtest/gtest.h>

#include "delivery/test_media.h"

namespace voxcast {
namespace {

TEST(FrameStore, TracksThePrefixOfLayersThatArriveOutOfOrder) {
  FrameStore store;
  for (const auto& [layer_index, expected_count] : {std::pair{2, 0}, {0, 1}, {1, 3}}) {
    EXPECT_TRUE(store.add_layer({}, test_start_time, make_test_layer(1, 0, layer_index)));
    EXPECT_EQ(store.get_frames().back().prefix_layer_count, expected_count);
  }
}

TEST(FrameStore, RejectsDuplicateExpiredAndMalformedMedia) {
  FrameStore store;
  EXPECT_TRUE(store.add_layer({}, test_start_time, make_test_layer(1, 0, 0)));
  EXPECT_FALSE(store.add_layer({}, test_start_time, make_test_layer(1, 0, 0)));
  EXPECT_FALSE(store.add_layer({}, test_start_time + 1s, make_test_layer(1, 0, 1)));
  EXPECT_FALSE(store.add_layer({}, {}, std::make_shared<EncodedLayer>()));
  EXPECT_TRUE(store.add_audio({}, test_start_time, {1, test_start_time, {1}}));
  EXPECT_FALSE(store.add_audio({}, test_start_time, {1, test_start_time, {1}}));
  EXPECT_FALSE(store.add_audio({}, test_start_time, {2, test_start_time, Bytes(1000)}));
}

TEST(FrameStore, StaysBoundedIfFramesArriveTooFast) {
  FrameStore store;
  for (StreamId stream_id = 0; stream_id < 1000; ++stream_id) {
    store.add_layer({}, test_start_time, make_test_layer(stream_id, 0, 0));
  }
  EXPECT_LE(store.get_frames().size(), 128u);
  EXPECT_LE(store.get_layer_arrivals().size(), 128u);
}

TEST(FrameStore, EstimatesTheFrameIntervalDespiteMissingFrames) {
  FrameStore store;
  for (const int frame_index : {0, 2, 4, 10, 12, 14, 20}) {
    store.add_layer({}, test_start_time, make_test_layer(1, frame_index, 0));
  }
  EXPECT_EQ(store.get_frame_interval(), 2 * test_frame_interval);
}

SharedLayer make_tile_layer(TileId tile_id, int frame_index, int layer_index,
                            Duration capture_offset = {}) {
  EncodedLayer layer = *make_test_layer(100 + tile_id, frame_index, layer_index);
  layer.tile_id = tile_id;
  layer.frame_id.capture_time += capture_offset;
  return std::make_shared<const EncodedLayer>(std::move(layer));
}

TEST(FrameStore, JoinsTilesToTheirFrameInAnyOrderOfArrival) {
  FrameStore store;
  for (const SharedLayer& layer :
       {make_tile_layer(7, 0, 1), make_tile_layer(7, 1, 0), make_test_layer(1, 0, 0),
        make_tile_layer(2, 0, 0, 5ms), make_tile_layer(7, 0, 0), make_test_layer(1, 1, 0)}) {
    EXPECT_TRUE(store.add_layer({}, test_start_time, layer));
    EXPECT_FALSE(store.add_layer({}, test_start_time, layer));
  }
  const auto list_tiles = [](const StoredFrame& frame) {
    std::vector<std::pair<int, int>> tiles;
    for (const StoredFrame& tile : frame.tiles)
      tiles.emplace_back(tile.tile_id, tile.prefix_layer_count);
    return tiles;
  };
  ASSERT_EQ(store.get_frames().size(), 2U);
  EXPECT_EQ(list_tiles(store.get_frames()[0]), (std::vector{std::pair{7, 2}, {2, 1}}));
  EXPECT_EQ(list_tiles(store.get_frames()[1]), (std::vector{std::pair{7, 1}}));
  EXPECT_EQ(store.get_layer_arrivals().size(), 2U);
  EXPECT_EQ(store.find_tile_store(7)->get_layer_arrivals().size(), 3U);
  EXPECT_EQ(store.find_tile_store(3), nullptr);
  EXPECT_FALSE(store.add_layer({}, test_start_time, make_tile_layer(max_tile_count, 0, 0)));
}

TEST(FrameStore, JoinsNoTileOfAnotherCaptureWhileFramesAreSkipped) {
  for (const int tile_stride : {1, 3}) {
    FrameStore store;
    for (int index = 0; index < 90; ++index) {
      const Duration elapsed = index * 34ms;
      if (index % tile_stride == tile_stride - 1)
        store.add_layer(TimePoint(elapsed), test_start_time + elapsed,
                        make_tile_layer(1, index, 0));
      if (index % 3 != 0) continue;
      ASSERT_TRUE(store.add_layer(TimePoint(elapsed), test_start_time + elapsed,
                                  make_test_layer(1, index, 0)));
      EXPECT_EQ(store.get_frames().back().tiles.size(), tile_stride == 1 ? 1U : 0U) << index;
    }
  }
}

TEST(FrameStore, FreesTheLayersOfATileThatHasStopped) {
  FrameStore store;
  const SharedLayer layer = make_tile_layer(1, 0, 0);
  store.add_layer({}, test_start_time, layer);
  store.add_layer(TimePoint(1s), test_start_time + 1s, make_test_layer(1, 30, 0));
  EXPECT_EQ(layer.use_count(), 1);
}

}  // namespace
}  // namespace voxcast
