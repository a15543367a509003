#include <map>
#include <set>

#include "codec/round_trip.h"
#include "runtime/decode_threads.h"

namespace voxcast {
namespace {

constexpr int sheet_edge = 160, cell_edge = 16, grid_end = max_grid_extent;

// The sheet lies flat, so that vertical cuts cross it.
std::vector<Voxel> make_floor(int frame_index = 0) {
  std::vector<Voxel> voxels = make_sheet(sheet_edge, {0, 0, frame_index});
  for (Voxel& voxel : voxels) std::swap(voxel.y, voxel.z);
  return voxels;
}

const std::vector<Tile> first_plan = {{1, 10, {0, 0}, {64, grid_end}},
                                      {2, 10, {64, 0}, {grid_end, 48}},
                                      {3, 10, {64, 48}, {grid_end, grid_end}}};
const std::vector<Tile> second_plan = {{1, 11, {0, 0}, {grid_end, 96}},
                                       {2, 11, {0, 96}, {32, grid_end}},
                                       {3, 11, {32, 96}, {grid_end, grid_end}}};

FrameEncoder make_encoder(StreamId stream_id) {
  return FrameEncoder({.stream_id = stream_id,
                       .max_base_layer_size = 400,
                       .voxels_per_slice = 5000,
                       .cell_level = 4});
}

FrameLayers encode_tile(std::span<const Voxel> voxels, const Tile& tile) {
  FrameEncoder encoder = make_encoder(100 * tile.plan_number + tile.id);
  return encode_frame(encoder, voxels, {.tile = tile});
}

FrameUnits make_tiled_frame(const FrameLayers& base, std::span<const FrameLayers> tiles,
                            Form form = Form::Key, int layer_limit = max_layer_count) {
  FrameUnits frame = make_frame_units(base, Form::Key, 1);
  frame.upsampling_depths.emplace();
  for (const FrameLayers& tile : tiles)
    frame.tiles.push_back(make_frame_units(tile, form, layer_limit));
  return frame;
}

class TileTest : public testing::Test {
 protected:
  TileTest() {
    for (const Tile& tile : first_plan) tiles_.push_back(encode_tile(voxels_, tile));
  }

  std::optional<ErrorCode> get_error(const FrameUnits& frame) {
    PointCloud points;
    const Status status = decoder_.decode(frame, points);
    return status ? std::nullopt : std::optional(status.error().code);
  }

  const std::vector<Voxel> voxels_ = make_floor();
  const FrameLayers base_ = encode_frame(voxels_);
  std::vector<FrameLayers> tiles_;
  FrameDecoder decoder_;
};

TEST_F(TileTest, DeltaChainsOfTilesGiveTheExactVoxelsAsTheirBoxesMove) {
  std::array encoders = {make_encoder(1), make_encoder(2), make_encoder(3)};
  const DecodeThreads threads(3);
  FrameDecoder parallel_decoder;
  Random random(1);
  int delta_count = 0, isolated_count = 0;
  for (int index = 0; index < 6; ++index) {
    std::vector<Voxel> voxels = make_floor(index);
    std::vector<Voxel> confetti;
    add_random_voxels(index % 2 * 900, 300, random, confetti);
    for (Voxel voxel : confetti)
      voxels.push_back({voxel.x, static_cast<std::uint16_t>(voxel.y + 100), voxel.z, voxel.color});
    tiles_.clear();
    for (const Tile& tile : index < 3 ? first_plan : second_plan) {
      tiles_.push_back(encode_frame(encoders[tile.id - 1], voxels,
                                    {.capture_time = get_frame_time(index), .tile = tile}));
      EXPECT_EQ(*read_tile(tiles_.back()[0]->slices[0].key_payload), tile);
      isolated_count += tiles_.back()[2]->slices.back().point_count == 0 &&
                        tiles_.back().back()->slices.back().point_count > 0;
    }
    const FrameUnits frame = make_tiled_frame(base_, tiles_, Form::Delta);
    for (const FrameUnits& tile : frame.tiles)
      delta_count += std::ranges::count(tile.units, Form::Delta, &FrameUnit::form);
    const PointCloud points = decode_frame(decoder_, frame);
    EXPECT_GT(expect_exact_geometry(points, voxels), 37) << index;
    PointCloud parallel_points;
    ASSERT_TRUE(parallel_decoder.decode(frame, parallel_points, threads.get_executor()));
    EXPECT_TRUE(parallel_points == points);
  }
  EXPECT_GT(delta_count, 10);
  EXPECT_GT(isolated_count, 3);
}

TEST_F(TileTest, AnyTilesOfTwoPlansGiveEachCellOneSource) {
  for (const Tile& tile : second_plan) tiles_.push_back(encode_tile(voxels_, tile));
  const auto get_cell = [](const auto& point) {
    return std::array{static_cast<int>(point.x) / cell_edge, static_cast<int>(point.y) / cell_edge,
                      static_cast<int>(point.z) / cell_edge};
  };
  std::map<std::array<int, 3>, int> voxel_counts;
  for (const Voxel& voxel : voxels_) ++voxel_counts[get_cell(voxel)];
  for (unsigned mask = 0; mask < 64; mask += 3) {
    std::vector<FrameLayers> tiles;
    for (std::size_t index = 0; index < tiles_.size(); ++index) {
      if ((mask >> index & 1) != 0) tiles.push_back(tiles_[index]);
    }
    // A point of the base layer stands for all voxels of its cell.
    std::map<std::array<int, 3>, int> counts;
    for (const Point& point : decode_frame(decoder_, make_tiled_frame(base_, tiles)))
      counts[get_cell(point)] += point.size_log2 == 0 ? 1 : voxel_counts[get_cell(point)];
    EXPECT_TRUE(counts == voxel_counts) << mask;
  }
}

TEST_F(TileTest, TheNewerPlanIsDisplayedInAnyOrder) {
  const FrameLayers newer = encode_tile(make_floor(1), {1, 11});
  const PointCloud expected = decode_frame(newer);
  for (const auto position : {0, 3}) {
    std::vector<FrameLayers> tiles = tiles_;
    tiles.insert(tiles.begin() + position, newer);
    EXPECT_TRUE(decode_frame(decoder_, make_tiled_frame(base_, tiles)) == expected);
  }
}

TEST_F(TileTest, ABaseLayerOnAnotherGridFillsExactlyTheMissingTile) {
  const VoxelGrid grid{{-7, 0, 0.3}, 1.5};
  std::vector<Voxel> voxels = voxels_;
  for (Voxel& voxel : voxels)
    voxel = {static_cast<std::uint16_t>((voxel.x + 7) / 1.5),
             static_cast<std::uint16_t>(voxel.y / 1.5), static_cast<std::uint16_t>(voxel.z / 1.5)};
  const FrameLayers base = *FrameEncoder().encode(voxels, grid, {.layer_limit = 1});
  FrameUnits frame = make_tiled_frame(base, std::span(tiles_).subspan(1));
  frame.upsampling_depths.reset();
  float max_base_x = 0, min_tile_x = sheet_edge;
  for (const Point& point : decode_frame(decoder_, frame)) {
    if (point.size_log2 > 0) max_base_x = std::max(max_base_x, point.x);
    if (point.size_log2 == 0) min_tile_x = std::min(min_tile_x, point.x);
  }
  EXPECT_EQ(min_tile_x, 64);
  EXPECT_NEAR(max_base_x, 63.5 - 1.5, 1.5);
}

TEST_F(TileTest, PredictedSurfaceHasNoSeamAndStaysWithinThePointBudget) {
  const auto count_holes = [&](const FrameUnits& frame) {
    std::set<std::pair<float, float>> columns;
    for (const Point& point : decode_frame(decoder_, frame)) columns.emplace(point.x, point.z);
    return sheet_edge * sheet_edge - std::ssize(columns);
  };
  for (const int layer_limit : {2, 4, 7}) {
    FrameUnits frame = make_tiled_frame(base_, tiles_, Form::Key, layer_limit);
    // A crack one voxel wide along the cuts would be 256 holes.
    EXPECT_LT(count_holes(frame), count_holes(make_frame_units(base_, Form::Key, layer_limit)) + 80)
        << layer_limit;
    if (layer_limit == 7) continue;
    frame.point_budget = 20'000;
    const std::size_t count = decode_frame(decoder_, frame).size();
    EXPECT_LE(count, frame.point_budget);
    EXPECT_GT(count, frame.point_budget / 2);
  }
}

TEST_F(TileTest, ATileWithoutLayer1CountsAsAbsentAndLosesItsReference) {
  decode_frame(decoder_, make_tiled_frame(base_, tiles_));
  const StreamId stream_id = tiles_[0][0]->frame_id.stream_id;
  EXPECT_NE(decoder_.get_tile_reference(stream_id).slices[1], 0U);
  EXPECT_TRUE(decode_frame(decoder_, make_tiled_frame(base_, tiles_, Form::Key, 1)) ==
              decode_frame(decoder_, make_tiled_frame(base_, {})));
  EXPECT_EQ(decoder_.get_tile_reference(stream_id), DecodedUnits());
}

TEST_F(TileTest, RefusesInvalidTilesAndKeepsItsReferences) {
  FrameEncoder encoder = make_encoder(7);
  const std::array first = {encode_frame(encoder, voxels_, {.tile = first_plan[0]})};
  const std::array second = {encode_frame(
      encoder, make_floor(1), {.capture_time = get_frame_time(1), .tile = first_plan[0]})};
  const FrameUnits deltas = make_tiled_frame(base_, second, Form::Delta);
  EXPECT_EQ(get_error(deltas), ErrorCode::NotFound);
  decode_frame(decoder_, make_tiled_frame(base_, first));
  EXPECT_EQ(get_error(make_tiled_frame(base_, std::array{tiles_[0], tiles_[0]})),
            ErrorCode::InvalidInput);
  EXPECT_EQ(get_error(make_tiled_frame(base_, std::array{tiles_[0], base_})), ErrorCode::Corrupt);
  FrameUnits mislabeled = make_tiled_frame(base_, tiles_);
  mislabeled.tiles[1].tile_id = 9;
  EXPECT_EQ(get_error(mislabeled), ErrorCode::Corrupt);
  EXPECT_EQ(get_error(deltas), std::nullopt);

  for (const Tile& tile : {Tile{0}, Tile{64}, Tile{1, 0, {8, 0}}, Tile{1, 0, {32, 0}, {32, 64}}})
    EXPECT_FALSE(encoder.encode(voxels_, unit_grid, {.tile = tile}));
  EXPECT_FALSE(FrameEncoder().encode(voxels_, unit_grid, {.tile = Tile()}));
}

TEST_F(TileTest, AnEmptyTileHidesTheBaseLayer) {
  const std::array tiles = {encode_tile({}, {})};
  EXPECT_TRUE(decode_frame(decoder_, make_tiled_frame(base_, tiles)).empty());
}

TEST_F(TileTest, ATileHasFastFormsOnlyOfItsCoarseLayers) {
  const auto find_finest_fast_level = [&](const std::optional<Tile>& tile) {
    FrameEncoder encoder({.cell_level = 4, .has_fast_forms = true});
    int level = 4;
    for (const SharedLayer& layer : encode_frame(encoder, voxels_, {.tile = tile})) {
      if (!layer->slices[0].fast_payload.empty())
        level = std::min<int>(level, layer->role.node_level);
    }
    return level;
  };
  EXPECT_EQ(find_finest_fast_level(std::nullopt), 0);
  EXPECT_EQ(find_finest_fast_level(first_plan[0]), 1);
}

}  // namespace
}  // namespace voxcast
