#pragma once

#include <memory>
#include <span>
#include <vector>

#include "codec/encoded_frame.h"
#include "core/audio_packet.h"
#include "delivery/slice_hint.h"

namespace voxcast {

// All the units of one layer that the sender chose. The spans belong to the BlockAssembler; the
// payloads stay valid while a copy of storage exists.
struct ReceivedLayer {
  FrameId frame_id;
  ClusterTime reference_time;
  std::uint8_t layer_index = 0;
  std::uint8_t layer_count = 0;  // As in EncodedLayer.
  std::uint8_t full_layer_count = 0;
  bool is_last = false;  // The sender sends no higher layer of this frame.
  float voxel_size = 0;
  std::span<const FrameUnit> units;  // Ordered by slice, then form. Never empty.
  std::span<const Bounds> bounds;    // One per slice from a backbone sender; otherwise empty.
  std::shared_ptr<const std::uint8_t[]> storage;
  std::optional<CaptureBound> capture_bound = {};  // Of a base layer, on the sender's clock.
  ByteSpan slice_table = {};                       // Of layer 1 from a backbone sender.
  std::span<const SliceHint> hints = {};           // Those of its block.
  TileId tile_id = 0;
};

// A layer of a tile block, which only a viewer gets.
struct ReceivedTileLayer {
  ReceivedLayer layer;  // Its is_last, hints and full_layer_count are those of the tile.
  FrameId base_frame_id;
  TileShares shares;
};

// A tile block whose layers have all been yielded. See BlockHeader.
struct ReceivedTileBlock {
  FrameId base_frame_id;
  std::uint8_t index = 0;
  bool is_last = false;
  bool reports_late_tile = false;
};

// What one packet completed; usually nothing.
struct ReceivedMedia {
  std::vector<ReceivedLayer> layers;
  std::vector<AudioPacket> audio_packets;
  std::vector<ReceivedTileLayer> tile_layers = {};
  std::optional<ReceivedTileBlock> tile_block = {};

  bool ends_frame() const {
    return tile_block ? tile_block->is_last : !layers.empty() && layers.back().is_last;
  }
};

// Copies a layer from a backbone sender. Returns null if a slice lacks its key form or its bounds.
// local_bound is layer.capture_bound on the receiver's clock.
SharedLayer make_shared_layer(const ReceivedLayer& layer,
                              std::optional<CaptureBound> local_bound = {});

}  // namespace voxcast
