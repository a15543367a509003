#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <vector>

#include "codec/frame_encoder.h"
#include "delivery/test_media.h"
#include "delivery/viewer_report.h"

namespace voxcast {

// A textured floor of 4 mm voxels, 3 m long in x, encoded by the live codec as a base layer and
// tiles.
class TiledStage {
 public:
  static constexpr int length = 768, width = 48, cell_edge = 16;
  static constexpr VoxelGrid grid{{0, 0, 0}, 0.004};

  // Returns count strips across the floor, with ids from first_id on.
  static std::vector<Tile> make_plan(int count, std::uint64_t plan_number = 1, int first_id = 1) {
    std::vector<Tile> tiles;
    const auto get_cut = [&](int index) {
      return index == count ? max_grid_extent : length / cell_edge * index / count * cell_edge;
    };
    for (int index = 0; index < count; ++index) {
      tiles.push_back({static_cast<TileId>(first_id + index),
                       plan_number,
                       {get_cut(index), 0},
                       {get_cut(index + 1), max_grid_extent}});
    }
    return tiles;
  }

  // Stands 0.6 m above the floor, and looks down.
  static HeadPose face_position(float x_m) { return {{x_m, 0.7F, 0.1F}, {0, -1, 0}, 0.8F}; }

  static std::vector<Voxel> make_voxels(int frame_index, int min_x = 0, int end_x = length) {
    std::vector<Voxel> voxels;
    for (int x = std::max(min_x, 0); x < std::min(end_x, length); ++x) {
      for (int z = 0; z < width; ++z) {
        const auto luma =
            static_cast<std::uint8_t>(100 + mix_bits(x / 2 * width + z / 2) % 60 + frame_index % 8);
        const auto y = static_cast<std::uint16_t>(24 + 20 * std::sin(x / 40.0) + z / 3.0);
        voxels.push_back(
            {static_cast<std::uint16_t>(x), y, static_cast<std::uint16_t>(z), {luma, luma, luma}});
      }
    }
    return voxels;
  }

  SharedLayer encode_base_layer(int frame_index) {
    if (!base_layer_) {
      base_layer_ = FrameEncoder({.stream_id = 1, .cell_level = base_level})
                        .encode(make_voxels(0), grid, {.layer_limit = 1, .is_subsample = true})
                        ->front();
    }
    EncodedLayer layer = *base_layer_;
    layer.frame_id.capture_time = get_test_capture_time(frame_index);
    layer.full_layer_count = 1;
    return std::make_shared<const EncodedLayer>(std::move(layer));
  }

  // Returns a frame of the base layer's stream with all layers.
  FrameLayers encode_whole_frame(int frame_index) {
    return *whole_encoder_.encode(make_voxels(frame_index), grid,
                                  {.capture_time = get_test_capture_time(frame_index)});
  }

  // Each tile id has its own encoder.
  FrameLayers encode_tile(int frame_index, const Tile& tile, Duration time_offset = {}) {
    const FrameEncoderOptions options{.stream_id = 100U + tile.id,
                                      .voxels_per_slice = 3000,
                                      .cell_level = 4,
                                      .has_fast_forms = true};
    FrameEncoder& encoder = encoders_.try_emplace(tile.id, options).first->second;
    Result<FrameLayers> layers = encoder.encode(
        make_voxels(frame_index, tile.min[0] - cell_edge, tile.end[0] + cell_edge), grid,
        {.capture_time = get_test_capture_time(frame_index) + time_offset, .tile = tile});
    EXPECT_TRUE(layers) << layers.error().message;
    return *std::move(layers);
  }

  int base_level = 4;  // Of the base layer's nodes.

 private:
  SharedLayer base_layer_;
  FrameEncoder whole_encoder_{
      {.stream_id = 1, .voxels_per_slice = 6000, .cell_level = 4, .has_fast_forms = true}};
  std::map<TileId, FrameEncoder> encoders_;
};

}  // namespace voxcast
