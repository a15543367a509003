#pragma once

#include "backbone/media_recorder.h"
#include "codec/cues/cue.h"

namespace voxcast {

// Whether the frame at frame_time may carry cue, for a node that knows state. A node that takes the
// stage to be off air may have missed the command that made this frame on air, so it allows only
// the cue's own frame, and no repetition.
inline bool may_carry_cue(const StageStateVersion& state, double frame_rate_hz,
                          ClusterTime frame_time, const Cue& cue) {
  if (is_capture_on_air(state, frame_time)) return is_capture_on_air(state, cue.capture_time);
  // This frame precedes the command in force, so it may have been on air.
  if (frame_time < state.change_time && cue.capture_time >= state.change_time) return false;
  return frame_time - cue.capture_time < from_seconds(1 / frame_rate_hz);
}

}  // namespace voxcast
