#pragma once

#include <set>

#include "archive/segment.h"
#include "archive/show.h"
#include "cluster/membership.h"

namespace voxcast {

// Returns the starts of shows and the finished periods that the record's state changes imply.
std::vector<ShowEvent> derive_show_events(const StageRecord& stage);

// What is known of a stage's past states, and the shows that follow from it. The state is unknown
// wherever no period covers a time, as in the recordings of earlier releases.
class StageHistory {
 public:
  // record, which may be null, adds the current state and the changes that events lacks.
  StageHistory(StageName stage, std::set<ShowEvent> events, const StageRecord* record);

  // Returns the last interval that may belong to the same show as index.
  IntervalIndex find_show_limit(IntervalIndex index) const;
  std::set<IntervalIndex> list_estimated_starts() const { return estimated_start_indexes_; }
  // For a caller whose recorded_ranges include gaps. unrecorded_index is the first interval without
  // a segment from start_index on.
  void resolve_estimated_start(IntervalIndex start_index, IntervalIndex unrecorded_index);
  // A show consists of recorded_ranges, which must be in order, and of the stage's live time.
  std::vector<Show> derive_shows(const std::vector<IntervalRange>& recorded_ranges) const;
  std::optional<Show> find_show(const std::vector<IntervalRange>& recorded_ranges,
                                IntervalIndex index) const;
  // Returns the unrecorded live time that is part of a show only if something was captured in it:
  // at the start of a show, or longer than max_intervals_between_segments.
  std::vector<IntervalRange> list_idle_candidates(
      const std::vector<IntervalRange>& recorded_ranges) const;
  // Adds the intervals up to current_index that would join show if a spool delivered them.
  IntervalRange extend_to_boundaries(const Show& show, IntervalIndex current_index) const;

  bool has_live_time(const IntervalRange& range) const;
  // The same without the current state.
  bool has_finished_live_time(const IntervalRange& range) const;
  // Returns range without the intervals that are known to be entirely off air.
  std::vector<IntervalRange> remove_off_air_intervals(const IntervalRange& range) const;
  // Corrects segment.off_air_times, which a node set from the state that it knew when recording.
  void correct_off_air_times(Segment& segment) const;

 private:
  struct Period : StagePeriod {
    // The configured state, or one with an estimated time: start_time is only a lower bound.
    bool is_initial = false;
  };

  // Returns boundary_indexes_ and the estimated starts, each at its first unrecorded interval.
  std::set<IntervalIndex> resolve_boundaries(
      const std::vector<IntervalRange>& recorded_ranges) const;
  std::vector<IntervalRange> list_live_ranges(
      const std::vector<IntervalRange>& recorded_ranges) const;

  StageName stage_;
  std::vector<Period> periods_;               // In order, without overlap.
  std::set<IntervalIndex> boundary_indexes_;  // No show continues into one of these intervals.
  std::set<IntervalIndex> estimated_start_indexes_;
  std::vector<IntervalRange> excluded_ranges_;  // Deleted or idle.
};

}  // namespace voxcast
