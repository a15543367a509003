#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "client/display_gate.h"
#include "codec/cues/cue_set.h"

namespace voxcast {

struct ReceivedCue {
  Cue cue;
  ClusterTime end_time;      // Of its effect, as far as the later cues are known.
  bool is_replaced = false;  // A later cue of its channel has been received.
};

// Increases with each seek and stage switch.
inline std::uint32_t get_playback_epoch(const ScheduledFrame& frame) {
  return frame.seek_count + frame.stage_switch_count;
}

// Turns the repeated cues of a viewer's frames into one ReceivedCue for each. Of the cues before
// the first frame of a playback epoch, only those that are still in effect count.
class CueTracker {
 public:
  // Returns the frame's new cues, by capture time.
  std::vector<ReceivedCue> add_frame(const ScheduledFrame& frame, ByteSpan base_layer_payload);

 private:
  CueSet cues_;
  std::optional<std::uint32_t> playback_epoch_;
  ClusterTime start_time_;  // Of the epoch's first frame.
};

}  // namespace voxcast
