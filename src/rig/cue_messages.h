#pragma once

#include <optional>

#include "codec/cues/cue.h"
#include "core/result.h"

// A stage's rigs hold its cues, and send them to each encoder that subscribes.
namespace voxcast {

// On a rig, for operators. It takes a RigCue message, and answers an empty request with the cluster
// time in JSON.
inline constexpr const char* cue_route = "/cues";
inline constexpr Duration max_cue_lead = 1h;

// Checks all but the time.
Status validate_cue(const Cue& cue);

Bytes make_rig_cue_message(const Cue& cue);
std::optional<Cue> parse_rig_cue_message(ByteSpan message);

}  // namespace voxcast
