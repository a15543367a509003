#pragma once

#include <vector>

#include "codec/encoded_frame.h"

namespace voxcast {

// What a frame displays of one tile. Its members have fixed widths, so that the player's page can
// pass it to a load test as bytes.
struct DecodedTile {
  FrameId frame_id;
  DecodedSlices slices{};
  UpsamplingDepths upsampling_depths{};  // As in FrameUnits.
  auto operator<=>(const DecodedTile&) const = default;
};

// frame is a viewer's decode job, in which every tile has upsampling_depths.
inline std::vector<DecodedTile> describe_tiles(const FrameUnits& frame) {
  std::vector<DecodedTile> tiles;
  for (const FrameUnits& stream : frame.tiles) {
    DecodedTile& tile = tiles.emplace_back(stream.frame_id);
    for (const FrameUnit& unit : stream.units)
      tile.slices[unit.layer_index] |= get_slice_bit(unit.slice_index);
    tile.upsampling_depths = stream.upsampling_depths.value_or(UpsamplingDepths());
  }
  return tiles;
}

}  // namespace voxcast
