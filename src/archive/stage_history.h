#pragma once

#include <set>

#include "archive/coverage_index.h"
#include "archive/segment.h"
#include "archive/show.h"
#include "archive/state_change_index.h"
#include "archive/time_set.h"
#include "cluster/membership.h"

namespace voxcast {

// Returns the starts of shows and the finished periods that the record's state changes imply.
std::vector<ShowEvent> derive_show_events(const StageRecord& stage);

// Returns the first time from time on at which stage can go live without being on air in an
// interval of the previous show. That is time, or the start of the next interval.
ClusterTime find_earliest_live_time(StageRecord stage, ClusterTime time);

// What is known of a stage's past states, and the shows that follow from it. The state is unknown
// wherever no period covers a time, as in the recordings of earlier releases.
class StageHistory {
 public:
  // record, which may be null, adds the current state and the changes that events lacks.
  StageHistory(StageName stage, std::set<ShowEvent> events, const StageRecord* record);

  // Returns the last interval that may belong to the same show as index.
  IntervalIndex find_show_limit(IntervalIndex index) const;
  // Returns the ranges of the EstimatedStart events that no other overrides.
  std::vector<IntervalRange> list_estimated_starts() const { return estimated_starts_; }
  // For a caller whose later recorded_ranges include gaps. These must be exact from each estimated
  // start to the first unrecorded interval after its range.
  void resolve_estimated_starts(const std::vector<IntervalRange>& recorded_ranges);
  // An earlier release dated an end directly after the previous change if no node had the cluster
  // time. Returns the time after an end of that release, unless the recording has contradicted it.
  // That time has no gaps or dropouts, but corrects no marks.
  const std::optional<StagePeriod>& get_undated_end() const { return undated_end_; }
  // These discard the undated end if their argument shows that the stage ran after it.
  void check_undated_end(const std::vector<IntervalRange>& recorded_ranges);
  void check_undated_end(const Segment& segment);
  // A show consists of recorded_ranges, which must be in order, and of the stage's live time.
  std::vector<Show> derive_shows(const std::vector<IntervalRange>& recorded_ranges) const;
  std::optional<Show> find_show(const std::vector<IntervalRange>& recorded_ranges,
                                IntervalIndex index) const;
  // Returns the unrecorded live time that is part of a show only if something was captured in it:
  // at the start of a show, longer than max_intervals_between_segments, or at an estimated end.
  // None overlaps a Dropped event.
  std::vector<IntervalRange> list_idle_candidates(
      const std::vector<IntervalRange>& recorded_ranges) const;
  // Returns the parts of dropped_ranges that may have been on air, but that no show includes, since
  // the start or end of their live time is not exact. Adds those within an idle candidate.
  std::vector<IntervalRange> list_hidden_losses(
      const std::vector<IntervalRange>& recorded_ranges,
      const std::vector<IntervalRange>& dropped_ranges) const;
  // Adds the intervals up to current_index that would join show if a spool delivered them.
  IntervalRange extend_to_boundaries(const Show& show, IntervalIndex current_index) const;

  bool has_live_time(const IntervalRange& range) const;
  // The same without the current state.
  bool has_finished_live_time(const IntervalRange& range) const;
  // Returns range without the intervals that are known to be entirely off air.
  std::vector<IntervalRange> remove_off_air_intervals(const IntervalRange& range) const;
  // Returns ranges without the intervals in all of which the stage is known to have been ended.
  std::vector<IntervalRange> remove_ended_intervals(const std::vector<IntervalRange>& ranges) const;
  // Returns the periods with an exact start that overlap [first_time, last_time], in order.
  std::vector<StagePeriod> list_exact_periods(ClusterTime first_time, ClusterTime last_time) const;
  // An off-air state with an exact time lasts until the stage may have gone live again, whatever a
  // recorder has marked. These return true if that covers time, or all of the interval.
  bool is_off_air(ClusterTime time) const;
  bool is_interval_off_air(IntervalIndex index) const;
  // Returns the start and the latest possible end of each off-air period that an estimated change
  // to Live ends. Only the recording shows how long after its estimate that change took effect.
  std::vector<std::pair<ClusterTime, ClusterTime>> list_open_off_air_periods() const {
    return open_off_air_periods_;
  }
  void add_off_air_time(ClusterTime start_time, ClusterTime end_time);
  // Corrects segment.off_air_times, which a node set from the state that it knew when recording.
  void correct_off_air_times(Segment& segment) const;

 private:
  struct Period : StagePeriod {
    // The configured state, or one with an estimated time: start_time is only a lower bound.
    bool is_initial = false;
  };

  // True if the Start at index and one at index - 1 are of the same change. An archive node of
  // 0.1.0 stores the later one when a stage leaves Ended without going live. Reads periods_.
  bool is_duplicate_start(const std::set<ShowEvent>& events, IntervalIndex index) const;
  void find_off_air_time(const StateChangeIndex& changes);
  // Returns the intervals that lie entirely in times.
  CoverageIndex find_intervals(const TimeSet& times) const;
  CoverageIndex find_ended_intervals(bool includes_undated_end) const;
  bool contradicts_undated_end(const IntervalRange& recorded_range) const;
  // Returns boundary_indexes_ and the estimated starts, each at its first unrecorded interval.
  std::set<IntervalIndex> resolve_boundaries(
      const std::vector<IntervalRange>& recorded_ranges) const;
  // For an initial period from first_index on whose change started a show, returns a lower bound of
  // that change's interval. Otherwise returns max_interval_index.
  IntervalIndex find_earliest_start(IntervalIndex first_index) const;
  std::vector<IntervalRange> list_live_ranges(
      const std::vector<IntervalRange>& recorded_ranges) const;
  // Returns what is known to have been captured.
  std::vector<IntervalRange> add_dropped_ranges(
      const std::vector<IntervalRange>& recorded_ranges) const;
  // Returns the period at the end of the interval, or null.
  const Period* find_period(IntervalIndex index) const;
  // True if the start of period, which may be null, is estimated, and the stage may have been live
  // until its real start.
  bool may_hide_live_time(const Period* period) const;
  // Returns the intervals directly after each show whose end is estimated. An encoder that could
  // reach no other node may have captured them, and any number that follow.
  std::vector<IntervalRange> list_open_ends(
      const std::vector<IntervalRange>& captured_ranges) const;

  StageName stage_;
  std::vector<Period> periods_;                  // In order, without overlap.
  std::set<IntervalIndex> boundary_indexes_;     // No show continues into one of these intervals.
  std::vector<IntervalRange> estimated_starts_;  // In order.
  std::optional<StagePeriod> undated_end_;
  TimeSet off_air_time_;
  std::vector<std::pair<ClusterTime, ClusterTime>> open_off_air_periods_;
  CoverageIndex dropped_intervals_;
  std::vector<IntervalRange> excluded_ranges_;  // Deleted or idle.
  bool has_resolved_starts_ = false;            // boundary_indexes_ includes them.
};

}  // namespace voxcast
