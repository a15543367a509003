#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "codec/cues/cue_set.h"
#include "codec/encoded_frame.h"
#include "protocol/node_messages.h"

namespace voxcast {

// Chooses the cues of each base layer of one stage. A cue starts with the frame nearest to its
// time. While the cues in force exceed one trailer, new ones go first and the others take turns.
class CueScheduler {
 public:
  void add_cue(const Cue& cue) { cues_.add_cue(cue); }
  // Call before a frame is encoded. Returns the bytes that its base layer must leave for its cues.
  std::size_t start_frame(const StageStateVersion& state, double frame_rate_hz,
                          ClusterTime frame_time);
  // Returns layer itself, or a copy of a base layer with the cues of its frame.
  SharedLayer attach_cues(SharedLayer layer);

 private:
  CueSet cues_;
  std::deque<std::pair<ClusterTime, std::vector<Cue>>> started_frames_;  // Those with cues.
};

}  // namespace voxcast
