#include "codec/cues/cue_set.h"

#include <algorithm>

namespace voxcast {

ClusterTime CueSet::Entry::get_expiry_time() const {
  return std::max(end_time, cue.capture_time + min_cue_repetition_duration);
}

bool CueSet::add_cue(const Cue& cue) {
  if (entries_.size() >= max_cue_count || find_entry(cue.id) != nullptr) return false;
  Entry added{cue, cue.capture_time + cue.duration};
  for (Entry& entry : entries_) {
    if (entry.cue.channel != cue.channel) continue;
    if (entry.cue.capture_time <= cue.capture_time) {
      entry.end_time = std::min(entry.end_time, cue.capture_time);
    } else {
      added.end_time = std::min(added.end_time, entry.cue.capture_time);
    }
  }
  const auto get_time = [](const Entry& entry) { return entry.cue.capture_time; };
  entries_.insert(std::ranges::upper_bound(entries_, cue.capture_time, {}, get_time), added);
  return true;
}

void CueSet::remove_expired_cues(ClusterTime time) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.get_expiry_time() < time; });
}

const CueSet::Entry* CueSet::find_entry(std::uint64_t id) const {
  const auto match =
      std::ranges::find(entries_, id, [](const Entry& entry) { return entry.cue.id; });
  return match != entries_.end() ? &*match : nullptr;
}

}  // namespace voxcast
