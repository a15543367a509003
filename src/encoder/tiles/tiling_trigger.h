#pragma once

#include <cstddef>

#include "core/time.h"

namespace voxcast {

// The effort levels of EffortController that differ in detail. This one has only the base layer.
inline constexpr int no_detail_level = 5;

// Decides when a base encoder hands its stage's detail to tiles, and when it takes it back. Tiles
// must first do better than it does, in a trial. While they run, it cannot measure whether it would
// cope, so it tries after an exponential backoff.
class TilingTrigger {
 public:
  struct TileLoad {
    std::size_t cell_count = 0;  // Of the stage.
    double mean_level = 0;       // Of the tiles' newest frames.
    bool may_fit = false;        // One encoder that is as fast as those of the tiles would cope.
  };

  TilingTrigger();

  // level is that of the EffortController, or 0 if nobody needs this encoder's fine layers.
  void record_frame(TimePoint now, Duration elapsed, int level);
  // True while this encoder has been overloaded for long enough, until a trial fails.
  bool needs_tiles() const { return needs_tiles_; }
  // Call this several times a second while needs_tiles(), and the tiles are on trial or not yet
  // ready. Returns true if they have passed.
  bool check_trial(TimePoint now, const TileLoad& load);
  // The same after that. Returns true if the tiles should end.
  bool check_end(TimePoint now, const TileLoad& load);

 private:
  void reject_tiles(TimePoint now);

  Duration overload_duration_{};
  bool needs_tiles_ = false;
  double own_level_ = 0;  // A recent mean.

  TimePoint trial_check_time_ = TimePoint::min(), trial_start_time_;
  // Until then, only an overload well above rejected_level_ starts another trial.
  TimePoint retry_time_ = TimePoint::min();
  Duration retry_delay_{};
  double rejected_level_ = 0;

  double replaced_level_ = no_detail_level;  // own_level_ when the tiles passed.
  std::size_t replaced_cell_count_ = 0;
  std::size_t max_cell_count_ = 0;  // Since then.
  Duration end_delay_;
  TimePoint check_time_ = TimePoint::min(), end_time_ = TimePoint::min();
  // When the tiles were last needed, and last as good as this encoder had been.
  TimePoint needed_time_, useful_time_;
};

}  // namespace voxcast
