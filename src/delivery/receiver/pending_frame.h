#pragma once

#include <memory>
#include <vector>

#include "codec/ladder.h"
#include "delivery/receiver/received_media.h"

namespace voxcast {

// What is known of one tile besides its units.
struct PendingTile {
  StreamId stream_id = 0;
  std::vector<SliceHint> hints;
  TileShares shares;
  std::uint32_t layer_mask = 0;  // Bit L: layer L has arrived.
  bool is_complete = false;
};

// The layers of one frame that have arrived and wait for decoding.
struct PendingFrame {
  FrameUnits frame;
  std::vector<std::shared_ptr<const std::uint8_t[]>> storage;
  std::vector<SliceHint> hints;  // Empty unless the relay chose by a head pose.
  std::uint32_t layer_mask = 0;  // Bit L: layer L has arrived.
  int sent_layer_count = 0;      // 0 until the last layer arrives.
  double decode_cost = 0;        // Without upsampling.
  bool has_delta_form = false;
  TimePoint last_arrival_time;
  std::vector<PendingTile> tiles = {};  // One for each of frame.tiles.
  std::uint32_t tile_block_mask = 0;    // Bit B: tile block B has arrived.
  int sent_tile_block_count = 0;        // 0 until the last one arrives.
  bool reports_late_tile = false;       // See BlockHeader.

  // Both return false for a duplicate.
  bool add_layer(const ReceivedLayer& layer);
  bool add_tile_layer(const ReceivedTileLayer& tile_layer);
  void add_tile_block(const ReceivedTileBlock& block);

  bool has_base_layer() const { return (layer_mask & 1) != 0; }
  // Returns the layer count of the highest rung that has arrived, without the tiles.
  int count_prefix_layers() const;
  std::uint32_t sum_payload_sizes() const;
  // True if all that the relay sends of the frame has arrived.
  bool is_complete() const;

 private:
  void add_units(const ReceivedLayer& layer, FrameUnits& stream);
};

}  // namespace voxcast
