#include "client/cue_tracker.h"

#include <algorithm>
#include <utility>

#include "codec/cues/cue_trailer.h"

namespace voxcast {
namespace {

// An encoder repeats a cue for longer if it learns late of the next one.
constexpr Duration expiry_margin = 3s;
// A cue this close before the first frame belongs to that frame.
constexpr Duration start_tolerance = 17ms;

}  // namespace

std::vector<ReceivedCue> CueTracker::add_frame(const ScheduledFrame& frame, ByteSpan payload) {
  const ClusterTime frame_time = frame.frame_id.capture_time;
  if (std::exchange(playback_epoch_, get_playback_epoch(frame)) != get_playback_epoch(frame)) {
    cues_ = {};
    start_time_ = frame_time - start_tolerance;
  }
  cues_.remove_expired_cues(frame_time - expiry_margin);
  std::vector<Cue> new_cues;
  for (Cue& cue : read_cues(payload)) {
    if (cues_.add_cue(cue)) new_cues.push_back(std::move(cue));
  }
  std::vector<ReceivedCue> received;
  const std::vector<CueSet::Entry>& entries = cues_.get_entries();
  for (Cue& cue : new_cues) {
    const CueSet::Entry* entry = cues_.find_entry(cue.id);
    if (cue.capture_time < start_time_ && entry->end_time <= frame_time) continue;
    const bool is_replaced =
        std::any_of(entry + 1, entries.data() + entries.size(),
                    [&](const CueSet::Entry& later) { return later.cue.channel == cue.channel; });
    received.push_back({std::move(cue), entry->end_time, is_replaced});
  }
  return received;
}

}  // namespace voxcast
