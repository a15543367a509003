#include "archive/migration/legacy_history.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "archive/migration/state_change_index.h"
#include "control/migration/stage_migration.h"

namespace voxcast {
namespace {

// A connected encoder learns of a state change within this time.
constexpr Duration max_state_change_delay = 1s;
// An encoder that missed an end records from its restart until it learns of it.
constexpr Duration max_recording_after_restart = 10s;
// An earlier release added 1 us for each command without a cluster time.
constexpr Duration max_undated_change_distance = 1ms;

// What is captured just after a stage has ended belongs to the show that ended, and a rehearsal to
// the show that follows it. The interval of the change goes to the show that is on air in it, and
// to the new show if the stage was ended when the interval began.
ShowEvent make_show_start(const StageName& stage, const ShowBoundary& boundary,
                          bool was_ended_earlier) {
  const bool owns_interval = was_ended_earlier || boundary.start_time == boundary.end_time;
  const IntervalIndex index = get_interval_index(boundary.end_time) + (owns_interval ? 0 : 1);
  return {{stage, index, index}, ShowEvent::Kind::Start};
}

// A removal has no cluster time, and is put directly after its predecessor. Earlier releases dated
// commands in the same way, and kept no predecessor that would show it. The state is unknown from
// then until the next change.
bool is_undated(const std::vector<StageStateChange>& changes, std::size_t index) {
  if (index == 0) return changes[0].follows_gap;
  return changes[index].accuracy == TimeAccuracy::Exact &&
         changes[index].time == changes[index - 1].time + 1us;
}

// Its start_time is zero unless the time of change is exact.
StagePeriod make_period(const StageStateChange& change, ClusterTime end_time) {
  return {change.accuracy == TimeAccuracy::Exact ? change.time : ClusterTime(), end_time,
          change.state};
}

ShowEvent make_period_event(const StageName& stage, const StagePeriod& period) {
  return {{stage, get_interval_index(period.start_time), get_interval_index(period.end_time)},
          ShowEvent::Kind::Period,
          period};
}

// Returns true if time is estimated, or if its change may have seemed to follow an estimated one.
bool depends_on_estimate(const std::vector<StageStateChange>& changes, ClusterTime time) {
  const auto next = std::ranges::upper_bound(changes, time, {}, &StageStateChange::time);
  if (next == changes.begin()) return false;
  const auto change = std::prev(next);
  // Any other time is that of a missing change, or has been extrapolated from an estimated one.
  if (change->time != time)
    return change->accuracy != TimeAccuracy::Exact && (next == changes.end() || !next->follows_gap);
  return change->accuracy != TimeAccuracy::Exact ||
         (change != changes.begin() && std::prev(change)->accuracy == TimeAccuracy::Superseded);
}

// Returns the interval of an estimated change by the control node's wall clock, or 0 if a later
// change shows that this clock was ahead. A restarted timebase is not behind a correct wall clock.
IntervalIndex get_wall_time_index(const std::vector<StageStateChange>& changes, std::size_t index) {
  const ClusterTime wall_time{Duration(std::max<std::int64_t>(changes[index].command_id, 0))};
  while (++index < changes.size()) {
    if (changes[index].accuracy == TimeAccuracy::Exact && changes[index].time < wall_time) return 0;
  }
  return std::min(get_interval_index(wall_time), max_interval_index);
}

std::vector<ShowEvent> derive_show_events(const LegacyStageRecord& stage) {
  std::vector<ShowEvent> events;
  std::vector<StageStateChange> changes = list_state_changes(stage);
  const bool has_estimated_boundary = depends_on_estimate(changes, stage.show.end_time);
  std::erase_if(changes, [](const StageStateChange& change) {
    return change.accuracy == TimeAccuracy::Superseded;
  });
  ShowBoundary boundary;
  ClusterTime last_start_time;
  ClusterTime state_entry_time;  // Of the first of consecutive changes to previous.state.
  for (std::size_t index = 1; index < changes.size(); ++index) {
    const StageStateChange& previous = changes[index - 1];
    const StageStateChange& change = changes[index];
    if (index == 1 || previous.follows_gap || changes[index - 2].state != previous.state)
      state_entry_time = previous.time;
    // Stores an estimated change as an empty period. A change to Live is always stored, since a
    // restored record may lack it. An off-air change after a gap in the history is not, since it
    // does not prove that the stage stayed off air during the gap.
    if (change.accuracy == TimeAccuracy::Estimated &&
        (change.state == StageState::Live || !change.follows_gap))
      events.push_back(make_period_event(stage.name, {change.time, change.time, change.state}));
    if (change.follows_gap) {
      boundary = {};
      continue;
    }
    boundary.record_change(previous.state, change.state, change.time);
    if (change.state != StageState::Ended && boundary.end_time == change.time) {
      last_start_time = change.time;
      events.push_back(make_show_start(
          stage.name, boundary,
          previous.state == StageState::Ended &&
              get_interval_index(state_entry_time) < get_interval_index(change.time)));
      // Any time after the recording of an exact end separates the shows.
      if (change.accuracy != TimeAccuracy::Exact &&
          (previous.state != StageState::Ended || previous.accuracy != TimeAccuracy::Exact ||
           get_interval_index(change.time) <=
               get_interval_index(state_entry_time + max_recording_after_end))) {
        ShowEvent& event = events.back();
        event.kind = ShowEvent::Kind::EstimatedStart;
        event.range.last_interval_index =
            std::max(event.range.first_interval_index, get_wall_time_index(changes, index));
      }
    }
    if (is_undated(changes, index - 1) || is_undated(changes, index)) continue;
    events.push_back(make_period_event(stage.name, make_period(previous, change.time)));
  }
  // A record of an earlier release has a boundary, but not the change that led to it.
  if (stage.state != StageState::Ended && stage.show.end_time > ClusterTime() &&
      stage.show.end_time != last_start_time && !has_estimated_boundary)
    events.push_back(make_show_start(stage.name, stage.show, false));
  return events;
}

// True if the Start at index and one at index - 1 are of the same change. An archive node of 0.1.0
// stores the later one when a stage leaves Ended without going live.
bool is_duplicate_start(const StageTimeline& timeline, const std::set<ShowEvent>& events,
                        IntervalIndex index) {
  const std::vector<TimelinePeriod>& periods = timeline.periods;
  if (index == 0 ||
      !events.contains({{timeline.stage, index - 1, index - 1}, ShowEvent::Kind::Start}))
    return false;
  const ClusterTime time = get_interval_start(index - 1);
  auto first = std::ranges::upper_bound(periods, time, {}, &TimelinePeriod::end_time);
  // An end that 0.1.0 commanded has no period.
  if (first != periods.end() && first->state == StageState::Ended && first->start_time < time)
    ++first;
  if (first == periods.end() || get_interval_index(first->start_time) != index - 1 ||
      first->state == StageState::Live)
    return false;
  // Exact periods must show that no later change in either interval ended or started a show.
  for (auto period = first; period != periods.end(); ++period) {
    if (period->is_uncertain || period->state == StageState::Ended) return false;
    if (period != first &&
        (period->start_time != period[-1].end_time || period->state == StageState::Rehearsal))
      return false;
    if (period->end_time > get_interval_start(index + 1)) return true;
  }
  return false;
}

// An off-air state with an exact time lasts until the stage may have gone live again.
void find_off_air_time(StageTimeline& timeline, const StateChangeIndex& changes) {
  ClusterTime next_start_time = ClusterTime::max();  // Of an exact period.
  for (const TimelinePeriod& period : timeline.periods | std::views::reverse) {
    if (period.is_uncertain) continue;
    if (period.state != StageState::Live && period.end_time != next_start_time) {
      const auto [end_time, is_estimated] = changes.find_earliest_live_time(period.end_time);
      timeline.unconfirmed_time +=
          make_time_span(period.end_time, std::min(end_time, next_start_time));
      if (is_estimated && end_time < next_start_time)
        timeline.legacy.open_off_air_periods.emplace_back(period.start_time, next_start_time);
    }
    if (period.state != StageState::Live)
      timeline.off_air_time += make_time_span(period.start_time, period.end_time);
    next_start_time = period.start_time;
  }
  timeline.off_air_time += timeline.unconfirmed_time;
}

// For an uncertain period from first_index on whose change started a show, returns a lower bound of
// that change's interval. Otherwise returns max_interval_index.
IntervalIndex find_earliest_start(const StageTimeline& timeline, IntervalIndex first_index) {
  // An uncertain period that starts a show begins in the interval after its Start event.
  if (first_index > 1 && timeline.boundary_indexes.contains(first_index - 1)) return first_index;
  for (const IntervalRange& start : timeline.legacy.estimated_starts) {
    if (start.first_interval_index == first_index && start.count_intervals() > 1)
      return start.last_interval_index;
  }
  return max_interval_index;
}

// Returns the event that overrides the wall time of an EstimatedStart.
ShowEvent remove_wall_time(ShowEvent event) {
  event.range.last_interval_index = event.range.first_interval_index;
  return event;
}

// Returns the unfinished period of record, unless its start is unknown.
std::optional<StagePeriod> find_last_period(const LegacyStageRecord& record) {
  const std::vector<StageStateChange> changes = list_state_changes(record);
  // A node without the cluster time did not update state_change_time, so an exact change with
  // another time has no known start. An estimated change never matches state_change_time.
  if ((changes.back().time != record.state_change_time &&
       changes.back().accuracy == TimeAccuracy::Exact) ||
      is_undated(changes, changes.size() - 1))
    return std::nullopt;
  return make_period(changes.back(), ClusterTime::max());
}

std::optional<StagePeriod> find_undated_end(const LegacyStageRecord& record) {
  const std::vector<StageStateChange> changes = list_state_changes(record);
  if (!is_undated(changes, 0) || changes[0].state != StageState::Ended ||
      changes[0].time <= ClusterTime(max_undated_change_distance) ||
      std::chrono::abs(changes[0].time - record.show.start_time) <= max_undated_change_distance)
    return std::nullopt;
  return StagePeriod{changes[0].time, changes.size() > 1 ? changes[1].time : ClusterTime::max()};
}

// Adds periods to timeline. change_times has the times at which an initial or estimated state may
// have begun.
void add_periods(StageTimeline& timeline, const std::set<StagePeriod>& periods,
                 std::set<ClusterTime> change_times) {
  StateChangeIndex state_changes;
  for (const StagePeriod& period : periods) {
    state_changes.add_period(period);
    if (period.start_time != period.end_time) change_times.insert(period.end_time);
  }
  // A cluster that was restored from a backup is in its initial state again after earlier changes.
  std::vector<TimelinePeriod>& added_periods = timeline.periods;
  for (const StagePeriod& period : periods) {
    if (period.start_time < ClusterTime() || period.end_time <= period.start_time) continue;
    TimelinePeriod& added =
        added_periods.emplace_back(TimelinePeriod{period, period.start_time == ClusterTime()});
    if (added.is_uncertain)
      added.start_time = *std::prev(change_times.lower_bound(period.end_time));
    if (added.state == StageState::Live) state_changes.add_live_start(added.start_time);
  }
  // A record that was rolled back lacks changes, so the shortest period from each time counts.
  std::ranges::sort(added_periods, {}, [](const TimelinePeriod& period) {
    return std::tuple(period.start_time, period.is_uncertain, period.end_time);
  });
  added_periods.erase(std::ranges::unique(added_periods, {}, &TimelinePeriod::start_time).begin(),
                      added_periods.end());
  for (std::size_t index = 1; index < added_periods.size(); ++index) {
    ClusterTime& end_time = added_periods[index - 1].end_time;
    end_time = std::min(end_time, added_periods[index].start_time);
  }
  find_off_air_time(timeline, state_changes);
}

// Returns the record that was current before the first other command of log, if that is known.
std::optional<LegacyStageRecord> find_last_record(const StageLog& log, const StageRecord* record) {
  const std::vector<LegacyStageRecord> records = list_legacy_records(log);
  if (!records.empty())
    return records.back().is_removed ? std::nullopt : std::optional(records.back());
  if (!log.get_entries().empty()) {
    const StageEntry& first = log.get_entries().front();
    if (!first.parents.empty()) return std::nullopt;
    return LegacyStageRecord{{.state = first.command.previous_state}};
  }
  if (record == nullptr) return std::nullopt;
  return LegacyStageRecord{*record};
}

}  // namespace

std::vector<ShowEvent> list_legacy_events(const StageRecord& stage) {
  std::vector<ShowEvent> events;
  for (const LegacyStageRecord& record : list_legacy_records(get_stage_log(stage.log)))
    std::ranges::move(derive_show_events(record), std::back_inserter(events));
  return events;
}

std::vector<ShowEvent> list_wall_time_overrides(const std::set<ShowEvent>& events,
                                                IntervalIndex current_index) {
  std::vector<ShowEvent> overrides;
  for (const ShowEvent& event : events) {
    if (event.kind == ShowEvent::Kind::EstimatedStart &&
        event.range.last_interval_index > current_index)
      overrides.push_back(remove_wall_time(event));
  }
  return overrides;
}

void add_legacy_history(StageTimeline& timeline, std::set<ShowEvent> events, const StageLog& log,
                        const StageRecord* record) {
  using Kind = ShowEvent::Kind;
  std::set<StagePeriod> periods;
  if (std::optional<LegacyStageRecord> last_record = find_last_record(log, record)) {
    last_record->name = timeline.stage;
    std::ranges::move(derive_show_events(*last_record), std::inserter(events, events.end()));
    if (const std::optional<StagePeriod> period = find_last_period(*last_record))
      periods.insert(*period);
    timeline.legacy.undated_end = find_undated_end(*last_record);
  }
  std::set<ClusterTime> change_times = {ClusterTime()};
  for (const auto& [range, kind, period, body] : events) {
    if (kind == Kind::Period) periods.insert(period);
    if (kind == Kind::Start) change_times.insert(get_interval_start(range.last_interval_index + 1));
    if (kind == Kind::EstimatedStart &&
        (range.count_intervals() == 1 || !events.contains(remove_wall_time({range, kind})))) {
      timeline.legacy.estimated_starts.push_back(range);
      timeline.uncertain_boundary_indexes.insert(range.first_interval_index);
    }
  }
  add_periods(timeline, periods, std::move(change_times));
  for (const auto& [range, kind, period, body] : events) {
    if (kind == Kind::Start && !is_duplicate_start(timeline, events, range.first_interval_index))
      timeline.boundary_indexes.insert(range.first_interval_index);
  }
  for (TimelinePeriod& period : timeline.periods)
    period.first_expected_index =
        find_earliest_start(timeline, get_interval_index(period.start_time));
}

void limit_legacy_estimates(LegacyEstimates& estimates, ClusterTime first_command_time) {
  if (std::optional<StagePeriod>& period = estimates.undated_end)
    period->end_time = std::min(period->end_time, first_command_time);
  for (auto& [start_time, end_time] : estimates.open_off_air_periods)
    end_time = std::min(end_time, first_command_time);
}

std::vector<IntervalRange> list_estimated_ranges(const StageTimeline& timeline) {
  std::vector<IntervalRange> ranges = timeline.legacy.estimated_starts;
  if (const std::optional<IntervalRange> range = find_undated_range(timeline))
    ranges.push_back(*range);
  return ranges;
}

std::optional<IntervalRange> find_undated_range(const StageTimeline& timeline) {
  const std::optional<StagePeriod>& period = timeline.legacy.undated_end;
  if (!period || period->start_time >= period->end_time) return std::nullopt;
  return IntervalRange{timeline.stage, get_interval_index(period->start_time),
                       std::min(get_interval_index(period->end_time), max_interval_index - 1)};
}

void resolve_legacy_estimates(StageTimeline& timeline,
                              const std::vector<IntervalRange>& recorded_ranges) {
  check_undated_end(timeline, recorded_ranges);
  std::set<IntervalIndex> boundary_indexes;
  const std::vector<IntervalRange> captured_ranges = timeline.add_dropped_ranges(recorded_ranges);
  for (const IntervalRange& start : std::exchange(timeline.legacy.estimated_starts, {})) {
    // The earlier show has every recording that ended before the command.
    IntervalIndex index = start.first_interval_index;
    for (const IntervalRange& range : captured_ranges) {
      if (range.last_interval_index < start.last_interval_index || range.contains_interval(index))
        index = std::max(index, range.last_interval_index + 1);
    }
    // An estimated start has no effect if an exact one precedes the unrecorded interval.
    const IntervalIndex max_index = timeline.find_show_limit(start.first_interval_index);
    if (index > max_index) continue;
    // The earlier show also has its open end.
    auto range = std::ranges::find(captured_ranges, index - 1, &IntervalRange::last_interval_index);
    if (range != captured_ranges.end() &&
        timeline.may_hide_live_time(timeline.find_period(index))) {
      index = std::min(index + open_end_interval_count, max_index + 1);
      if (++range != captured_ranges.end()) index = std::min(index, range->first_interval_index);
    }
    boundary_indexes.insert(index);
  }
  timeline.boundary_indexes.merge(boundary_indexes);
}

void check_undated_end(StageTimeline& timeline, const std::vector<IntervalRange>& recorded_ranges) {
  std::optional<StagePeriod>& period = timeline.legacy.undated_end;
  for (const IntervalRange& range : recorded_ranges) {
    if (!period) return;
    const IntervalIndex stop_index =
        get_interval_index(period->start_time + max_recording_after_end) + 1;
    const Duration overlap =
        std::min(period->end_time, get_interval_start(range.last_interval_index + 1)) -
        std::max(period->start_time, get_interval_start(range.first_interval_index));
    if (range.contains_interval(stop_index) || overlap > max_recording_after_restart)
      period.reset();
  }
}

void check_undated_end(StageTimeline& timeline, const Segment& segment) {
  std::optional<StagePeriod>& period = timeline.legacy.undated_end;
  for (const ClusterTime time : segment.list_capture_times()) {
    if (period && time > period->start_time + max_state_change_delay && time < period->end_time &&
        !segment.is_off_air(time))
      period.reset();
  }
}

}  // namespace voxcast
