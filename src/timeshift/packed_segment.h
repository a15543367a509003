#pragma once

#include <string>
#include <vector>

#include "codec/encoded_frame.h"
#include "core/audio_packet.h"
#include "timeshift/show_timeline.h"

// One recorded second, rearranged so that a viewer can download only the layers and slices that it
// needs. No payload changes. docs/rewind.md has the byte layout.
//
// A recording stores one form of each unit, mostly deltas, so a viewer needs a slice of a layer in
// all frames of a second or in none. Those units form a *sequence*. A *part* is the sequences of
// one layer, by slice. Part 0 is the *head*: the index of the others, the base layers and the
// audio.
namespace voxcast {

struct PartId {
  static constexpr std::uint32_t head_index = 0;
  static constexpr std::uint32_t timeline_index = UINT32_MAX;  // With segment_index 0.

  SegmentIndex segment_index = 0;
  std::uint32_t part_index = head_index;
  bool is_timeline() const { return part_index == timeline_index; }
  bool is_detail() const { return part_index != head_index && !is_timeline(); }
  auto operator<=>(const PartId&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.segment_index, self.part_index); }
};

inline constexpr PartId timeline_part_id{0, PartId::timeline_index};
inline constexpr std::uint32_t max_part_size = 64 << 20;
inline constexpr std::size_t max_segment_frame_count = 1024;

constexpr std::uint32_t get_part_index(std::size_t run_index, int layer_index) {
  return static_cast<std::uint32_t>(1 + run_index * max_layer_count + layer_index);
}

// Returns the part's file in a static export, relative to its directory.
std::string get_part_path(const PartId& id);

// The frames of a segment that have one stream and one ladder. A tile has runs of its own.
struct PackedRun {
  struct Frame {
    std::uint32_t frame_index = 0;  // In the segment. A tile's frame has that of the whole stage.
    ClusterTime capture_time;
    ClusterTime reference_time;
  };
  struct Sequence {
    std::uint32_t size = 0;
    std::uint32_t point_count = 0;  // The highest of its units.
    Bounds bounds;
  };
  struct Layer {
    LayerRole role;
    float voxel_size = 0;
    std::vector<Sequence> sequences;  // By slice. The last also has those of any further slices.
  };

  TileId tile_id = 0;
  StreamId stream_id = 0;
  std::uint8_t full_layer_count = 0;
  std::vector<Frame> frames;
  std::vector<Layer> layers;
  Bytes slice_table;  // Of the frame that layers describes.
  // The decode cost of the stored units, over that of key forms of the same size.
  float decode_cost_factor = 1;
  Bytes base_part;  // Layer 0, unless this is a tile.
};

struct SegmentHead {
  std::uint32_t frame_count = 0;
  std::vector<PackedRun> runs;
  std::vector<AudioPacket> audio_packets;
};

std::string serialize_head(const SegmentHead& head);
// Fails unless all capture times are in the segment, and each frame is in one run of tile 0.
Result<SegmentHead> parse_head(ByteSpan bytes, SegmentIndex segment_index);

struct PackedUnit {
  std::uint32_t run_frame_index = 0;  // In PackedRun::frames.
  FrameUnit unit;
};

void append_packed_unit(const PackedUnit& packed, Bytes& output);
// Parses consecutive sequences. The payloads point into bytes.
Result<std::vector<PackedUnit>> parse_packed_units(ByteSpan bytes, const PackedRun& run);

}  // namespace voxcast
