#include "archive/tiled_frame.h"

#include "archive/form_selector.h"
#include "archive/segment_merger.h"
#include "archive/segment_summary.h"
#include "archive/test_tiles.h"

namespace voxcast {
namespace {

using LayerFilter = std::function<bool(int frame_index, const EncodedLayer& layer)>;

const SegmentKey key{"main", 7};

Segment record_segment(const LayerFilter& is_kept = {}, Duration tile_offset = {}) {
  return TiledStage().capture_second(key, is_kept, tile_offset).cut_segments(7).at(0);
}

Segment record_spool(TileId tile_id) {
  const auto is_kept = [=](int, const EncodedLayer& layer) { return layer.tile_id == tile_id; };
  Segment segment = TiledStage().capture_second(key, is_kept).cut_segments_with_both_forms(7).at(0);
  if (tile_id != 0) segment.audio_packets.clear();
  return segment;
}

LayerFilter omit_tile(TileId tile_id, int first_frame_index, int last_frame_index) {
  return [=](int index, const EncodedLayer& layer) {
    return layer.tile_id != tile_id || index < first_frame_index || index > last_frame_index;
  };
}

std::string decode_segment(const Segment& segment) { return TiledStage().decode_segment(segment); }

// Returns '#' for each frame whose record is complete, and otherwise its layer count.
std::string describe_records(const Segment& segment) {
  std::string result;
  for (const FrameRecord& frame : serialize_segment(segment).record.frames)
    result += frame.layer_count == frame.full_layer_count ? '#' : "0123456789"[frame.layer_count];
  return result;
}

TEST(TiledSegment, RoundTripsAndDecodesWithDeltas) {
  const SerializedSegment serialized = serialize_segment(record_segment());
  const Result<Segment> segment = parse_segment(serialized.contents);
  ASSERT_TRUE(segment);
  EXPECT_EQ(decode_segment(*segment), "##########");
  EXPECT_TRUE(make_frame_records(*segment) == serialized.record.frames);
  EXPECT_TRUE(serialize_segment(*segment).contents == serialized.contents);
  EXPECT_TRUE(summarize_segment(serialized).is_complete(test_frame_interval));
  for (const FrameUnits& tile : make_frame_units(join_tiles(*segment)[5], Form::Delta).tiles)
    EXPECT_GT(std::ranges::count(tile.units, Form::Delta, &FrameUnit::form), 0);
}

TEST(TiledSegment, RejectsTilesThatAreOutOfOrderOrOfAnotherInterval) {
  Segment segment = record_segment();
  std::swap(segment.tiles[0], segment.tiles[1]);
  EXPECT_FALSE(parse_segment(serialize_segment(segment).contents));
  sort_tiles(segment.tiles);
  ++segment.key.interval_index;
  EXPECT_FALSE(parse_segment(serialize_segment(segment).contents));
}

TEST(TiledSegment, AFramesHashCoversItsTiles) {
  Segment segment = record_segment();
  const std::vector<FrameRecord> records = make_frame_records(segment);
  EncodedLayer layer = *segment.tiles[4].back();
  layer.slices[0].point_count ^= 1;
  segment.tiles[4].back() = std::make_shared<const EncodedLayer>(layer);
  for (std::size_t index = 0; index < records.size(); ++index)
    EXPECT_EQ(make_frame_records(segment)[index].hash == records[index].hash, index != 1) << index;
}

TEST(TiledSegment, RecordsShowAMissingTileAndItsMissingLayers) {
  const Segment segment = record_segment([](int index, const EncodedLayer& layer) {
    return !(index == 2 && layer.tile_id == 2) && !(index == 4 && layer.tile_id != 0) &&
           !(index == 6 && layer.tile_id == 1 && layer.layer_index >= 3) &&
           !(index == 8 && layer.tile_id == 3 && layer.layer_index >= 1);
  });
  EXPECT_EQ(describe_records(segment), "##1#1#3#1#");
  EXPECT_EQ(decode_segment(segment), "##.#.#.#.#");
  const std::vector<TiledFrame> frames = join_tiles(segment);
  EXPECT_EQ(std::ranges::count_if(frames, lacks_tile), 3);
  EXPECT_FALSE(summarize_segment(segment).is_complete(test_frame_interval));
}

TEST(TiledSegment, JoinsTilesWhoseTimestampsDiffer) {
  EXPECT_EQ(decode_segment(record_segment({}, 40ms)), "##########");
}

TEST(TiledSegment, TilesAfterAMissingFrameNeedNoReference) {
  const Segment segment = record_segment(omit_tile(0, 4, 4));
  EXPECT_EQ(segment.tiles.size(), 30U);
  EXPECT_EQ(decode_segment(segment), "#########");
  EXPECT_EQ(decode_segment(add_missing_media(segment, record_spool(0))), "##########");
}

TEST(TiledSegment, TheFirstFrameOnAirNeedsNoOffAirTile) {
  SegmentCutter cutter = TiledStage().capture_second(key);
  cutter.mark_off_air(get_interval_start(7));
  Segment segment = cutter.cut_segments(7).at(0);
  segment.frames.erase(segment.frames.begin());
  EXPECT_EQ(decode_segment(segment), "#########");
}

TEST(TiledSegment, TwoOwnersOfABoxGiveEachVoxelOnce) {
  // The second owner has a newer plan for frames 3 to 5, and hides tile 2 meanwhile.
  SegmentCutter cutter = TiledStage().capture_second(key);
  TiledStage other(4);
  other.tiles = {TiledStage().tiles[1]};
  other.tiles[0].id = 4;
  other.tiles[0].plan_number = 2;
  const auto is_kept = [](int index, const EncodedLayer& layer) {
    return layer.tile_id == 4 && index >= 3 && index <= 5;
  };
  cutter.add_segment(other.capture_second(key, is_kept).cut_segments_with_both_forms(7).at(0));
  const Segment segment = cutter.cut_segments(7).at(0);
  EXPECT_EQ(segment.tiles.size(), 33U);
  EXPECT_EQ(describe_records(segment), "##########");
  EXPECT_EQ(decode_segment(segment), "##########");
}

TEST(TiledSegment, MergedSpoolsGiveTheBytesOfAnUninterruptedRecording) {
  const std::string expected = serialize_segment(record_segment()).contents;
  const std::array spools = {record_spool(2), record_spool(0), record_spool(1), record_spool(3)};
  EXPECT_TRUE(serialize_segment(merge_segments(spools, test_frame_interval)).contents == expected);
  const std::array recordings = {record_segment(omit_tile(2, 3, 5)), record_spool(2)};
  EXPECT_TRUE(serialize_segment(merge_segments(recordings, test_frame_interval)).contents ==
              expected);
}

TEST(TiledSegment, TwoHoldersFillEachOthersHoles) {
  const std::array recordings = {record_segment(omit_tile(2, 3, 5)),
                                 record_segment(omit_tile(2, 7, 8))};
  EXPECT_EQ(decode_segment(merge_segments(recordings, test_frame_interval)), "##########");
}

TEST(TiledSegment, SummaryContainsASpoolOnlyWithEachOfItsTiles) {
  const SegmentSummary summary = summarize_segment(record_segment(omit_tile(2, 3, 3)));
  for (const TileId tile_id : {0, 1, 2, 3}) {
    EXPECT_EQ(
        summary.contains_recording(summarize_segment(record_spool(tile_id)), test_frame_interval),
        tile_id != 2);
  }
}

TEST(TiledSegment, OnlyAFullMergeOfASupplementChangesAReportedFrame) {
  const Segment reported = record_segment(omit_tile(2, 3, 5));
  EXPECT_TRUE(make_frame_records(add_missing_media(reported, record_spool(2))) ==
              make_frame_records(reported));
  EXPECT_EQ(decode_segment(merge_supplement(reported, record_spool(2))), "##########");
}

TEST(TiledSegment, SupplementsAddAFrameWithTheTilesOfEarlierOnes) {
  Segment segment = record_segment([](int index, const EncodedLayer&) { return index != 4; });
  const std::vector<FrameRecord> reported_frames = make_frame_records(segment);
  for (const TileId tile_id : {3, 1, 2, 0})
    segment = add_missing_media(std::move(segment), record_spool(tile_id));
  EXPECT_EQ(decode_segment(segment), "##########");
  std::vector<FrameRecord> frames = make_frame_records(segment);
  frames.erase(frames.begin() + 4);
  EXPECT_TRUE(frames == reported_frames);
}

// Compares the test for coverage with a count of cells.
TEST(TiledSegment, AFrameLacksATileUnlessItsBoxesCoverTheStage) {
  const ArchivedFrame base = TiledStage().encode_capture({})[0];
  constexpr std::array planes = {0, 16, 32, max_grid_extent};
  Random random(1);
  int covered_count = 0;
  for (int trial = 0; trial < 300; ++trial) {
    TiledFrame frame{base};
    std::set<std::pair<int, int>> cells;
    for (int index = 0; index < 10; ++index) {
      std::array<int, 2> min{}, end{};
      for (const int axis : {0, 1}) {
        min[axis] = static_cast<int>(random.draw_index(4)) % 3;
        end[axis] = min[axis] + 1 + static_cast<int>(random.draw_index(3 - min[axis]));
      }
      for (int x = min[0]; x < end[0]; ++x) {
        for (int z = min[1]; z < end[1]; ++z) cells.emplace(x, z);
      }
      FrameEncoder encoder({.cell_level = 4});
      const Tile tile{1, 1, {planes[min[0]], planes[min[1]]}, {planes[end[0]], planes[end[1]]}};
      frame.tiles.push_back(encode_frame(encoder, {}, {.layer_limit = 2, .tile = tile}));
    }
    EXPECT_EQ(lacks_tile(frame), cells.size() < 9) << trial;
    covered_count += cells.size() == 9;
  }
  EXPECT_GT(covered_count, 50);
  EXPECT_LT(covered_count, 250);
}

}  // namespace
}  // namespace voxcast
