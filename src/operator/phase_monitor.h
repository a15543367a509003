#pragma once

#include <deque>

#include <nlohmann/json_fwd.hpp>

#include "cluster/membership.h"
#include "timing/frame_phases.h"
#include "timing/timing_poller.h"

namespace voxcast {

// Follows the phases of each stage's frames, from the timings of its encoders and of some relays.
class PhaseMonitor {
 public:
  // Bounds the monitor's work. A larger cluster is sampled, and the sample changes each minute.
  static constexpr std::size_t max_relay_count = 32;
  static constexpr std::size_t window_poll_count = 10;

  // http_client has an operator's certificate.
  explicit PhaseMonitor(HttpClient& http_client) : poller_(http_client) {}

  // Call about once a second. It evaluates the responses since the last call, and sends requests.
  void poll_nodes(TimePoint now, const Membership& membership);

  // Returns an array with name, title, mean_seconds, p50_seconds and p99_seconds of each phase,
  // over the last window_poll_count polls. It is empty if no viewer has reported in that time.
  nlohmann::json describe_phases(const StageName& stage) const;
  // Returns the Prometheus histogram voxcast_frame_phase_seconds.
  std::string format_metrics() const;

 private:
  struct StagePhases {
    std::deque<PhaseHistograms> window;  // By poll.
    PhaseHistograms totals;
  };
  struct PolledFrame {
    std::uint64_t poll_index = 0;
    FrameTiming timing;
  };

  void join_frames(const Membership& membership);

  TimingPoller poller_;
  std::uint64_t poll_index_ = 0;
  std::map<FrameId, PolledFrame> encoder_frames_;
  std::vector<PolledFrame> relay_frames_;  // Those that await their encoder's record.
  std::map<StageName, StagePhases> stages_;
};

}  // namespace voxcast
