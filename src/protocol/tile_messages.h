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
  std::uint8_t min_effort_level = 0;  // Above 0 if the pool is too small. See EffortController.
  bool is_repeat = false;             // A spare that also encodes the box of another encoder.
  bool operator==(const TileAssignment&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.tile_id, self.encoder, self.box, self.min_effort_level, self.is_repeat);
  }
};

// From a base encoder to the tile encoders and to its subscribers. Of two plans, the one with the
// higher number is in force. The boxes cover the stage. A plan without boxes means that the base
// encoders publish all layers themselves, as they do before the first plan.
struct TilePlan {
  static constexpr MessageType type = MessageType::TilePlan;
  StageName stage;
  // The plan applies to the frames captured from then on. It increases with each plan.
  ClusterTime first_capture_time;
  std::vector<TileAssignment> tiles;
  NodeName planner = {};
  std::uint8_t needed_encoder_count = 0;  // Without spares. The pool may have fewer.
  // The tiles are encoded but not published, and the base encoders still publish all layers.
  bool is_trial = false;

  // Returns the codec's Tile::plan_number.
  std::uint64_t get_number() const {
    return static_cast<std::uint64_t>(first_capture_time.time_since_epoch().count());
  }
  // Returns nullptr if the plan does not list encoder.
  const TileAssignment* find_tile(std::string_view encoder) const {
    const auto match = std::ranges::find(tiles, encoder, &TileAssignment::encoder);
    return match == tiles.end() ? nullptr : &*match;
  }
  const TileAssignment* find_first_box() const {
    const auto match =
        std::ranges::find_if(tiles, [](const auto& tile) { return tile.box && !tile.is_repeat; });
    return match == tiles.end() ? nullptr : &*match;
  }
  bool has_boxes() const { return find_first_box() != nullptr; }
  bool has_published_tiles() const { return has_boxes() && !is_trial; }
  // Returns the listed encoders, plus added_count, as a percentage of needed_encoder_count.
  std::uint32_t get_supply_percent(int added_count) const {
    return 100 * (std::ssize(tiles) + added_count) / std::max<int>(needed_encoder_count, 1);
  }
  bool operator==(const TilePlan&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.stage, self.first_capture_time, self.tiles, self.planner,
                    self.needed_encoder_count, self.is_trial);
  }
};

struct TileFrameReport {
  ClusterTime capture_time;
  Duration age{};       // At its last layer.
  Duration duration{};  // From its last image to its last layer.
  // That with a quarter of the wait for earlier frames, scaled to the full effort. 0 without
  // fusion.
  Duration full_work_duration{};
  std::uint32_t cell_count = 0;
  std::uint32_t point_count = 0;  // Of its last layer.
  std::uint8_t effort_level = 0;  // See EffortController.
  bool is_complete = false;       // It has every layer.
  TileBox box = {};
  static auto get_fields(auto& self) {
    return std::tie(self.capture_time, self.age, self.duration, self.full_work_duration,
                    self.cell_count, self.point_count, self.effort_level, self.is_complete,
                    self.box);
  }
};

// From any encoder to the base encoders of a stage: in answer to each TilePlan, and after each
// frame of a tile.
struct TileReport {
  static constexpr MessageType type = MessageType::TileReport;
  StageName stage;
  ClusterTime plan_time;       // The first_capture_time of the newest plan that the sender knows.
  Duration planner_silence{};  // Since that plan's planner last sent it a plan.
  bool is_available = false;   // It can take or keep a tile of this stage.
  Duration timer_delay{};      // By which its event loop has lately been late, on average.
  // It has a tile of another stage, which it leaves for a plan with at most this supply.
  std::uint32_t max_supply_percent = 0;
  std::uint8_t tile_id = 0;       // 0 unless it runs a tile of this stage, as a spare too.
  std::uint32_t image_count = 0;  // Of its last frame; 0 if that is not recent.
  Duration relay_silence{};       // Since a relay last sent a request or feedback, or frames began.
  std::optional<TileFrameReport> frame = {};  // The last one that it finished.
  static auto get_fields(auto& self) {
    return std::tie(self.stage, self.plan_time, self.planner_silence, self.is_available,
                    self.timer_delay, self.max_supply_percent, self.tile_id, self.image_count,
                    self.relay_silence, self.frame);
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
