// The part of ViewerClient that changes between the live show and its recording.
#include "client/viewer_client.h"

namespace voxcast {

void ViewerClient::seek_to(TimePoint now, const SeekTarget& target) {
  start_seek(now, target, true);
  update_sessions(now);
}

void ViewerClient::set_paused(TimePoint now, bool is_paused) {
  if (is_live() && is_paused) {
    const std::optional<ClusterTime> position = get_playout_position(now);
    start_seek(now,
               position ? SeekTarget{SeekOrigin::Epoch, position->time_since_epoch()}
                        : SeekTarget{SeekOrigin::Live},
               false);
  }
  if (is_live()) return;
  time_shift_.get_player().set_paused(now, is_paused);
  update_sessions(now);
}

void ViewerClient::start_seek(TimePoint now, const SeekTarget& target, bool shows_picture) {
  ++statistics_.seek_count;
  good_seconds_.stop_counting();
  const bool was_live = is_live();
  time_shift_.get_player().seek_to(now, target, shows_picture);
  if (!was_live) return;
  playout_.clear_frames();
  audio_packets_.clear();
  last_playout_time_.reset();
  reconciler_.set_time_shifted(now, true);
}

void ViewerClient::return_to_live(TimePoint now) {
  if (is_live() || options_.part_reader != nullptr) return;
  ++statistics_.seek_count;
  good_seconds_.stop_counting();
  time_shift_.get_player().stop_playback();
  reconciler_.set_time_shifted(now, false);
  update_sessions(now);
}

void ViewerClient::handle_read_result(TimePoint now, PartReadResult result) {
  if (result.bytes) statistics_.received_size += result.bytes->size();
  time_shift_.get_player().handle_read_result(now, std::move(result));
  update_state(now);
}

void ViewerClient::update_time_shift(TimePoint now) {
  const RelaySession* primary = reconciler_.get_primary();
  if (primary != nullptr && primary->has_status())
    statistics_.can_rewind = primary->get_status().allows_rewind;
  time_shift_.set_relay(primary != nullptr ? primary->get_id() : 0, statistics_.round_trip_time,
                        primary != nullptr && primary->is_confirmed() && statistics_.can_rewind);
  statistics_.can_rewind |= options_.part_reader != nullptr;
  if (clock_.has_estimate()) {
    time_shift_.get_player().set_clock_offset(clock_.get_cluster_time(now).time_since_epoch() -
                                              now.time_since_epoch());
  }
  time_shift_.update_statistics(now, statistics_);
}

// What is buffered is not played once the viewer has lost its access.
const DecodeJob* ViewerClient::start_recorded_decode(TimePoint now) {
  if (statistics_.state == ViewerState::Denied) time_shift_.get_player().set_paused(now, true);
  return time_shift_.get_player().start_decode(now);
}

std::optional<ScheduledFrame> ViewerClient::finish_recorded_decode(TimePoint now,
                                                                   ScheduledFrame frame,
                                                                   bool has_succeeded,
                                                                   Duration duration) {
  time_shift_.get_player().finish_decode(has_succeeded, duration);
  update_state(now);
  ++(has_succeeded ? statistics_.decoded_frame_count : statistics_.decode_error_count);
  if (!has_succeeded) return std::nullopt;
  statistics_.decode_duration = duration;
  frame.local_capture_time = frame.playout_time;
  if (frame.seek_count == statistics_.seek_count) {
    good_seconds_.add_frame(now, {std::max(now, frame.playout_time), 0us, frame.layer_count,
                                  statistics_.full_layer_count});
  }
  return frame;
}

}  // namespace voxcast
