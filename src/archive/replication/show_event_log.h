#pragma once

#include <set>

#include "archive/stage_history.h"
#include "archive/storage/manifest.h"
#include "archive/storage/segment_store.h"
#include "security/node_signature.h"

namespace voxcast {

// Keeps every ShowEvent both in the manifest and on this node's disk, so that either restores the
// other. Without that, a node that missed a deletion would restore the show into a lost manifest.
//
// A control node can put any tombstone in the manifest. One therefore only hides its show, until
// an archive node that has it from the operator or from its own disk has signed it.
class ShowEventLog {
 public:
  ShowEventLog(Manifest& manifest, SegmentStore& store, DocumentSigner signer)
      : manifest_(manifest), store_(store), signer_(std::move(signer)) {}

  // Adds the commands of current and removed stages, since a checkpoint of the log drops them.
  void set_membership(const Membership& membership);
  // The next synchronize_stage() stores the event.
  void add_event(const ShowEvent& event);
  // Adds each stamp that dates its command earlier than this node knew.
  void add_stamps(const StageName& stage, const std::vector<StageStamp>& stamps);
  // Every command that this node knows has taken effect by now. One that it knew before it had a
  // cluster_time is dated back to that call, but not before Timebase::get_run_start_time().
  void record_time(TimePoint now, std::optional<ClusterTime> cluster_time,
                   ClusterTime run_start_time);
  // Succeeds once the manifest has the event, and this node's disk too. If only the disk fails,
  // the event still takes effect, and synchronize_stage() writes it again.
  Task<Status> commit_event(ShowEvent event);
  Task<Status> delete_show(Show show) {
    return commit_event({std::move(show), ShowEvent::Kind::Deletion});
  }
  Task<Status> synchronize_stage(StageName stage);
  // Whether an authentic deletion that this node has seen contains range.
  bool has_deletion(const IntervalRange& range) const;
  // Returns the events that this node has seen, ordered by interval.
  std::set<ShowEvent> get_events(const StageName& stage) const;
  StageHistory get_history(const StageName& stage,
                           const std::vector<IntervalRange>& recorded_ranges) const;
  // The same two, after reading the manifest. They do not wait for the disk.
  Task<Result<std::vector<ShowEvent>>> fetch_events(StageName stage);
  Task<Result<StageTimeline>> fetch_timeline(StageName stage);
  // Returns the stages of which this node has seen an event.
  std::set<StageName> list_stages() const;

 private:
  struct Stage {
    std::set<ShowEvent> events;
    std::set<ShowEvent> saved_events;
    std::vector<StageStamp> stamps;  // From events, including the exact times of commands.
    std::map<StageCommandId, TimePoint> undated_commands;  // With when this node first knew them.
    std::map<Show, std::string> verified_signatures;
    bool is_loaded = false;
    std::optional<StageRecord> record;
  };

  StageTimeline make_timeline(const StageName& stage, const std::set<ShowEvent>& events) const;
  // Returns the manifest's events without the deletions that lack a valid signature.
  Task<Result<std::set<ShowEvent>>> read_authentic_events(StageName stage);
  Task<Status> publish_event(ShowEvent event);
  Task<Status> save_event(ShowEvent event);

  Manifest& manifest_;
  SegmentStore& store_;
  DocumentSigner signer_;
  std::map<StageName, Stage> stages_;
  bool has_encoder_ = false;
  TaskGroup tasks_;
};

}  // namespace voxcast
