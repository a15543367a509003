#include "client/recorded/time_shift.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

// Delayed playback is offered once all of interruption_times_ are this recent.
constexpr Duration interruption_window = 60s;

}  // namespace

void TimeShift::set_relay(ConnectionId connection, Duration round_trip_time, bool allows_rewind) {
  relay_reader_.set_connection(connection, round_trip_time);
  player_.set_timeline_followed(allows_rewind);
}

bool TimeShift::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  if (!relay_reader_.handle_message(now, connection, message)) return false;
  pass_results(now);
  return true;
}

void TimeShift::pass_results(TimePoint now) {
  while (std::optional<PartReadResult> result = relay_reader_.poll_result())
    player_.handle_read_result(now, *std::move(result));
}

void TimeShift::handle_timeout(TimePoint now) {
  player_.handle_timeout(now);
  relay_reader_.handle_timeout(now);
}

// An overdue timeout may be TimePoint::min(), from which a caller cannot subtract the time.
TimePoint TimeShift::get_next_timeout() const {
  return std::max(std::min(player_.get_next_timeout(), relay_reader_.get_next_timeout()),
                  update_time_);
}

ViewerState TimeShift::get_playback_state(const ViewerStatistics& statistics) const {
  switch (player_.get_state()) {
    case PlayerState::Playing:
      return ViewerState::Playing;
    case PlayerState::Paused:
      return ViewerState::Paused;
    case PlayerState::Ended:
      return ViewerState::Ended;
    case PlayerState::Failed:
      return ViewerState::NoRecording;
    default:
      return player_.is_at_end() && statistics.stage_state == StageState::Hold
                 ? ViewerState::OffAir
                 : ViewerState::Buffering;
  }
}

void TimeShift::update_statistics(TimePoint now, ViewerStatistics& statistics) {
  update_time_ = now;
  ViewerState& state = statistics.state;
  const bool is_interrupted = !is_active() && state == ViewerState::Interrupted;
  if (!std::exchange(is_interrupted_, is_interrupted) && is_interrupted) {
    std::shift_left(interruption_times_.begin(), interruption_times_.end(), 1);
    interruption_times_.back() = now;
  }
  statistics.is_live = !is_active();
  statistics.is_delay_offered = statistics.is_live && statistics.can_rewind &&
                                (state == ViewerState::TooFar || statistics.is_late ||
                                 now < interruption_times_.front() + interruption_window);
  const ShowTimeline& timeline = player_.get_timeline();
  const bool has_ranges = !timeline.ranges.empty();
  statistics.show_start_time = has_ranges ? timeline.get_start_time() : ClusterTime{};
  statistics.recorded_duration =
      has_ranges ? timeline.get_end_time() - timeline.get_start_time() : 0us;
  statistics.position = statistics.recorded_duration;
  if (!is_active()) return;
  statistics.position =
      has_ranges ? std::max(player_.get_position() - timeline.get_start_time(), 0us) : 0us;
  statistics.is_late = false;
  statistics.full_layer_count = player_.get_full_layer_count();
  if (state != ViewerState::Denied && state != ViewerState::Full)
    state = get_playback_state(statistics);
}

}  // namespace voxcast
