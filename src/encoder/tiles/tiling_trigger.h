#pragma once

#include <cstddef>

#include "core/time.h"

namespace voxcast {

// Decides when a base encoder hands its stage's detail to tiles, and when it takes it back. While
// tiles run, it cannot measure whether it would cope, so it tries after an exponential backoff.
class TilingTrigger {
 public:
  struct TileLoad {
    std::size_t cell_count = 0;  // Of the stage.
    bool may_fit = false;        // One encoder that is as fast as those of the tiles would cope.
    // The effort level of the only tile, if no spare could replace its encoder; otherwise 0.
    int only_tile_level = 0;
  };

  TilingTrigger();

  // level is that of the EffortController, or 0 if nobody needs this encoder's fine layers.
  void record_frame(TimePoint now, Duration elapsed, int level);
  // True while this encoder has been overloaded for long enough.
  bool needs_tiles() const { return needs_tiles_; }
  // Call this several times a second while the stage has tiles. Returns true if they should end.
  bool check_end(TimePoint now, const TileLoad& load);

 private:
  Duration overload_duration_{};
  bool needs_tiles_ = false;
  int overload_level_ = 0;  // The highest of the last overload.
  // Until then, tiles are not worth starting for an overload up to futile_level_.
  TimePoint futile_end_time_ = TimePoint::min();
  int futile_level_ = 0;

  std::size_t max_cell_count_ = 0;  // Since the tiles began.
  Duration end_delay_;
  TimePoint check_time_ = TimePoint::min(), end_time_ = TimePoint::min();
  // When the tiles were last needed, and last as good as this encoder had been.
  TimePoint needed_time_, useful_time_;
};

}  // namespace voxcast
