#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/recorded/seek_target.h"
#include "client/recorded/segment_loader.h"
#include "delivery/playout_buffer.h"

namespace voxcast {

enum class PlayerState : std::uint8_t {
  Stopped,
  Buffering,
  Playing,
  Paused,
  Ended,
  Failed,  // See get_error(). It recovers if the timeline gains what is missing.
};

// Plays a recording from a PartReader. It takes the place of the PlayoutBuffer while a viewer is
// not live: where that drops a late frame, this waits for it.
class RecordingPlayer {
 public:
  // The end of a show in progress is followed at this distance, so that detail arrives in time.
  static constexpr Duration min_end_distance = 2s;

  explicit RecordingPlayer(PartReader& reader) : reader_(reader), loader_(reader) {}

  // Playback starts with the second that contains target, or the next that is playable. Unless
  // shows_picture, a paused player leaves the display as it is.
  void seek_to(TimePoint now, const SeekTarget& target, bool shows_picture = true);
  void set_paused(TimePoint now, bool is_paused);
  // Frees the buffer. Another stage needs forget_timeline() too.
  void stop_playback();
  void forget_timeline();
  // While set, a stopped player also keeps its timeline current.
  void set_timeline_followed(bool is_followed) { is_timeline_followed_ = is_followed; }
  // Takes cluster time minus local time, for SeekOrigin::Live.
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }
  PlaybackLimits& get_limits() { return limits_; }
  void set_display_lead(Duration display_lead) { display_lead_ = display_lead; }
  void set_audio_output_delay(Duration delay) { audio_output_delay_ = delay; }

  void handle_read_result(TimePoint now, PartReadResult result);
  void handle_timeout(TimePoint now);
  TimePoint get_next_timeout() const;

  // These three are as in PlayoutBuffer.
  const DecodeJob* start_decode(TimePoint now);
  void finish_decode(bool has_succeeded, Duration decode_duration);
  TimePoint get_next_decode_time() const;

  // Returns the next packet that is due soon.
  std::optional<AudioPacket> poll_audio_packet();
  // Returns the capture time that is due at now; nothing while playback stands still.
  std::optional<ClusterTime> get_playout_position(TimePoint now) const;

  PlayerState get_state() const;
  bool is_paused() const { return is_paused_; }
  // Empty unless the state is Failed, or Buffering after a failed read.
  const std::string& get_error() const { return error_; }
  // Has no ranges until the first has arrived.
  const ShowTimeline& get_timeline() const { return timeline_; }
  // Of the frame that was decoded last, or where playback will start.
  ClusterTime get_position() const { return position_; }
  // True if playback waits for the show in progress to be recorded.
  bool is_at_end() const { return is_active_ && !target_ && !find_next_time(); }
  std::uint8_t get_full_layer_count() const { return full_layer_count_; }

 private:
  void handle_timeline(TimePoint now, Result<Bytes> bytes);
  bool can_resolve_target(TimePoint now) const;
  void resolve_target(TimePoint now);
  void update_playback(TimePoint now);
  void advance_segment();
  std::optional<ClusterTime> find_next_time() const;
  bool has_next_frame() const {
    return segment_ && frame_index_ < segment_->get_head().frame_count;
  }
  TimePoint get_timeline_read_time() const;
  TimePoint to_local_time(ClusterTime time) const {
    return TimePoint(time.time_since_epoch() - *playback_offset_);
  }
  void fail_playback(std::string error);

  PartReader& reader_;
  SegmentLoader loader_;
  PlaybackLimits limits_;
  Duration display_lead_{};
  Duration audio_output_delay_{};
  std::optional<Duration> clock_offset_;
  TimePoint update_time_;

  ShowTimeline timeline_;
  TimePoint timeline_time_ = TimePoint::min();  // Of the last answer.
  bool has_timeline_ = false;
  ReadId timeline_read_id_ = 0;  // 0 if none is in progress.
  bool is_timeline_followed_ = false;

  bool is_active_ = false;
  bool is_paused_ = false;
  bool has_failed_ = false;
  std::string error_;
  std::optional<SeekTarget> target_;  // Until the timeline resolves it.
  TimePoint seek_time_;
  // After a seek, the first frame is displayed at once without detail, and a paused player goes on
  // to the second, which has detail.
  bool needs_preview_ = false;
  bool needs_still_frame_ = false;

  SegmentIndex segment_index_ = 0;
  std::shared_ptr<const BufferedSegment> segment_;  // Null until its head arrives.
  std::size_t frame_index_ = 0;                     // Of the next job.
  ClusterTime position_;
  TimePoint start_deadline_ = no_timeout;    // Of the wait for the detail of segment_.
  std::optional<Duration> playback_offset_;  // Capture time minus local time, while playing.
  ClusterTime audio_time_;                   // Of the next packet.

  bool is_decoding_ = false;
  DecodeJob job_;
  std::shared_ptr<const BufferedSegment> job_segment_;
  JobPlanner job_planner_;
  DecodedUnits reference_;
  std::vector<DecodedUnits> tile_references_;
  DecodeTimeModel decode_time_;
  std::uint8_t full_layer_count_ = 0;
};

}  // namespace voxcast
