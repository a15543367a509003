#include "client/good_second_counter.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

constexpr Duration min_freeze_duration = 100ms;
constexpr int min_freeze_frame_count = 3;  // For stages below 30 frames a second.
constexpr int good_frame_percent = 90;
// A shorter wait for the first frame is no freeze, and the count starts with that frame.
constexpr Duration max_start_delay = 2s;
constexpr Duration min_suspension_duration = 10s;

std::uint64_t count_milliseconds(Duration duration) {
  return static_cast<std::uint64_t>(
      std::chrono::round<std::chrono::milliseconds>(std::max(duration, 0us)).count());
}

}  // namespace

void GoodSecondCounter::set_frames_expected(TimePoint now, bool is_expected) {
  count_seconds(now);
  if (is_expected && !expected_time_) expected_time_ = now;
  if (!is_expected && expected_time_) stop_counting();
}

void GoodSecondCounter::stop_counting() {
  expected_time_.reset();
  second_start_time_.reset();
  summary_connection_.reset();
}

void GoodSecondCounter::add_frame(TimePoint now, const Frame& frame) {
  count_seconds(now);
  if (!expected_time_) return;
  if (second_start_time_) {
    count_freeze(frame.playout_time);
  } else {
    start_counting(now);
  }
  freeze_end_time_.reset();
  playout_time_ = frame.playout_time;
  ++second_frame_count_;
  ++unsent_totals_.frame_count;
  unsent_totals_.layer_sum += static_cast<std::uint64_t>(frame.layer_count);
  unsent_totals_.full_layer_sum +=
      static_cast<std::uint64_t>(std::max(frame.full_layer_count, frame.layer_count));
  unsent_totals_.age_sum_ms += count_milliseconds(frame.age);
}

PlaybackSummary GoodSecondCounter::take_summary(ConnectionId connection) {
  if (std::exchange(summary_connection_, connection) != connection)
    sent_summary_ = {.epoch = sent_summary_.epoch + 1, .totals = {}};
  sent_summary_.totals.add_totals(std::exchange(unsent_totals_, {}));
  return sent_summary_;
}

void GoodSecondCounter::start_counting(TimePoint time) {
  second_start_time_ = playout_time_ = time;
  freeze_end_time_.reset();
  second_frame_count_ = 0;
  has_second_frozen_ = false;
}

void GoodSecondCounter::count_seconds(TimePoint now) {
  const TimePoint previous_time = std::exchange(update_time_, now);
  if (!expected_time_) return;
  if (now - previous_time > min_suspension_duration) return stop_counting();
  if (!second_start_time_ && now - *expected_time_ > max_start_delay)
    start_counting(*expected_time_);
  while (second_start_time_ && now >= *second_start_time_ + 1s) {
    *second_start_time_ += 1s;
    count_freeze(*second_start_time_);
    const auto min_frame_count = std::max<Duration::rep>(
        good_frame_percent * Duration(1s) / (100 * std::max(frame_interval_, 1000us)), 1);
    ++unsent_totals_.watched_second_count;
    if (!has_second_frozen_ && second_frame_count_ >= min_frame_count)
      ++unsent_totals_.good_second_count;
    second_frame_count_ = 0;
    has_second_frozen_ = false;
  }
}

void GoodSecondCounter::count_freeze(TimePoint time) {
  const Duration duration = time - playout_time_;
  if (duration <= std::max(min_freeze_duration, min_freeze_frame_count * frame_interval_)) return;
  if (!freeze_end_time_) ++unsent_totals_.freeze_count;
  unsent_totals_.frozen_ms += count_milliseconds(time - freeze_end_time_.value_or(playout_time_));
  unsent_totals_.longest_freeze_ms =
      std::max(unsent_totals_.longest_freeze_ms, count_milliseconds(duration));
  freeze_end_time_ = time;
  has_second_frozen_ = true;
}

}  // namespace voxcast
