#pragma once

#include "archive/segment.h"
#include "archive/stage_timeline.h"
#include "control/log/stage_log.h"

// Converts the events and stage records of earlier releases to a StageTimeline. They have no
// stamps, so the times of some changes must be inferred. The stored data stays unchanged, since a
// spool of such a release may deliver its seconds at any later time.
namespace voxcast {

// Returns the starts of shows and the finished periods that the migrated records of stage imply.
std::vector<ShowEvent> list_legacy_events(const StageRecord& stage);
// For an interval that has just ended. Returns the events that override the wall time of a command
// that is later than that, since it was dated by a clock that is ahead.
std::vector<ShowEvent> list_wall_time_overrides(const std::set<ShowEvent>& events,
                                                IntervalIndex current_index);

// Adds the time before the first command of log, which ends with the migrated or the initial state.
// record may be null.
void add_legacy_history(StageTimeline& timeline, std::set<ShowEvent> events, const StageLog& log,
                        const StageRecord* record);
void limit_legacy_estimates(LegacyEstimates& estimates, ClusterTime first_command_time);

// Returns the ranges in which the recorded_ranges of resolve_legacy_estimates() must be exact, each
// up to the first unrecorded interval after it.
std::vector<IntervalRange> list_estimated_ranges(const StageTimeline& timeline);
// Places each estimated start at its first unrecorded interval, and calls check_undated_end().
void resolve_legacy_estimates(StageTimeline& timeline,
                              const std::vector<IntervalRange>& recorded_ranges);
// Release 0.1.0 dated an end directly after the previous change if no node had the cluster time.
// The time after such an end has no gaps or dropouts, but corrects no marks. Returns its intervals.
std::optional<IntervalRange> find_undated_range(const StageTimeline& timeline);
// Both discard the end of find_undated_range() if recorded_ranges or segment shows that the stage
// ran after it.
void check_undated_end(StageTimeline& timeline, const std::vector<IntervalRange>& recorded_ranges);
void check_undated_end(StageTimeline& timeline, const Segment& segment);

}  // namespace voxcast
