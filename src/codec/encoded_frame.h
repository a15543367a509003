#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "codec/limits.h"
#include "core/bytes.h"
#include "core/capture_bound.h"
#include "core/time.h"

// The structure of an encoded frame: all that relays, archives and clients know about the codec.
//
// A frame is a sequence of layers, and a layer is cut into slices. Coarse layers have one slice;
// the fine layers of a frame all have the same slices. A slice keeps its index from frame to frame,
// so an index may be unused: that slice has no points. A unit is one slice of one layer in one
// form. Unit (layer L, slice S) decodes if and only if
//   1. L is 0, or slice S of L's parent layer (slice 0, if that has only one) was decoded; and
//   2. in delta form: the frame decoded last has the same stream_id and was captured at
//      reference_time, and every slice in reference_slices of its layer L was decoded.
// All forms of a unit decode to identical points.
//
// The layers form one ladder of rising quality. The rung of layer L is what a viewer needs for that
// quality: L and the layers below it, less the color tracks that a better track supersedes.
namespace voxcast {

inline constexpr int max_layer_count = 16;
inline constexpr int max_slice_count = 64;
inline constexpr int max_upsampling_depth = 3;

using StreamId = std::uint64_t;   // Random for each encoder run.
using SliceMask = std::uint64_t;  // Bit S stands for slice S.
using LayerMask = std::uint16_t;  // Bit L stands for layer L.

inline constexpr SliceMask all_slices = ~SliceMask{0};
constexpr SliceMask get_slice_bit(std::size_t slice_index) { return SliceMask{1} << slice_index; }
constexpr SliceMask get_first_slices(std::size_t slice_count) {
  return slice_count < max_slice_count ? get_slice_bit(slice_count) - 1 : all_slices;
}

// A tile is the part of a stage that one encoder codes. It is a stream of its own, with the same
// structure as the stream with tile id 0, which covers the whole stage.
using TileId = std::uint8_t;
inline constexpr int max_tile_count = 64;

// A box of unlimited height. A tile's frame holds every voxel in it.
struct Tile {
  TileId id = 1;
  std::uint64_t plan_number = 0;  // Where tiles overlap, the highest is displayed.
  // x and z in voxels, on cell boundaries. The ends of the grid stand for no limit.
  std::array<int, 2> min{}, end{max_grid_extent, max_grid_extent};
  bool operator==(const Tile&) const = default;
};

// The fast form is a key form without entropy coding, for a slow decoder on a fast link.
enum class Form : std::uint8_t { Key, Delta, Fast };
inline constexpr std::array all_forms = {Form::Key, Form::Delta, Form::Fast};

// What a layer codes. The base layer and all layers of bitstream version 1 are Combined.
enum class LayerKind : std::uint8_t { Combined, Geometry, ColorTrack };

// The position of a layer in the ladder. The defaults describe a plain chain.
struct LayerRole {
  LayerKind kind = LayerKind::Combined;
  std::uint8_t parent_distance = 1;   // The layer's index minus that of its parent layer.
  LayerMask superseded_layers = 0;    // The lower layers that are not part of this layer's rung.
  std::uint8_t node_level = 0;        // The octree level of the nodes that point_count counts.
  std::uint8_t upsampling_depth = 0;  // The levels below node_level that a decoder may predict.
  bool is_predicted = false;  // The nodes lie below the exact geometry. Affects only the cost.
  bool operator==(const LayerRole&) const = default;
};

struct FrameId {
  StreamId stream_id = 0;
  ClusterTime capture_time;
  auto operator<=>(const FrameId&) const = default;
};

// An axis-aligned box in the units of the decoded points.
struct Bounds {
  std::array<float, 3> min{}, max{};
  bool operator==(const Bounds&) const = default;
};

struct EncodedSlice {
  // A payload is empty if and only if that form is absent. An encoder always emits the key form;
  // it omits the delta form if there is no reference or if the delta would not be smaller.
  Bytes key_payload;
  Bytes delta_payload;
  SliceMask reference_slices = 0;
  std::uint32_t point_count = 0;  // The slice's points at this layer's rung, before upsampling.
  Bounds bounds;
  Bytes fast_payload = {};  // Only some layers of a live stream have one. It is never stored.

  Bytes& get_payload(Form form) { return this->*payloads[static_cast<int>(form)]; }
  const Bytes& get_payload(Form form) const { return this->*payloads[static_cast<int>(form)]; }
  static constexpr Bytes EncodedSlice::* payloads[] = {
      &EncodedSlice::key_payload, &EncodedSlice::delta_payload, &EncodedSlice::fast_payload};
  bool operator==(const EncodedSlice&) const = default;
};

// The unit of publication: an encoder emits each layer, in order, as soon as it is complete.
struct EncodedLayer {
  FrameId frame_id;
  ClusterTime reference_time;  // Capture time of the frame that the delta forms use.
  std::uint8_t layer_index = 0;
  std::uint8_t layer_count = 0;       // Layers that the encoder emits for this frame.
  std::uint8_t full_layer_count = 0;  // Layers of a frame at full detail.
  float voxel_size = 0;               // Edge of the smallest cube that this layer codes.
  std::vector<EncodedSlice> slices;
  LayerRole role = {};
  std::optional<CaptureBound> capture_bound = {};  // Of a live base layer. It is never stored.
  TileId tile_id = 0;
  // Of layer 1: what the encoder publishes about the slices. Read it with summarize_slices(). It is
  // optional, and is not sent to viewers.
  Bytes slice_table = {};
  bool operator==(const EncodedLayer&) const = default;

  // Returns how far the clock that stamped the frame can be ahead of the local monotonic clock.
  std::optional<Duration> get_max_capture_offset() const {
    if (!capture_bound) return std::nullopt;
    return frame_id.capture_time.time_since_epoch() -
           capture_bound->get_earliest_local_time().time_since_epoch();
  }
};

// Stored once and shared by every session.
using SharedLayer = std::shared_ptr<const EncodedLayer>;

struct FrameUnit {
  std::uint8_t layer_index = 0;
  std::uint8_t slice_index = 0;
  std::uint8_t slice_count = 1;  // Slices in this layer.
  Form form = Form::Key;
  SliceMask reference_slices = 0;
  std::uint32_t point_count = 0;
  ByteSpan payload;                // Owned by the caller.
  std::uint32_t payload_size = 0;  // Also set by a receiver that discards payloads.
  LayerRole role = {};
};

// By slice index: the octree levels that a decoder adds below the slice's highest unit, or below
// the last unsliced unit if the slice has none. A frame without sliced units uses the first entry.
using UpsamplingDepths = std::array<std::uint8_t, max_slice_count>;

// A decoder's input: some units of one frame, ordered by layer and then by slice. The base layer's
// payload carries the voxel grid and every coding parameter, so there is no stream header.
struct FrameUnits {
  FrameId frame_id;
  ClusterTime reference_time;
  std::vector<FrameUnit> units;
  // The decoder upsamples only as far as the frame stays within this many points. It does not
  // affect the reference for the next frame.
  std::uint32_t point_budget = max_frame_point_count;
  // The decoder displays no octree level below this one. That gives a coarser picture from a file
  // that stores only a high rung.
  std::uint8_t min_node_level = 0;
  // Each is limited by the upsampling_depth of the unit's role, and all by point_budget. Without
  // them, the decoder spends point_budget on the coarsest points first.
  std::optional<UpsamplingDepths> upsampling_depths = {};
  TileId tile_id = 0;
  // At most max_tile_count, with distinct stream ids, in any order. Each replaces this frame within
  // its box, unless it lacks layer 1. This frame's point_budget covers them all.
  std::vector<FrameUnits> tiles = {};
};

// The slices of each layer that were decoded, indexed by layer.
using DecodedSlices = std::array<SliceMask, max_layer_count>;

}  // namespace voxcast
