#pragma once

#include "harness/scenario/metrics/run_context.h"

namespace voxcast {

// The records of one capture time of one stage.
struct TimedFrame {
  int stage_index = 0;
  RunTime capture_time{};
  std::map<StreamId, const FrameTiming*> encoders;
  std::map<std::string_view, const FrameTiming*> relays;  // By name.

  // Returns the record of the encoder whose stream relay received, or null.
  const FrameTiming* find_encoder(const FrameTiming& relay) const {
    const auto match = encoders.find(relay.frame_id.stream_id);
    return match == encoders.end() ? nullptr : match->second;
  }
};

// Joins the nodes' records of the captures within the run, in order of capture time.
std::vector<TimedFrame> join_timed_frames(const RunContext& context);

}  // namespace voxcast
