#pragma once

#include <map>

#include "delivery/sample_window.h"
#include "relay/viewers/viewer_session.h"

namespace voxcast {

// Measures how late and how lossy a shard's delivery is, for SessionStatus::delivery_age. A frame's
// age includes the delay of the parents and the stalls of this thread.
class DeliveryMonitor {
 public:
  // age is that of a base layer when this thread gets it.
  void add_frame(TimePoint now, StageId stage_id, Duration age);
  // The same for an audio packet.
  void add_audio(TimePoint now, StageId stage_id, Duration age);
  void remove_stage(StageId stage_id) { stages_.erase(stage_id); }
  // Call at least once a second. Reads each session's sender_status.
  void measure_loss(TimePoint now, const SessionMap& sessions);
  Duration get_delivery_age(TimePoint now, StageId stage_id) const;
  // Returns the value of SessionStatus::frame_jitter.
  Duration get_frame_jitter(StageId stage_id) const;

 private:
  static constexpr std::size_t window_frame_count = 128;

  struct Stage {
    SampleWindow<Duration, window_frame_count> ages;
    TimePoint expiry_time = TimePoint::min();
    // About the same time as ages covers, with two sources.
    SampleWindow<Duration, 3 * window_frame_count> audio_ages;
    TimePoint audio_expiry_time = TimePoint::min();
  };
  struct PacketCounts {
    std::uint64_t reported_count = 0;
    std::uint64_t lost_count = 0;
  };

  std::map<StageId, Stage> stages_;
  boost::unordered_flat_map<ConnectionId, PacketCounts> packet_counts_;  // At the last measurement.
  TimePoint next_loss_time_ = TimePoint::min();
  double shared_loss_ = 0;  // The fraction that three quarters of the streams lose.
  TimePoint loss_expiry_time_ = TimePoint::min();
};

}  // namespace voxcast
