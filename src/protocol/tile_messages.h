#pragma once

#include <algorithm>
#include <array>
#include <bitset>

#include "core/identity.h"
#include "protocol/message_codec.h"

// How a stage is divided among encoders. See docs/tiles.md.
namespace voxcast {

inline constexpr std::uint8_t max_tile_id = 63;
inline constexpr std::uint32_t unbounded_tile_end = 65536;

// A box of unlimited height, as in the codec's Tile: x and z in voxels of the stage's grid.
struct TileBox {
  std::array<std::uint32_t, 2> min{}, end{unbounded_tile_end, unbounded_tile_end};
  bool operator==(const TileBox&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.min[0], self.min[1], self.end[0], self.end[1]);
  }
};

// An encoder keeps its tile_id for as long as consecutive plans list it, and publishes its layers
// with that EncodedLayer::tile_id. A box that moves to another encoder therefore changes its id.
struct TileAssignment {
  std::uint8_t tile_id = 1;  // 1 to max_tile_id.
  NodeName encoder;
  // Absent for a spare, which publishes nothing until a later plan gives it a box. Subscribers
  // subscribe to it too, so that a failover needs no handshake.
  std::optional<TileBox> box;
  bool operator==(const TileAssignment&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.tile_id, self.encoder, self.box); }
};

// From a base encoder to the tile encoders and to its subscribers. Of two plans, the one with the
// higher number is in force. The boxes cover the stage. A plan without tiles means that the base
// encoders publish all layers themselves, as they do before the first plan.
struct TilePlan {
  static constexpr MessageType type = MessageType::TilePlan;
  StageName stage;
  // The plan applies to the frames captured from then on. It increases with each plan.
  ClusterTime first_capture_time;
  std::vector<TileAssignment> tiles;

  // Returns the codec's Tile::plan_number.
  std::uint64_t get_number() const {
    return static_cast<std::uint64_t>(first_capture_time.time_since_epoch().count());
  }
  // Returns nullptr if the plan does not list encoder.
  const TileAssignment* find_tile(std::string_view encoder) const {
    const auto match = std::ranges::find(tiles, encoder, &TileAssignment::encoder);
    return match == tiles.end() ? nullptr : &*match;
  }
  bool operator==(const TilePlan&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.stage, self.first_capture_time, self.tiles);
  }
};

// A receiver ignores a plan for which this is false.
inline bool is_valid_plan(const TilePlan& plan) {
  std::bitset<max_tile_id + 1> used_ids = 1;
  for (const TileAssignment& tile : plan.tiles) {
    if (tile.tile_id > max_tile_id || used_ids[tile.tile_id] ||
        plan.find_tile(tile.encoder) != &tile)
      return false;
    used_ids[tile.tile_id] = true;
    for (int axis = 0; tile.box && axis < 2; ++axis) {
      if (tile.box->min[axis] >= tile.box->end[axis] || tile.box->end[axis] > unbounded_tile_end)
        return false;
    }
  }
  return plan.first_capture_time >= ClusterTime();
}

}  // namespace voxcast
