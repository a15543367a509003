#pragma once

#include <algorithm>
#include <array>

#include "codec/aligned_buffer.h"
#include "codec/encoded_frame.h"
#include "codec/octree/packed_color.h"
#include "codec/octree/position.h"

namespace voxcast::codec::version1 {

// The base layer displays nodes of this level, called cells, if they fit its cap.
inline constexpr int cell_level = 4;

// Child colors are stored slot by slot for tiles of this many nodes, so that a SIMD vector holds
// the same slot of consecutive nodes.
inline constexpr std::uint32_t tile_size = 64;

constexpr std::uint32_t round_up_to_tile(std::uint32_t node_count) {
  return (node_count + tile_size - 1) / tile_size * tile_size;
}

constexpr std::size_t get_child_color_index(std::size_t node_index, std::size_t slot = 0) {
  return (node_index / tile_size * slot_count + slot) * tile_size + node_index % tile_size;
}

// The nodes of one octree level in Morton order. To refine a node is to code its occupancy and its
// children's colors.
struct Level {
  std::uint32_t node_count = 0;
  AlignedBuffer<Position> positions;
  AlignedBuffer<PackedColor> colors;
  AlignedBuffer<std::uint8_t> occupancy;    // 0 until refined, and past node_count.
  AlignedBuffer<PackedColor> child_colors;  // See get_child_color_index.

  void reset(std::uint32_t count) {
    node_count = count;
    positions.reserve(count);
    colors.reserve(count);
    occupancy.reserve(count);
    std::fill_n(occupancy.data(), count + tile_size, 0);
    child_colors.reserve(std::size_t{round_up_to_tile(count)} * slot_count);
  }
};

// The progress of a breadth-first refinement: all higher levels and the first refined_count nodes
// of level are refined.
struct Cursor {
  int level = 0;
  std::uint32_t refined_count = 0;
  std::uint32_t child_count = 0;  // Children of those refined_count nodes.
};

// The reconstructed part of an octree, identical in the encoder and the decoder: either the coarse
// levels of a frame or the fine levels of one slice.
struct Subtree {
  std::array<Level, max_level + 1> levels;
  int top_level = 0;
  Cursor cursor;
  std::array<Cursor, max_layer_count> layer_ends;  // The cursor after each layer.

  // Starts a subtree whose top level has node_count nodes, which the caller fills in.
  Level& reset(int level, std::uint32_t node_count) {
    top_level = level;
    cursor = {.level = level};
    layer_ends.fill(cursor);
    levels[level].reset(node_count);
    return levels[level];
  }

  // Moves the cursor past nodes whose occupancy has been set.
  void advance_cursor(NodeRange nodes) {
    const std::uint8_t* occupancy = get_level().occupancy.data();
    std::uint32_t child_count = cursor.child_count;
    for (std::uint32_t node = nodes.begin; node < nodes.end; ++node) {
      child_count += bit_counts[occupancy[node]];
    }
    cursor = {cursor.level, nodes.end, child_count};
  }

  std::uint32_t count_refined_nodes(int level, Cursor end) const {
    if (level == end.level) return end.refined_count;
    return level > end.level ? levels[level].node_count : 0;
  }

  Level& get_level() { return levels[cursor.level]; }
  const Level& get_level() const { return levels[cursor.level]; }
  bool is_level_refined() const { return cursor.refined_count == get_level().node_count; }
  std::uint32_t get_point_count() const {
    return get_level().node_count - cursor.refined_count + cursor.child_count;
  }
};

}  // namespace voxcast::codec::version1
