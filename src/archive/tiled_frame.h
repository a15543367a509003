#pragma once

#include "archive/segment.h"

namespace voxcast {

// A frame of a segment with the tiles of the same capture. A tile's delta forms refer to the tile
// of the same stream in the segment's previous TiledFrame.
struct TiledFrame {
  ArchivedFrame layers;
  std::vector<ArchivedFrame> tiles{};  // Of distinct streams.

  std::size_t count_layers() const;
};

// Returns, for each of segment.frames, the indexes of its tiles in segment.tiles. A tile belongs to
// the nearest frame within half a frame interval, or to none.
std::vector<std::vector<std::size_t>> list_tile_indexes(const Segment& segment);
// Returns one element for each of segment.frames.
std::vector<TiledFrame> join_tiles(const Segment& segment);

// Returns the highest rung among the first layer_limit layers of the frame and of each tile.
FrameUnits make_frame_units(const TiledFrame& frame, Form preferred_form,
                            int layer_limit = max_layer_count);

// Returns the record without its hash.
FrameRecord describe_frame(const TiledFrame& frame);
// True if the stage had tiles at that time, and those of frame do not cover it.
bool lacks_tile(const TiledFrame& frame);

// Restores the order of Segment::tiles.
void sort_tiles(std::vector<ArchivedFrame>& tiles);

}  // namespace voxcast
