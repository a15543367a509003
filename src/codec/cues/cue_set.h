#pragma once

#include <cstdint>
#include <vector>

#include "codec/cues/cue.h"

namespace voxcast {

// The cues that are yet to come, in effect or still being repeated.
class CueSet {
 public:
  static constexpr std::size_t max_cue_count = 1024;

  struct Entry {
    Cue cue;
    ClusterTime end_time;  // Of its effect.
    // For an encoder: the last frame that carried it.
    ClusterTime send_time = ClusterTime::min();

    ClusterTime get_expiry_time() const;
  };

  // Returns false if the set has a cue with this id, or is full.
  bool add_cue(const Cue& cue);
  // Removes the entries that expired before time.
  void remove_expired_cues(ClusterTime time);
  const Entry* find_entry(std::uint64_t id) const;
  // By capture time. Cues with the same time are in the order of their addition.
  std::vector<Entry>& get_entries() { return entries_; }
  const std::vector<Entry>& get_entries() const { return entries_; }

 private:
  std::vector<Entry> entries_;
};

}  // namespace voxcast
