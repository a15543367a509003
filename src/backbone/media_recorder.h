#pragma once

#include <variant>

#include "codec/encoded_frame.h"
#include "core/audio_packet.h"
#include "protocol/node_messages.h"

namespace voxcast {

// Whether the audience receives a capture while the stage has this state.
inline bool is_capture_on_air(const StageStateVersion& state, ClusterTime capture_time) {
  return state.state == StageState::Live && capture_time >= state.change_time;
}

struct RecordedMedia {
  StageName stage;
  ClusterTime publish_time;
  bool is_on_air = true;
  std::variant<SharedLayer, AudioPacket> content;
  StageCommandId command_id = 0;  // See StageStateVersion::make_stamp().
};

// Receives all that an encoder node publishes. A call must not block.
class MediaRecorder {
 public:
  virtual ~MediaRecorder() = default;
  // now is media.publish_time on this machine's clock.
  virtual void record_media(TimePoint now, RecordedMedia media) = 0;
  // The node runs stage at time, so it records whatever the rigs send.
  virtual void record_uptime(const StageName& stage, ClusterTime time) = 0;
  // Returns when the archive last reported a second of stage that it had recorded from a
  // subscription rather than backfilled, or TimePoint::min().
  virtual TimePoint get_live_report_time(const StageName& stage) const = 0;
};

}  // namespace voxcast
