#include "encoder/tiles/tiling_trigger.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace voxcast {
namespace {

// A trial begins after this long without delta forms, or a tenth of it without some layers.
constexpr Duration max_overload_duration = 3s;
constexpr int level_weights[] = {-2, 1, 10};
constexpr double level_smoothing = 0.15;

constexpr double min_level_difference = 0.5;
// It includes the handshakes with the rigs, and the first frames' page faults.
constexpr Duration max_trial_duration = 3s;
constexpr Duration min_retry_delay = 4s, max_retry_delay = 64s;
// Tiles end if they have been worse for this long than this encoder was, on no larger a scene.
constexpr Duration max_useless_duration = 1500ms;
constexpr double larger_scene_ratio = 1.2;

// Tiles that one encoder may be able to replace end after a delay that grows if that proves wrong.
// It is shortest if the scene has shrunk to smaller_scene_ratio.
constexpr Duration min_end_delay = 500ms, first_end_delay = 10s, max_end_delay = 640s;
constexpr double smaller_scene_ratio = 0.7;
// After a longer interval between two checks, the tiles are new, or another encoder planned them.
constexpr Duration max_check_interval = 500ms;

}  // namespace

TilingTrigger::TilingTrigger() : end_delay_(first_end_delay) {}

void TilingTrigger::record_frame(TimePoint now, Duration elapsed, int level) {
  own_level_ = std::lerp(own_level_, std::min(level, no_detail_level), level_smoothing);
  if (now < retry_time_ && own_level_ < rejected_level_ + 2) level = 0;
  overload_duration_ += level_weights[std::min(level, 2)] * elapsed;
  overload_duration_ = std::clamp(overload_duration_, 0us, max_overload_duration);
  needs_tiles_ =
      needs_tiles_ ? overload_duration_ > 0us : overload_duration_ == max_overload_duration;
}

bool TilingTrigger::check_trial(TimePoint now, const TileLoad& load) {
  if (now > std::exchange(trial_check_time_, now) + max_check_interval) trial_start_time_ = now;
  if (load.mean_level > own_level_ - min_level_difference) {
    if (now >= trial_start_time_ + max_trial_duration) reject_tiles(now);
    return false;
  }
  replaced_level_ = own_level_;
  replaced_cell_count_ = load.cell_count;
  trial_check_time_ = check_time_ = TimePoint::min();
  return true;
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
  const bool has_grown = load.cell_count > larger_scene_ratio * replaced_cell_count_;
  // Tiles without any detail are useless for a scene of any size.
  if (load.mean_level <
      (has_grown ? no_detail_level
                 : std::min<double>(replaced_level_ + min_level_difference, no_detail_level)))
    useful_time_ = now;
  const bool has_shrunk = load.cell_count < smaller_scene_ratio * max_cell_count_;
  if (now >= useful_time_ + max_useless_duration) {
    own_level_ = has_grown ? no_detail_level : replaced_level_;
    reject_tiles(now);
  } else if (now < needed_time_ + (has_shrunk ? min_end_delay : end_delay_)) {
    return false;
  }
  end_time_ = now;
  check_time_ = TimePoint::min();
  overload_duration_ = {};
  needs_tiles_ = false;
  return true;
}

void TilingTrigger::reject_tiles(TimePoint now) {
  retry_delay_ = now < retry_time_ + max_retry_delay ? std::min(2 * retry_delay_, max_retry_delay)
                                                     : min_retry_delay;
  // Without detail, this encoder has nothing to lose by the next trial but its CPU time.
  retry_time_ = now + (own_level_ > no_detail_level - 1 ? min_retry_delay : retry_delay_);
  rejected_level_ = own_level_;
  trial_check_time_ = TimePoint::min();
  overload_duration_ = {};
  needs_tiles_ = false;
}

}  // namespace voxcast
