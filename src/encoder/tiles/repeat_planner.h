#pragma once

#include <map>
#include <span>

#include "encoder/tiles/load_model.h"

namespace voxcast {

// Lets the spares of a stage with many tiles also encode the boxes whose recent frames took
// longest. Relays send viewers the copy that finishes first. See journal/tile-time-table.md.
class RepeatPlanner {
 public:
  // Returns the spares that a stage of tile_count tiles should have.
  static std::size_t count_spares(std::size_t tile_count);
  // Returns plan with each repeating spare idle.
  static TilePlan remove_repeats(TilePlan plan);

  // Requires tiles without repeats. spares point into it, and the best is first.
  void assign_repeats(const PoolMonitor& monitor, std::span<TileAssignment* const> spares,
                      const TileList& tiles);
  bool is_repeating(const NodeName& spare, const NodeName& encoder) const;

 private:
  std::map<NodeName, NodeName> repeated_encoders_;  // By spare.
};

}  // namespace voxcast
