#pragma once

#include <cstdint>
#include <vector>

#include "codec/encoded_frame.h"
#include "delivery/slice_hint.h"

// A block is a header followed by the payloads that it lists: audio packets, then the units of
// some layers of one frame, in order. Any prefix of a block yields the layers that it contains.
// A tile block has some tiles of one frame instead, each with all the layers that a viewer gets.
namespace voxcast {

// With the audio payloads. A backbone block has bounds, and all forms of each slice.
inline constexpr std::size_t max_block_header_size = 65535;
inline constexpr std::size_t max_block_audio_count = 8;
inline constexpr int max_tile_block_count = 32;  // Of one frame.

struct BlockHeader {
  struct Audio {
    std::uint32_t source_id = 0;
    ClusterTime capture_time;
    bool operator==(const Audio&) const = default;
  };
  struct Layer {
    float voxel_size = 0;
    std::uint8_t unit_count = 0;
    bool operator==(const Layer&) const = default;
  };
  struct Tile {
    TileId id = 1;
    FrameId frame_id;
    ClusterTime reference_time;
    std::uint8_t full_layer_count = 0;
    TileShares shares;
    std::uint8_t layer_count = 0, hint_count = 0;  // Its entries in layers and in hints.
    bool operator==(const Tile&) const = default;
  };

  // Empties the header and keeps its capacity.
  void clear();

  std::vector<Audio> audio;
  std::vector<Layer> layers;  // The fields below apply if there is at least one.
  FrameId frame_id;
  TileId tile_id = 0;
  ClusterTime reference_time;
  std::optional<CaptureBound> capture_bound;
  std::uint8_t layer_count = 0;
  std::uint8_t full_layer_count = 0;
  bool is_last = false;          // No block with higher layers of this frame follows.
  std::vector<FrameUnit> units;  // Of all layers; the payload field is not serialized.
  std::vector<Bounds> bounds;    // Of every slice of every layer, or empty.
  Bytes slice_table;             // Of layer 1. Only a header with bounds has one.
  std::vector<SliceHint> hints;  // Of every slice, for a viewer with a head pose; or empty.
  std::vector<std::uint32_t> payload_sizes;  // Of audio, then of units.

  // Only a tile block has these. The tiles, of which the last block may have none, divide layers
  // and hints between them, and frame_id is that of their base layer. Of the other fields of a
  // frame, only is_last applies, and no layer has a voxel_size.
  std::vector<Tile> tiles;
  std::optional<std::uint8_t> tile_block_index;  // Counts the tile blocks of the frame.
  // A tile of an earlier frame has reached the relay too late for this viewer's playout time.
  bool reports_late_tile = false;
};

// Replaces the contents of output.
void serialize_block_header(const BlockHeader& header, Bytes& output);
// Returns the size that the first two bytes of a block state for its header.
std::size_t read_block_header_size(ByteSpan block_prefix);
// input is exactly the header. Returns false, leaving header unspecified, if it is malformed.
bool parse_block_header(ByteSpan input, BlockHeader& header);

}  // namespace voxcast
