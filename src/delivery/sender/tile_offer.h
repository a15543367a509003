#pragma once

#include <memory>
#include <span>
#include <vector>

#include "delivery/sender/slice_offer.h"

namespace voxcast {

class FrameStore;
struct StoredFrame;

// True if every cell of box is in one of boxes.
bool is_box_covered(const Tile& box, std::span<const Tile> boxes);

// The tiles that a stage's next frame is expected to have, with a SliceOffer for each. It follows
// the tiles that arrive, so it needs no plan. One serves all viewers on a thread.
class TileOffer {
 public:
  struct Entry {
    Tile box;                                       // Of the newest frame.
    ClusterTime capture_time = ClusterTime::min();  // Likewise.
    SliceOffer slices;                // Without rungs until a frame has had enough layers.
    bool is_active = false;           // It is in get_active_tiles().
    bool is_stale = false;            // Its encoder has stopped, so no frame waits for it.
    std::uint64_t arrival_index = 0;  // Of the next layer of its store.
  };

  // Reads the tile layers that store has gained since the last call. store has a frame.
  void update_tiles(const FrameStore& store);

  // Returns null for a tile that has never arrived.
  const Entry* find_tile(TileId tile_id) const { return entries_[tile_id].get(); }
  // One tile for each region: none whose box is covered by newer or fresher ones. A stale tile
  // stays for a while, so that its share of a viewer's budget is still free when its region
  // returns.
  std::span<const Entry* const> get_active_tiles() const { return active_tiles_; }
  // Changes with every update.
  std::uint64_t get_version() const { return version_; }
  bool covers_stage() const { return !uncovered_time_; }
  // True if the plan seems to have just changed, so that a frame may have an unknown tile.
  bool expects_new_tile() const { return expects_new_tile_; }

 private:
  void read_tile_store(const FrameStore& tile_store, TileId tile_id);
  void select_active_tiles(ClusterTime capture_time, Duration frame_interval);

  std::array<std::unique_ptr<Entry>, max_tile_count> entries_;
  std::vector<const Entry*> active_tiles_;
  std::optional<ClusterTime> uncovered_time_;  // Since when the active tiles leave a gap.
  bool expects_new_tile_ = false;
  std::uint64_t version_ = 0;
};

}  // namespace voxcast
