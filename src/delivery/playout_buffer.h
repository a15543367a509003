#pragma once

#include <array>
#include <optional>

#include "delivery/frame_interval_estimator.h"
#include "delivery/receiver/decode_probe.h"
#include "delivery/receiver/decode_time_model.h"
#include "delivery/receiver/flash_filter.h"
#include "delivery/receiver/job_planner.h"
#include "delivery/receiver/playout_delay.h"
#include "delivery/receiver/received_media.h"
#include "delivery/viewer_report.h"
#include "protocol/viewer_messages.h"

namespace voxcast {

struct DecodeJob {
  FrameUnits frame;  // Decodable after the last job that succeeded; has the base layer.
  // Display the result from this time on, or at once if it has passed. It is over max_frame_age
  // after the capture of a frame that is only a reference.
  TimePoint playout_time;
};

// A viewer's jitter buffer. It collects layers from any number of MediaReceivers and decides when
// each frame is decoded, with which units, and when it is displayed. It lives through failover.
class PlayoutBuffer {
 public:
  // Call before add_layer() and whenever an estimate changes. clock_offset is cluster time minus
  // local time; round_trip_time is to the relay that sends media.
  void set_timing(Duration clock_offset, Duration clock_error, Duration round_trip_time);

  // Ignores a duplicate, and a frame that is too old, already decoded or from the future.
  void add_layer(TimePoint now, const ReceivedLayer& layer);
  // The same for the tile layers and the tile block of media.
  void add_tiles(TimePoint now, const ReceivedMedia& media);
  // Drops the frames that wait for decoding, as a stage switch requires.
  void clear_frames();

  // Returns null if no frame is due or a job is outstanding. The job and its payloads stay valid
  // and unchanged until finish_decode(). Capture times increase strictly from job to job.
  const DecodeJob* start_decode(TimePoint now);
  void finish_decode(TimePoint now, bool has_succeeded, Duration decode_duration);
  // Returns when start_decode() has a job without further input. It may be in the past; it is
  // no_timeout while a job is outstanding.
  TimePoint get_next_decode_time() const;

  // Limits the points of each decoded frame, unless its base layer has more. 0: no limit.
  void set_max_point_count(std::uint32_t point_count) { max_point_count_ = point_count; }
  // Frames are decoded this much earlier: it is the time from selecting one to its appearance.
  void set_display_lead(Duration display_lead);
  // Holds the picture back for audio that cannot be heard sooner after its capture.
  void set_min_playout_delay(Duration min_delay) { playout_delay_.set_min_delay(min_delay); }
  // Takes the primary relay's SessionStatus::frame_jitter.
  void set_relay_jitter(Duration jitter) { playout_delay_.set_relay_jitter(jitter); }
  // Returns the time from capture to playout, which audio follows; nothing before the first frame.
  std::optional<Duration> get_playout_delay() const;
  ViewerReport get_report() const;
  // For a relay whose media will arrive from arrival_time on. Nothing unless playback was recent.
  std::optional<ResumePoint> get_resume_point(TimePoint arrival_time) const;

 private:
  TimePoint to_local_time(ClusterTime time) const;
  Duration get_expiry_age() const;
  TimePoint get_expiry_time(const PendingFrame& pending) const;
  TimePoint get_nominal_playout_time(const PendingFrame& pending) const;
  TimePoint get_playout_time(const PendingFrame& pending) const;
  TimePoint get_latest_display_time(const PendingFrame& pending) const;
  TimePoint get_hold_deadline() const;
  TimePoint get_smoothed_playout_time(TimePoint now, const PendingFrame& pending) const;
  bool is_age_valid(Duration age) const;
  bool was_frame_skipped(ClusterTime capture_time) const;
  PendingFrame* find_or_add_frame(const FrameId& frame_id);
  void update_next_decode_time();
  TimePoint get_decode_end_time(const PendingFrame& pending, bool has_successor) const;
  double compute_max_decode_cost(TimePoint now, const PendingFrame& pending) const;
  Duration get_upsampling_time_limit() const;
  Duration predict_decode_duration(const PendingFrame& pending) const;
  void record_arrival(TimePoint now, const PendingFrame& pending);
  void update_playout_delay(TimePoint capture_time, Duration decode_duration);
  void prepare_job(TimePoint now, PendingFrame& pending);
  int select_units(const PendingFrame& pending, double max_cost);

  Duration clock_offset_{};
  Duration clock_error_{};
  Duration round_trip_time_{};
  Duration display_lead_{};
  std::uint32_t max_point_count_ = 0;
  std::vector<PendingFrame> pending_frames_;  // In increasing capture time.
  TimePoint base_arrival_time_;               // Of the last base layer.
  TimePoint next_decode_time_ = no_timeout;

  bool is_decoding_ = false;
  DecodeJob job_;
  std::vector<std::shared_ptr<const std::uint8_t[]>> job_storage_;
  JobPlanner job_planner_;
  double job_cost_ = 0;
  TimePoint job_arrival_time_;  // Of its last layer, or an estimate for a missing one.
  bool is_job_complete_ = false;
  // When the last complete frame would have been decoded, if no frame waited for its playout time.
  TimePoint last_ready_time_ = TimePoint::min();

  DecodedUnits reference_;                              // What the decoder holds.
  std::vector<DecodedUnits> tile_references_;           // Likewise.
  std::optional<ClusterTime> last_capture_time_;        // Of the last job.
  std::array<ClusterTime, 12> recent_capture_times_{};  // Of the last jobs, in order.
  TimePoint last_display_time_;
  TimePoint hold_end_time_ = no_timeout;  // When the displayed frame reaches max_frame_age.
  Duration last_advance_{};               // Of the last job, ahead of its nominal playout time.
  SampleWindow<int, 9> layer_counts_;     // Of the last jobs.
  SampleWindow<std::uint32_t, 9> view_frame_sizes_;  // The same; 0 for a job without hints.
  std::optional<ReducedFrame> reduced_frame_;
  FrameIntervalEstimator frame_interval_;
  DecodeTimeModel decode_time_;
  DecodeProbe decode_probe_;
  FlashFilter flash_filter_;
  PlayoutDelay playout_delay_;
};

}  // namespace voxcast
