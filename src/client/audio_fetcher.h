#pragma once

#include <cstdint>
#include <optional>

#include "core/time.h"
#include "delivery/sample_window.h"

namespace voxcast {

// Decides when a viewer requests missing audio from a standby relay: once a packet is overdue, and
// only as early as its playout requires. All times are on the cluster's clock.
class AudioFetcher {
 public:
  struct Timing {
    Duration playout_delay{};  // From the capture of a packet until it is concealed.
    Duration round_trip_time{};
  };

  // A fetched packet says nothing about the stream's usual age.
  void add_packet(ClusterTime now, ClusterTime capture_time, bool is_fetched, const Timing& timing);
  // Returns AudioRequest::first_capture_time if a request is due.
  std::optional<ClusterTime> poll_request(ClusterTime now, const Timing& timing);
  // Returns ClusterTime::max() if no request is planned.
  ClusterTime get_request_time() const { return request_time_; }

 private:
  ClusterTime find_missing_packet(ClusterTime now, const Timing& timing) const;
  void schedule_request(ClusterTime now, const Timing& timing);

  SampleWindow<Duration, 64> arrival_ages_;
  std::optional<ClusterTime> newest_capture_time_;
  std::uint64_t received_mask_ = 0;  // Bit N: the Nth packet before the newest has arrived.
  int unanswered_count_ = 0;         // Requests since the last new packet.
  ClusterTime last_request_time_ = ClusterTime::min();
  ClusterTime request_time_ = ClusterTime::max();
};

}  // namespace voxcast
