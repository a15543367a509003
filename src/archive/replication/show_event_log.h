#pragma once

#include <set>

#include "archive/storage/manifest.h"
#include "archive/storage/segment_store.h"

namespace voxcast {

// Keeps every ShowEvent both in the manifest and on this node's disk, so that either restores the
// other. Without that, a node that missed a deletion would restore the show into a lost manifest.
class ShowEventLog {
 public:
  ShowEventLog(Manifest& manifest, SegmentStore& store) : manifest_(manifest), store_(store) {}

  // The next synchronize_stage() stores the event.
  void add_event(const ShowEvent& event) { stages_[event.range.stage].events.insert(event); }
  // Succeeds once the manifest has the tombstone, and this node's disk too unless it is full.
  Task<Status> delete_show(Show show);
  Task<Status> synchronize_stage(StageName stage);
  // Returns the events that this node has seen, ordered by interval.
  std::set<ShowEvent> get_events(const StageName& stage) const;
  // The same, after reading the manifest. It does not wait for the disk.
  Task<Result<std::set<ShowEvent>>> fetch_events(StageName stage);

 private:
  struct Stage {
    std::set<ShowEvent> events;
    std::set<ShowEvent> saved_events;
    bool is_loaded = false;
  };

  Task<Status> save_event(ShowEvent event);

  Manifest& manifest_;
  SegmentStore& store_;
  std::map<StageName, Stage> stages_;
};

}  // namespace voxcast
