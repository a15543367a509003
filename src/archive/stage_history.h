#pragma once

#include "archive/segment.h"
#include "archive/stage_timeline.h"

namespace voxcast {

// The shows, gaps and off-air captures that follow from a stage's timeline and its recording.
class StageHistory {
 public:
  explicit StageHistory(StageTimeline timeline) : timeline_(std::move(timeline)) {}

  const StageTimeline& get_timeline() const { return timeline_; }
  IntervalIndex find_show_limit(IntervalIndex index) const {
    return timeline_.find_show_limit(index);
  }
  // A show consists of recorded_ranges, which must be in order, and of the stage's live time.
  std::vector<Show> derive_shows(const std::vector<IntervalRange>& recorded_ranges) const;
  std::optional<Show> find_show(const std::vector<IntervalRange>& recorded_ranges,
                                IntervalIndex index) const;
  // Returns the unrecorded live time that is part of a show only if something was captured in it:
  // at the start of a show, longer than max_intervals_between_segments, or next to a command
  // without an exact time. None overlaps a Dropped event.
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
  // Returns ranges without the intervals in all of which the stage was ended or idle.
  std::vector<IntervalRange> remove_ended_intervals(const std::vector<IntervalRange>& ranges) const;
  // Returns the periods with a certain state that overlap [first_time, last_time], in order.
  std::vector<TimelinePeriod> list_certain_periods(ClusterTime first_time,
                                                   ClusterTime last_time) const;
  // Returns the times next to commands without an exact time in which nothing was due.
  std::vector<StagePeriod> list_idle_periods() const;
  // These return true if an off-air command covers time, or all of the interval, whatever a
  // recorder has marked.
  bool is_off_air(ClusterTime time) const;
  bool is_interval_off_air(IntervalIndex index) const;
  // True if is_off_air() depends on the estimated time of a command.
  bool is_unconfirmed(ClusterTime time) const;
  // Corrects segment.off_air_times, which a node set from the state that it knew when recording.
  // For the same reason, it removes the off-air cues that on-air frames repeat.
  void correct_off_air_times(Segment& segment) const;

 private:
  // Returns the intervals that lie entirely in times.
  CoverageIndex find_intervals(const TimeSet& times) const;
  CoverageIndex find_ended_intervals() const;
  std::vector<IntervalRange> list_live_ranges(
      const std::vector<IntervalRange>& recorded_ranges) const;
  // Returns the intervals directly after each show whose end is uncertain. An encoder that could
  // reach no other node may have captured them, and any number that follow.
  std::vector<IntervalRange> list_open_ends(
      const std::vector<IntervalRange>& captured_ranges) const;
  std::vector<IntervalRange> list_parts_at_estimated_limits(const IntervalRange& gap) const;

  StageTimeline timeline_;
};

}  // namespace voxcast
