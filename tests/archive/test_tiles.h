#pragma once

#include "archive/test_segments.h"
#include "archive/tiled_frame.h"
#include "codec/round_trip.h"

namespace voxcast {

// Encodes a floor as a base stream of one layer and as tiles that are strips along z.
class TiledStage {
 public:
  static constexpr int strip_width = 16;

  explicit TiledStage(int tile_count = 3) : voxels_(make_sheet(strip_width * tile_count)) {
    for (Voxel& voxel : voxels_) std::swap(voxel.y, voxel.z);
    std::erase_if(voxels_, [](const Voxel& voxel) { return voxel.z >= 3 * strip_width; });
    for (int id = 0; id <= tile_count; ++id) {
      encoders_.emplace_back(FrameEncoderOptions{.stream_id = 100U + id, .cell_level = 4});
      if (id == 0) continue;
      const int end = id == tile_count ? max_grid_extent : id * strip_width;
      tiles.push_back(
          {static_cast<TileId>(id), 1, {(id - 1) * strip_width, 0}, {end, max_grid_extent}});
    }
  }

  // Returns the layers of each stream, by tile id.
  std::vector<FrameLayers> encode_capture(ClusterTime time, Duration tile_offset = {}) {
    EncodedLayer base = *encode_frame(encoders_[0], voxels_, {time, 1})[0];
    base.full_layer_count = 1;
    std::vector<FrameLayers> streams = {{std::make_shared<const EncodedLayer>(std::move(base))}};
    for (const Tile& tile : tiles) {
      streams.push_back(encode_frame(encoders_[tile.id], voxels_,
                                     {.capture_time = time + tile_offset, .tile = tile}));
    }
    return streams;
  }

  // Returns a cutter with one second of audio and of the layers that pass is_kept.
  SegmentCutter capture_second(
      const SegmentKey& key,
      const std::function<bool(int frame_index, const EncodedLayer&)>& is_kept = {},
      Duration tile_offset = {}) {
    SegmentCutter cutter(key.stage);
    for (int index = 0; index < segment_duration / test_frame_interval; ++index) {
      const ClusterTime time = get_interval_start(key.interval_index) + index * test_frame_interval;
      for (const FrameLayers& layers : encode_capture(time, tile_offset)) {
        for (const SharedLayer& layer : layers) {
          if (!is_kept || is_kept(index, *layer)) cutter.add_layer(layer);
        }
      }
      for (const AudioPacket& packet : make_test_audio(time)) cutter.add_audio(packet);
    }
    return cutter;
  }

  // Decodes segment in order. Returns a character for each frame: '#' if it has exactly the voxels,
  // and otherwise '.'.
  std::string decode_segment(const Segment& segment) const {
    FrameDecoder decoder;
    std::string result;
    for (const TiledFrame& frame : join_tiles(segment)) {
      const auto keys =
          get_sorted_keys(decode_frame(decoder, make_frame_units(frame, Form::Delta)));
      const auto get_position = [](std::uint64_t key) { return key >> 16; };
      const bool is_exact =
          std::ranges::equal(keys, get_sorted_keys(voxels_), {}, get_position, get_position);
      result += is_exact ? '#' : '.';
    }
    return result;
  }

  std::size_t get_voxel_count() const { return voxels_.size(); }

  std::vector<Tile> tiles;

 private:
  std::vector<Voxel> voxels_;
  std::vector<FrameEncoder> encoders_;
};

}  // namespace voxcast
