#pragma once

#include <set>

#include "archive/coverage_index.h"
#include "archive/time_set.h"
#include "cluster/membership.h"

namespace voxcast {

// Less live time than this at the start of an interval may contain no capture.
inline constexpr Duration min_live_duration = 100ms;
// Encoders record for up to this long after a stage has ended.
inline constexpr Duration max_recording_after_end = 2s;
// Longer than a startup, so that every encoder must deny it, and shorter than the step of a
// timebase that restarts.
inline constexpr IntervalIndex open_end_interval_count = 3;

struct TimelinePeriod : StagePeriod {
  // The state may have begun at any time of the period, so the recorders' marks decide.
  bool is_uncertain = false;
  // The recorders' marks may be right although the state is Live: its command had a conflict, or
  // the cluster has lost it.
  bool is_disputed = false;
  bool has_exact_start = true;
  // Unrecorded time at its end, or anywhere if is_uncertain, may precede or follow the real show.
  bool has_estimated_limit = false;
  // If is_uncertain and Live: unrecorded time from this interval on is a gap.
  IntervalIndex first_expected_index = max_interval_index;
  std::size_t command_count = 0;  // Of those that had taken effect for certain.
};

// What only the data of earlier releases needs. See archive/migration/legacy_history.h.
struct LegacyEstimates {
  std::vector<IntervalRange> estimated_starts;  // In order.
  std::optional<StagePeriod> undated_end;
  std::vector<std::pair<ClusterTime, ClusterTime>> open_off_air_periods;
};

// A stage's past states on the cluster timebase. The state is unknown where no period covers a
// time.
struct StageTimeline {
  StageName stage;
  std::vector<TimelinePeriod> periods;       // In order, without overlap.
  std::set<IntervalIndex> boundary_indexes;  // No show continues into one of these intervals.
  // Another show may start in any interval from one of these on.
  std::set<IntervalIndex> uncertain_boundary_indexes;
  TimeSet off_air_time;
  // Captures count as off air here because of an estimate, unless a stamp shows otherwise.
  TimeSet unconfirmed_time;
  // For each command, the command_count of the period that it starts.
  std::map<StageCommandId, std::size_t> command_counts;
  bool has_unobserved_command = false;  // The last estimate may be in the future.
  CoverageIndex dropped_intervals;
  std::vector<IntervalRange> idle_ranges;
  std::vector<IntervalRange> excluded_ranges;  // Deleted or idle.
  LegacyEstimates legacy;

  // Return the period that covers time, or the end of interval index, or null if there is none.
  const TimelinePeriod* find_period(ClusterTime time) const;
  const TimelinePeriod* find_period(IntervalIndex index) const;
  // True if period, which may be null, is uncertain, and the stage may have been live until its
  // real start.
  bool may_hide_live_time(const TimelinePeriod* period) const;
  // Returns the last interval that may belong to the same show as index.
  IntervalIndex find_show_limit(IntervalIndex index) const;
  // Returns what is known to have been captured.
  std::vector<IntervalRange> add_dropped_ranges(
      const std::vector<IntervalRange>& recorded_ranges) const;
};

// Returns the events by which the archive keeps the commands of stage.
std::vector<ShowEvent> list_command_events(const StageRecord& stage);

// record, which may be null, adds the initial state and the commands that events lacks.
StageTimeline make_stage_timeline(const StageName& stage, const std::set<ShowEvent>& events,
                                  const StageRecord* record);

// Returns the first time from time on at which stage can go live without being on air in an
// interval of the previous show. That is time, or the start of the next interval.
ClusterTime find_earliest_live_time(const StageRecord& stage, ClusterTime time);

}  // namespace voxcast
