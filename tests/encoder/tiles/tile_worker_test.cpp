#include "encoder/tiles/tile_worker.h"

#include <gtest/gtest.h>

#include "codec/frame_decoder.h"
#include "codec/frame_units.h"
#include "encoder/capture_encoder.h"
#include "harness/scenario/quality/point_index.h"
#include "scene/scene_generator.h"

namespace voxcast {
namespace {

// One performer at 2 mm, cut in two.
class CroppedTileTest : public testing::Test {
 protected:
  FrameLayers encode_tile(std::size_t index, int layer_limit) const {
    std::vector<RigImage> parts;
    ImageCropper cropper;
    for (const RigImage& image : images_)
      parts.push_back(
          cropper.crop_image(image, std::array{compute_crop_area(stage_, boxes_[index])})[0]);
    Tile tile{.id = static_cast<TileId>(index + 1)};
    std::ranges::copy(boxes_[index].min, tile.min.begin());
    std::ranges::copy(boxes_[index].end, tile.end.begin());
    return *CaptureEncoder(stage_, index + 1)
                .encode_images(parts, {.layer_limit = layer_limit, .tile = tile});
  }

  PointCloud decode_tiles(const std::array<FrameLayers, 2>& tiles) const {
    FrameUnits frame = make_frame_units(whole_, Form::Key, 1);
    for (const FrameLayers& tile : tiles) frame.tiles.push_back(make_frame_units(tile, Form::Key));
    PointCloud points;
    EXPECT_TRUE(FrameDecoder().decode(frame, points));
    return points;
  }

  PointCloud decode_whole() const {
    PointCloud points;
    EXPECT_TRUE(FrameDecoder().decode(make_frame_units(whole_, Form::Key), points));
    return points;
  }

  const StageRecord stage_{.voxel_size_m = 0.002};
  const std::vector<RigImage> images_ = SceneGenerator({}).render_all_images(0);
  const FrameLayers whole_ = *CaptureEncoder(stage_, 9).encode_images(images_, {});
  const std::array<TileBox, 2> boxes_ = {{{.end = {992, unbounded_tile_end}}, {.min = {992, 0}}}};
};

TEST_F(CroppedTileTest, TilesHaveExactlyTheVoxelsOfTheWholeFrame) {
  const auto list_positions = [](const PointCloud& points) {
    std::vector<std::array<float, 3>> positions;
    for (const Point& point : points) positions.push_back({point.x, point.y, point.z});
    std::ranges::sort(positions);
    return positions;
  };
  const std::array tiles = {encode_tile(0, max_layer_count), encode_tile(1, max_layer_count)};
  for (const FrameLayers& tile : tiles) EXPECT_GT(tile[0]->slices[0].point_count, 200U);
  EXPECT_TRUE(list_positions(decode_tiles(tiles)) == list_positions(decode_whole()));
}

TEST_F(CroppedTileTest, ACoarselyFusedTileKeepsItsLadderAndItsSurface) {
  const std::array tiles = {encode_tile(0, max_coarse_layer_count),
                            encode_tile(1, max_layer_count)};
  ASSERT_EQ(std::ssize(tiles[0]), max_coarse_layer_count);
  for (int index = 0; index < max_coarse_layer_count; ++index)
    EXPECT_EQ(tiles[0][index]->role, tiles[1][index]->role);
  const PointCloud points = decode_tiles(tiles), expected = decode_whole();
  const PointIndex index(points);
  double squared_sum = 0;
  for (std::size_t query = 0; query < expected.size(); query += 50)
    squared_sum += 50 * index.find_nearest(expected[query]).squared_distance;
  EXPECT_LT(std::sqrt(squared_sum / expected.size()), 0.0015);
}

}  // namespace
}  // namespace voxcast
