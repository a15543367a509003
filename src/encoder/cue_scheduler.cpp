#include "encoder/cue_scheduler.h"

#include <algorithm>

#include "backbone/cue_gate.h"
#include "codec/cues/cue_trailer.h"

namespace voxcast {
namespace {

// Exceeds the frames that a pipeline holds.
constexpr std::size_t max_started_frame_count = 256;

}  // namespace

std::size_t CueScheduler::start_frame(const StageStateVersion& state, double frame_rate_hz,
                                      ClusterTime frame_time) {
  cues_.remove_expired_cues(frame_time);
  std::vector<CueSet::Entry*> entries;
  for (CueSet::Entry& entry : cues_.get_entries()) {
    if (entry.cue.capture_time > frame_time + from_seconds(0.5 / frame_rate_hz)) break;
    if (may_carry_cue(state, frame_rate_hz, frame_time, entry.cue)) entries.push_back(&entry);
  }
  if (entries.empty()) return 0;
  std::ranges::stable_sort(entries, {}, &CueSet::Entry::send_time);
  std::vector<Cue> cues;
  for (const CueSet::Entry* entry : entries) {
    cues.push_back(entry->cue);
    if (compute_trailer_size(cues) > max_cue_trailer_size) {
      entries.resize(cues.size() - 1);
      break;
    }
  }
  // A viewer relies on the order of the set, also among cues with one capture time.
  std::ranges::sort(entries);
  cues.clear();
  for (CueSet::Entry* entry : entries) {
    entry->send_time = frame_time;
    cues.push_back(entry->cue);
  }
  if (started_frames_.size() == max_started_frame_count) started_frames_.pop_front();
  return compute_trailer_size(started_frames_.emplace_back(frame_time, std::move(cues)).second);
}

SharedLayer CueScheduler::attach_cues(SharedLayer layer) {
  if (layer->layer_index != 0) return layer;
  const ClusterTime frame_time = layer->frame_id.capture_time;
  for (; !started_frames_.empty() && started_frames_.front().first <= frame_time;
       started_frames_.pop_front()) {
    const auto& [time, cues] = started_frames_.front();
    if (time == frame_time) layer = replace_cues(*layer, cues);
  }
  return layer;
}

}  // namespace voxcast
