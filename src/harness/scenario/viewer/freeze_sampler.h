#pragma once

#include "client/viewer_client.h"
#include "harness/scenario/record/run_record.h"

namespace voxcast {

// Records what a viewer received, and the state of its sessions, once a second while it displays no
// frame. It adds no timeout, so a sample is taken at the first input after it is due.
class FreezeSampler {
 public:
  static constexpr Duration sample_interval = 1s;

  FreezeSampler(RunTime now, const ViewerClient& client, std::vector<FreezeSample>& samples)
      : client_(client), samples_(samples), frame_time_(now), sample_time_(now) {}

  void record_message(ByteSpan message);
  void record_connection() { ++counts_.connected_count; }
  void record_closure() { ++counts_.closed_count; }
  void record_refused_handshake() { ++counts_.refused_handshake_count; }
  // Call when a frame is displayed, and when a suspended viewer resumes.
  void restart_interval(RunTime now);
  // local_time is now on the client's clock.
  void take_due_sample(RunTime now, TimePoint local_time);

 private:
  // Since the last frame or sample.
  struct Counts {
    int media_count = 0;
    int control_count = 0;
    int connected_count = 0;
    int closed_count = 0;
    int refused_handshake_count = 0;
    int refusal_count = 0;
    JoinResult last_refusal = JoinResult::Full;  // Requires refusal_count.
  };

  FreezeCause find_cause() const;
  std::string describe_state(TimePoint local_time) const;

  const ViewerClient& client_;
  std::vector<FreezeSample>& samples_;
  RunTime frame_time_;
  RunTime sample_time_;
  Counts counts_;
  std::uint64_t decoded_frame_count_ = 0;  // At sample_time_.
};

}  // namespace voxcast
