#pragma once

#include <optional>

#include "codec/ladder.h"
#include "delivery/frame_interval_estimator.h"
#include "delivery/receiver/decode_probe.h"
#include "delivery/receiver/decode_time_model.h"
#include "delivery/receiver/playout_delay.h"
#include "delivery/receiver/received_media.h"
#include "delivery/viewer_report.h"
#include "protocol/viewer_messages.h"

namespace voxcast {

struct DecodeJob {
  FrameUnits frame;        // Decodable after the last job that succeeded; has the base layer.
  TimePoint playout_time;  // Display the result from this time on, or at once if it has passed.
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
  // Holds the picture back for audio that cannot be heard sooner after its capture.
  void set_min_playout_delay(Duration min_delay) { playout_delay_.set_min_delay(min_delay); }
  // Returns the time from capture to playout, which audio follows; nothing before the first frame.
  std::optional<Duration> get_playout_delay() const;
  ViewerReport get_report() const;
  // For a relay whose media will arrive from arrival_time on. Nothing unless playback was recent.
  std::optional<ResumePoint> get_resume_point(TimePoint arrival_time) const;

 private:
  struct PendingFrame {
    FrameUnits frame;
    std::vector<std::shared_ptr<const std::uint8_t[]>> storage;
    std::uint32_t layer_mask = 0;  // Bit L: layer L has arrived.
    int sent_layer_count = 0;      // 0 until the last layer arrives.
    double decode_cost = 0;
    bool has_delta_form = false;
    TimePoint first_detail_time = no_timeout;
    TimePoint last_arrival_time;

    bool has_base_layer() const { return (layer_mask & 1) != 0; }
    // Returns the layer count of the highest rung that has arrived.
    int count_prefix_layers() const {
      for (auto unit = frame.units.rbegin(); unit != frame.units.rend(); ++unit) {
        if ((get_rung_layers(unit->layer_index, unit->role) & ~layer_mask) == 0)
          return unit->layer_index + 1;
      }
      return 0;
    }
    bool is_complete() const {
      return sent_layer_count > 0 && count_prefix_layers() >= sent_layer_count;
    }
  };

  TimePoint to_local_time(ClusterTime time) const;
  Duration get_expiry_age() const;
  TimePoint get_expiry_time(const PendingFrame& pending) const;
  TimePoint get_nominal_playout_time(const PendingFrame& pending) const;
  TimePoint get_playout_time(const PendingFrame& pending) const;
  TimePoint get_latest_display_time(const PendingFrame& pending) const;
  TimePoint get_smoothed_playout_time(TimePoint now, const PendingFrame& pending) const;
  PendingFrame* find_or_add_frame(const FrameId& frame_id);
  void update_next_decode_time();
  double compute_max_decode_cost(TimePoint now, const PendingFrame& pending) const;
  const PendingFrame* find_replacement(const PendingFrame& pending, int layer_count) const;
  TimePoint get_replacement_deadline(const PendingFrame& pending,
                                     const PendingFrame& replacement) const;
  Duration get_upsampling_time_limit() const;
  Duration predict_decode_duration(const PendingFrame& pending) const;
  std::uint32_t get_omitted_frame_mask(const PendingFrame& pending) const;
  void record_arrival(TimePoint now, const PendingFrame& pending);
  void prepare_job(TimePoint now, PendingFrame& pending);
  int select_units(const PendingFrame& pending, double max_cost);

  Duration clock_offset_{};
  Duration clock_error_{};
  Duration round_trip_time_{};
  std::uint32_t max_point_count_ = 0;
  std::vector<PendingFrame> pending_frames_;  // In increasing capture time.
  TimePoint base_arrival_time_;               // Of the last base layer.
  TimePoint next_decode_time_ = no_timeout;

  bool is_decoding_ = false;
  DecodeJob job_;
  bool is_job_hidden_ = false;  // The next job has the same playout time.
  std::vector<std::shared_ptr<const std::uint8_t[]>> job_storage_;
  DecodedUnits job_units_;
  double job_cost_ = 0;
  double job_unit_cost_ = 0;  // Without upsampling, which is optional.

  DecodedUnits reference_;                        // What the decoder holds.
  std::optional<ClusterTime> last_capture_time_;  // Of the last job.
  TimePoint last_display_time_;
  int last_layer_count_ = 0;  // Of the last job that is displayed.
  std::uint32_t omitted_frame_mask_ =
      0;                               // Bit N: the Nth frame before the last job is not displayed.
  Duration last_advance_{};            // Of the last job, ahead of its nominal playout time.
  SampleWindow<int, 9> layer_counts_;  // Of the last jobs.
  std::optional<ReducedFrame> reduced_frame_;
  FrameIntervalEstimator frame_interval_;
  DecodeTimeModel decode_time_;
  DecodeProbe decode_probe_;
  PlayoutDelay playout_delay_;
};

}  // namespace voxcast
