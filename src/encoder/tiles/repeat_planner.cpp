#include "encoder/tiles/repeat_planner.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace voxcast {
namespace {

// With fewer tiles, the slowest is seldom much later than the median.
constexpr std::size_t min_tile_count = 10;
constexpr std::size_t tiles_per_idle_spare = 8, tiles_per_repeating_spare = 3;
// A faster tile is not worth the bytes of a second copy.
constexpr Duration min_repeated_duration = 22ms;
// A tile that is already repeated counts as this much slower, since a new copy starts in key form.
constexpr double held_duration_factor = 1.15;

}  // namespace

std::size_t RepeatPlanner::count_spares(std::size_t tile_count) {
  return 1 + tile_count /
                 (tile_count < min_tile_count ? tiles_per_idle_spare : tiles_per_repeating_spare);
}

TilePlan RepeatPlanner::remove_repeats(TilePlan plan) {
  for (TileAssignment& tile : plan.tiles) {
    if (tile.is_repeat) tile = {tile.tile_id, tile.encoder};
  }
  return plan;
}

void RepeatPlanner::assign_repeats(const PoolMonitor& monitor,
                                   std::span<TileAssignment* const> spares, const TileList& tiles) {
  const std::map<NodeName, NodeName> previous_encoders = std::exchange(repeated_encoders_, {});
  if (count_boxes(tiles) < min_tile_count) return;
  std::multimap<double, const TileAssignment*, std::greater<>> slow_tiles;  // By seconds.
  for (const TileAssignment& tile : tiles) {
    const bool is_held = std::ranges::any_of(
        previous_encoders, [&](const auto& entry) { return entry.second == tile.encoder; });
    const double duration_s = (is_held ? held_duration_factor : 1) *
                              to_seconds(monitor.get_recent_duration(tile.encoder));
    if (tile.box && duration_s >= to_seconds(min_repeated_duration))
      slow_tiles.emplace(duration_s, &tile);
  }
  while (slow_tiles.size() > spares.size()) slow_tiles.erase(std::prev(slow_tiles.end()));

  for (const bool keeps_encoder : {true, false}) {
    for (TileAssignment* spare : spares) {
      const auto previous = previous_encoders.find(spare->encoder);
      const auto match = std::ranges::find_if(slow_tiles, [&](const auto& entry) {
        return !keeps_encoder ||
               (previous != previous_encoders.end() && previous->second == entry.second->encoder);
      });
      if (spare->is_repeat || match == slow_tiles.end()) continue;
      const TileAssignment& tile = *match->second;
      *spare = {spare->tile_id, spare->encoder, tile.box, tile.min_effort_level, true};
      repeated_encoders_[spare->encoder] = tile.encoder;
      slow_tiles.erase(match);
    }
  }
}

bool RepeatPlanner::is_repeating(const NodeName& spare, const NodeName& encoder) const {
  const auto entry = repeated_encoders_.find(spare);
  return entry != repeated_encoders_.end() && entry->second == encoder;
}

}  // namespace voxcast
