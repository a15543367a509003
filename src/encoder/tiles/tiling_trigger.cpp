#include "encoder/tiles/tiling_trigger.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

// Tiles begin after this long without delta forms, or a tenth of it without some layers.
constexpr Duration max_overload_duration = 3s;
constexpr int level_weights[] = {-2, 1, 10};

// Tiles that one encoder may be able to replace end after a delay that grows if that proves wrong.
// It is shortest if the scene has shrunk to smaller_scene_fraction.
constexpr Duration min_end_delay = 500ms, first_end_delay = 10s, max_end_delay = 640s;
constexpr double smaller_scene_fraction = 0.7;
constexpr Duration max_useless_duration = 3s, futile_duration = 60s;
// After a longer interval between two checks, the tiles are new, or another encoder planned them.
constexpr Duration max_check_interval = 500ms;

}  // namespace

TilingTrigger::TilingTrigger() : end_delay_(first_end_delay) {}

void TilingTrigger::record_frame(TimePoint now, Duration elapsed, int level) {
  if (now < futile_end_time_ && level <= futile_level_) level = 0;
  if (level > 0)
    overload_level_ = overload_duration_ == 0us ? level : std::max(overload_level_, level);
  overload_duration_ += level_weights[std::min(level, 2)] * elapsed;
  overload_duration_ = std::clamp(overload_duration_, 0us, max_overload_duration);
  needs_tiles_ =
      needs_tiles_ ? overload_duration_ > 0us : overload_duration_ == max_overload_duration;
}

bool TilingTrigger::check_end(TimePoint now, const TileLoad& load) {
  if (now > std::exchange(check_time_, now) + max_check_interval) {
    end_delay_ = now < end_time_ + first_end_delay ? std::min(4 * end_delay_, max_end_delay)
                                                   : first_end_delay;
    needed_time_ = useful_time_ = now;
    max_cell_count_ = 0;
  }
  max_cell_count_ = std::max(max_cell_count_, load.cell_count);
  if (!load.may_fit) needed_time_ = now;
  if (overload_level_ == 0 || load.only_tile_level <= overload_level_) useful_time_ = now;
  const bool has_shrunk = load.cell_count < smaller_scene_fraction * max_cell_count_;
  if (now >= useful_time_ + max_useless_duration) {
    futile_level_ = load.only_tile_level;
    futile_end_time_ = now + futile_duration;
  } else if (now < needed_time_ + (has_shrunk ? min_end_delay : end_delay_)) {
    return false;
  }
  end_time_ = now;
  check_time_ = TimePoint::min();
  overload_duration_ = {};
  needs_tiles_ = false;
  return true;
}

}  // namespace voxcast
