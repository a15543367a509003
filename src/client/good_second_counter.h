#pragma once

#include <cstdint>
#include <optional>

#include "core/time.h"
#include "protocol/playback_totals.h"
#include "transport/transport.h"

namespace voxcast {

// Counts a viewer's good seconds and freezes, for the record of its viewing.
class GoodSecondCounter {
 public:
  struct Frame {
    TimePoint playout_time;
    Duration age{};  // At playout_time.
    int layer_count = 0;
    int full_layer_count = 0;
  };

  void set_frame_interval(Duration frame_interval) { frame_interval_ = frame_interval; }
  // Time counts only while is_expected. Call at least every viewer_keepalive_interval: a much
  // longer pause means that the process was suspended, and does not count either.
  void set_frames_expected(TimePoint now, bool is_expected);
  // Ends the count until the next set_frames_expected(), as for a stage switch.
  void stop_counting();
  void add_frame(TimePoint now, const Frame& frame);

  bool has_unsent_totals() const { return unsent_totals_ != PlaybackTotals{}; }
  // The caller must send the result on connection, whose relay it has just heard.
  PlaybackSummary take_summary(ConnectionId connection);

 private:
  void start_counting(TimePoint time);
  void count_seconds(TimePoint now);
  void count_freeze(TimePoint time);

  Duration frame_interval_ = 33333us;
  std::optional<TimePoint> expected_time_;  // Since then, frames are due.
  std::optional<TimePoint> second_start_time_;
  TimePoint update_time_;
  TimePoint playout_time_;                    // Of the last frame.
  std::optional<TimePoint> freeze_end_time_;  // As far as the current freeze has been counted.
  int second_frame_count_ = 0;
  bool has_second_frozen_ = false;
  PlaybackTotals unsent_totals_;
  PlaybackSummary sent_summary_;
  std::optional<ConnectionId> summary_connection_;
};

}  // namespace voxcast
