#pragma once

#include <atomic>
#include <functional>

#include "config/credential_directory.h"

#include "replay/archive_reader.h"
#include "replay/segment_player.h"

namespace voxcast {

struct RebroadcastOptions {
  StageName target_stage;
  NodeName rig_name = rebroadcast_certificate_name;
  std::string host = "127.0.0.1";  // Where the encoders reach this process.
  std::uint16_t port = 0;          // 0 selects a free one.
  bool includes_off_air = false;
  // Called on another thread, once an encoder has subscribed.
  std::function<void()> handle_start;
};

// Serves a recorded range as a rig of the target stage, in real time, until its end or a signal. A
// stage that is new or has ended goes live, and ends with the recording.
Status rebroadcast_show(OperatorClient& client, const ReplayRange& range,
                        const RebroadcastOptions& options);

// Returns the target stage with the settings of the source, even if that is removed. A target that
// configured lists keeps its own settings. A new target is ended.
StageRecord make_target_stage(const Membership& membership, const Membership& configured,
                              const StageName& source_name, const StageName& target_name);

// Returns once player has played the range, or is_interrupted is set.
Status feed_player(OperatorClient& client, const ReplayRange& range, bool includes_off_air,
                   SegmentPlayer& player, const std::atomic<bool>& is_interrupted);

}  // namespace voxcast
