#include "archive/stage_history.h"

#include <algorithm>
#include <ranges>

#include "control/stage_record.h"

namespace voxcast {
namespace {

// Less live time than this at the start of an interval may contain no capture.
constexpr Duration min_live_duration = 100ms;
// Encoders record for up to this long after a stage has ended.
constexpr Duration max_recording_after_end = 2s;
// A connected encoder learns of a state change within this time.
constexpr Duration max_state_change_delay = 1s;
// An encoder that missed an end records from its restart until it learns of it.
constexpr Duration max_recording_after_restart = 10s;
// An earlier release added 1 us for each command without a cluster time.
constexpr Duration max_undated_change_distance = 1ms;
// Longer than a startup, so that every encoder must deny it, and shorter than the step of a
// timebase that restarts.
constexpr IntervalIndex open_end_interval_count = 3;

// What is captured just after a stage has ended belongs to the show that ended, and a rehearsal to
// the show that follows it. The interval of the change goes to the show that is on air in it, and
// to the new show if the stage was ended when the interval began.
ShowEvent make_show_start(const StageName& stage, const ShowBoundary& boundary,
                          bool was_ended_earlier) {
  const bool owns_interval = was_ended_earlier || boundary.start_time == boundary.end_time;
  const IntervalIndex index = get_interval_index(boundary.end_time) + (owns_interval ? 0 : 1);
  return {{stage, index, index}, ShowEvent::Kind::Start};
}

// Returns the interval after the last one in which period must have a capture.
IntervalIndex get_end_index(const StagePeriod& period) {
  return get_interval_index(std::max(period.end_time - min_live_duration, period.start_time)) + 1;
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

IntervalIndex find_limit(const std::set<IntervalIndex>& boundary_indexes, IntervalIndex index) {
  const auto boundary = boundary_indexes.upper_bound(index);
  return boundary == boundary_indexes.end() ? max_interval_index : *boundary - 1;
}

bool is_live_in_range(const StagePeriod& period, const IntervalRange& range) {
  return period.state == StageState::Live &&
         get_interval_index(period.start_time) <= range.last_interval_index &&
         range.first_interval_index < get_end_index(period);
}

}  // namespace

std::vector<ShowEvent> derive_show_events(const StageRecord& stage) {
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
    // A change to Live must leave evidence even if a restored record lacks it. After a gap, no
    // change shows that the stage has stayed off air.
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

ClusterTime find_earliest_live_time(StageRecord stage, ClusterTime time) {
  if (stage.state == StageState::Live || time <= stage.state_change_time) return time;
  record_state_change(stage, StageState::Live, time);
  if (stage.show.start_time != time) return time;  // The show has been live before.
  const IntervalIndex index = get_interval_index(time);
  const auto shares_interval = [&](const ShowEvent& event) {
    if (event.kind == ShowEvent::Kind::Start) return event.range.first_interval_index > index;
    return event.kind == ShowEvent::Kind::Period && event.period.state == StageState::Live &&
           event.period.end_time > get_interval_start(index);
  };
  return std::ranges::any_of(derive_show_events(stage), shares_interval)
             ? get_interval_start(index + 1)
             : time;
}

StageHistory::StageHistory(StageName stage, std::set<ShowEvent> events, const StageRecord* record)
    : stage_(std::move(stage)) {
  std::set<StagePeriod> periods;
  if (record != nullptr) {
    std::ranges::move(derive_show_events(*record), std::inserter(events, events.end()));
    const std::vector<StageStateChange> changes = list_state_changes(*record);
    // A node without the cluster time withholds state_change_time, which an estimated period lacks.
    if ((changes.back().time == record->state_change_time ||
         changes.back().accuracy != TimeAccuracy::Exact) &&
        !is_undated(changes, changes.size() - 1))
      periods.insert(make_period(changes.back(), ClusterTime::max()));
    if (is_undated(changes, 0) && changes[0].state == StageState::Ended &&
        changes[0].time > ClusterTime(max_undated_change_distance) &&
        std::chrono::abs(changes[0].time - record->show.start_time) > max_undated_change_distance)
      undated_end_ = {changes[0].time, changes.size() > 1 ? changes[1].time : ClusterTime::max()};
  }
  std::set<ClusterTime> change_times = {ClusterTime()};
  for (const auto& [range, kind, period] : events) {
    using Kind = ShowEvent::Kind;
    if (kind == Kind::Dropped) dropped_intervals_.add_range(range);
    if (kind == Kind::Period) periods.insert(period);
    if (kind == Kind::Deletion || kind == Kind::Idle) excluded_ranges_.push_back(range);
    if (kind == Kind::Deletion) boundary_indexes_.insert(range.first_interval_index);
    if (kind == Kind::EstimatedStart &&
        (range.count_intervals() == 1 || !events.contains(remove_wall_time({range, kind}))))
      estimated_starts_.push_back(range);
    if (kind == Kind::Start) change_times.insert(get_interval_start(range.last_interval_index + 1));
  }
  for (const IntervalRange& range : excluded_ranges_) dropped_intervals_.remove_range(range);
  StateChangeIndex state_changes;
  for (const StagePeriod& period : periods) {
    state_changes.add_period(period);
    if (period.start_time != period.end_time) change_times.insert(period.end_time);
  }

  // A cluster that was restored from a backup is in its initial state again after earlier changes.
  for (const StagePeriod& period : periods) {
    if (period.start_time < ClusterTime() || period.end_time <= period.start_time) continue;
    Period& added = periods_.emplace_back(Period{period, period.start_time == ClusterTime()});
    if (added.is_initial) added.start_time = *std::prev(change_times.lower_bound(period.end_time));
    if (added.state == StageState::Live) state_changes.add_live_start(added.start_time);
  }
  // A record that was rolled back lacks changes, so the shortest period from each time counts.
  std::ranges::sort(periods_, {}, [](const Period& period) {
    return std::tuple(period.start_time, period.is_initial, period.end_time);
  });
  periods_.erase(std::ranges::unique(periods_, {}, &Period::start_time).begin(), periods_.end());
  for (std::size_t index = 1; index < periods_.size(); ++index) {
    ClusterTime& end_time = periods_[index - 1].end_time;
    end_time = std::min(end_time, periods_[index].start_time);
  }
  for (const auto& [range, kind, period] : events) {
    if (kind == ShowEvent::Kind::Start && !is_duplicate_start(events, range.first_interval_index))
      boundary_indexes_.insert(range.first_interval_index);
  }
  find_off_air_time(state_changes);
}

void StageHistory::find_off_air_time(const StateChangeIndex& changes) {
  ClusterTime next_start_time = ClusterTime::max();  // Of an exact period.
  for (const Period& period : periods_ | std::views::reverse) {
    if (period.is_initial) continue;
    if (period.state != StageState::Live && period.end_time != next_start_time) {
      const auto [end_time, is_estimated] = changes.find_earliest_live_time(period.end_time);
      add_off_air_time(period.end_time, std::min(end_time, next_start_time));
      if (is_estimated && end_time < next_start_time)
        open_off_air_periods_.emplace_back(period.start_time, next_start_time);
    }
    if (period.state != StageState::Live) add_off_air_time(period.start_time, period.end_time);
    next_start_time = period.start_time;
  }
}

void StageHistory::add_off_air_time(ClusterTime start_time, ClusterTime end_time) {
  off_air_time_ += make_time_span(start_time, end_time);
}

bool StageHistory::is_off_air(ClusterTime time) const {
  return boost::icl::contains(off_air_time_, time.time_since_epoch().count());
}

bool StageHistory::is_interval_off_air(IntervalIndex index) const {
  return boost::icl::contains(
      off_air_time_, make_time_span(get_interval_start(index), get_interval_start(index + 1)));
}

bool StageHistory::is_duplicate_start(const std::set<ShowEvent>& events,
                                      IntervalIndex index) const {
  if (index == 0 || !events.contains({{stage_, index - 1, index - 1}, ShowEvent::Kind::Start}))
    return false;
  const ClusterTime time = get_interval_start(index - 1);
  auto first = std::ranges::upper_bound(periods_, time, {}, &Period::end_time);
  // An end that 0.1.0 commanded has no period.
  if (first != periods_.end() && first->state == StageState::Ended && first->start_time < time)
    ++first;
  if (first == periods_.end() || get_interval_index(first->start_time) != index - 1 ||
      first->state == StageState::Live)
    return false;
  // Exact periods must show that no later change in either interval ended or started a show.
  for (auto period = first; period != periods_.end(); ++period) {
    if (period->is_initial || period->state == StageState::Ended) return false;
    if (period != first &&
        (period->start_time != period[-1].end_time || period->state == StageState::Rehearsal))
      return false;
    if (period->end_time > get_interval_start(index + 1)) return true;
  }
  return false;
}

IntervalIndex StageHistory::find_show_limit(IntervalIndex index) const {
  return find_limit(boundary_indexes_, index);
}

void StageHistory::resolve_estimated_starts(const std::vector<IntervalRange>& recorded_ranges) {
  boundary_indexes_ = resolve_boundaries(recorded_ranges);
  has_resolved_starts_ = true;
}

bool StageHistory::contradicts_undated_end(const IntervalRange& recorded_range) const {
  if (!undated_end_) return false;
  const auto& [stage, first_index, last_index] = recorded_range;
  return std::min(undated_end_->end_time, get_interval_start(last_index + 1)) -
             std::max(undated_end_->start_time, get_interval_start(first_index)) >
         max_recording_after_restart;
}

void StageHistory::check_undated_end(const std::vector<IntervalRange>& recorded_ranges) {
  for (const IntervalRange& range : recorded_ranges) {
    if (!undated_end_) return;
    const IntervalIndex stop_index =
        get_interval_index(undated_end_->start_time + max_recording_after_end) + 1;
    if (range.contains_interval(stop_index) || contradicts_undated_end(range)) undated_end_.reset();
  }
}

void StageHistory::check_undated_end(const Segment& segment) {
  for (const ClusterTime time : segment.list_capture_times()) {
    if (undated_end_ && time > undated_end_->start_time + max_state_change_delay &&
        time < undated_end_->end_time && !segment.is_off_air(time))
      undated_end_.reset();
  }
}

std::set<IntervalIndex> StageHistory::resolve_boundaries(
    const std::vector<IntervalRange>& recorded_ranges) const {
  if (has_resolved_starts_) return boundary_indexes_;
  std::set<IntervalIndex> boundary_indexes = boundary_indexes_;
  const std::vector<IntervalRange> captured_ranges = add_dropped_ranges(recorded_ranges);
  for (const IntervalRange& start : estimated_starts_) {
    // The earlier show has every recording that ended before the command.
    IntervalIndex index = start.first_interval_index;
    for (const IntervalRange& range : captured_ranges) {
      if (range.last_interval_index < start.last_interval_index || range.contains_interval(index))
        index = std::max(index, range.last_interval_index + 1);
    }
    // An estimated start has no effect if an exact one precedes the unrecorded interval.
    const IntervalIndex max_index = find_show_limit(start.first_interval_index);
    if (index > max_index) continue;
    // The earlier show also has its open end.
    auto range = std::ranges::find(captured_ranges, index - 1, &IntervalRange::last_interval_index);
    if (range != captured_ranges.end() && may_hide_live_time(find_period(index))) {
      index = std::min(index + open_end_interval_count, max_index + 1);
      if (++range != captured_ranges.end()) index = std::min(index, range->first_interval_index);
    }
    boundary_indexes.insert(index);
  }
  return boundary_indexes;
}

IntervalIndex StageHistory::find_earliest_start(IntervalIndex first_index) const {
  // The constructor starts such a period in the interval after its Start.
  if (first_index > 1 && boundary_indexes_.contains(first_index - 1)) return first_index;
  for (const IntervalRange& start : estimated_starts_) {
    if (start.first_interval_index == first_index && start.count_intervals() > 1)
      return start.last_interval_index;
  }
  return max_interval_index;
}

std::vector<IntervalRange> StageHistory::list_live_ranges(
    const std::vector<IntervalRange>& recorded_ranges) const {
  CoverageIndex live_intervals;
  for (const Period& period : periods_) {
    if (period.state != StageState::Live) continue;
    IntervalIndex first_index = get_interval_index(period.start_time);
    IntervalIndex end_index = get_end_index(period);
    if (period.is_initial) {
      const auto recorded = std::ranges::lower_bound(recorded_ranges, first_index, {},
                                                     &IntervalRange::last_interval_index);
      if (recorded == recorded_ranges.end()) continue;
      first_index = std::max(
          first_index, std::min(recorded->first_interval_index, find_earliest_start(first_index)));
    }
    // A show in progress has no end yet.
    if (period.end_time == ClusterTime::max())
      end_index = recorded_ranges.empty() ? 0 : recorded_ranges.back().last_interval_index + 1;
    if (first_index < end_index) live_intervals.add_range({stage_, first_index, end_index - 1});
  }
  for (const IntervalRange& range : excluded_ranges_) live_intervals.remove_range(range);
  return live_intervals.list_ranges();
}

std::vector<IntervalRange> StageHistory::add_dropped_ranges(
    const std::vector<IntervalRange>& recorded_ranges) const {
  CoverageIndex intervals = dropped_intervals_;
  for (const IntervalRange& range : recorded_ranges) intervals.add_range(range);
  return intervals.list_ranges();
}

const StageHistory::Period* StageHistory::find_period(IntervalIndex index) const {
  const ClusterTime time = get_interval_start(index + 1) - 1us;
  const auto period = std::ranges::upper_bound(periods_, time, {}, &Period::end_time);
  return period != periods_.end() && period->start_time <= time ? &*period : nullptr;
}

bool StageHistory::may_hide_live_time(const Period* period) const {
  for (; period != nullptr && period->is_initial; --period) {
    // An initial state is not known to have lasted: a rebuilt etcd has it again.
    if (period == periods_.data() || period[-1].end_time != period->start_time ||
        period[-1].state == StageState::Live || period[-1].start_time == ClusterTime())
      return period->start_time != ClusterTime();
  }
  return false;
}

std::vector<IntervalRange> StageHistory::list_open_ends(
    const std::vector<IntervalRange>& captured_ranges) const {
  const std::set<IntervalIndex> boundaries = resolve_boundaries(captured_ranges);
  CoverageIndex intervals;
  for (const IntervalRange& range : captured_ranges) {
    const IntervalIndex index = range.last_interval_index + 1;
    const IntervalIndex limit = find_limit(boundaries, range.last_interval_index);
    const IntervalIndex last_index = std::min(limit, index + open_end_interval_count - 1);
    const Period* period = find_period(index);
    if (index <= last_index && period != nullptr && may_hide_live_time(period) &&
        (period->state == StageState::Ended || period->state == StageState::Hold ||
         last_index == limit))
      intervals.add_range({stage_, index, last_index});
  }
  for (const IntervalRange& range : captured_ranges) intervals.remove_range(range);
  for (const IntervalRange& range : excluded_ranges_) intervals.remove_range(range);
  return intervals.list_ranges();
}

std::vector<IntervalRange> StageHistory::list_hidden_losses(
    const std::vector<IntervalRange>& recorded_ranges,
    const std::vector<IntervalRange>& dropped_ranges) const {
  CoverageIndex known_intervals;
  for (const Show& show : derive_shows(recorded_ranges)) known_intervals.add_range(show);
  for (const IntervalRange& range : excluded_ranges_) known_intervals.add_range(range);
  std::vector<IntervalRange> losses;
  for (const Period& period : periods_) {
    if (!period.is_initial || (period.state != StageState::Live && !may_hide_live_time(&period)))
      continue;
    for (IntervalRange range : dropped_ranges) {
      auto& [stage, first_index, last_index] = range;
      first_index = std::max(first_index, get_interval_index(period.start_time));
      last_index = std::min(last_index, get_end_index(period) - 1);
      if (first_index <= last_index && !known_intervals.list_gaps(range).empty())
        losses.push_back(range);
    }
  }
  // Only the encoder that dropped these intervals keeps them from becoming idle.
  CoverageIndex other_intervals;
  for (const IntervalRange& range : dropped_ranges) other_intervals.add_range(range);
  for (const IntervalRange& range : losses) other_intervals.remove_range(range);
  for (const IntervalRange& candidate : list_idle_candidates(recorded_ranges))
    std::ranges::move(other_intervals.list_overlaps(candidate), std::back_inserter(losses));
  return losses;
}

std::vector<Show> StageHistory::derive_shows(
    const std::vector<IntervalRange>& recorded_ranges) const {
  const std::vector<IntervalRange> captured_ranges = add_dropped_ranges(recorded_ranges);
  CoverageIndex intervals;
  for (const IntervalRange& range : captured_ranges) intervals.add_range(range);
  for (const IntervalRange& range : list_live_ranges(captured_ranges)) intervals.add_range(range);
  for (const IntervalRange& range : list_open_ends(captured_ranges)) intervals.add_range(range);
  const std::set<IntervalIndex> boundaries = resolve_boundaries(recorded_ranges);
  std::vector<Show> shows;
  for (const IntervalRange& range : intervals.list_ranges()) {
    for (IntervalIndex index = range.first_interval_index; index <= range.last_interval_index;) {
      const bool continues_show =
          !shows.empty() && index <= find_limit(boundaries, shows.back().last_interval_index) &&
          (index <= shows.back().last_interval_index + max_intervals_between_segments ||
           // An encoder that missed the end records until it learns of it, which is no new show.
           find_ended_intervals(!contradicts_undated_end(range))
               .list_gaps({stage_, shows.back().last_interval_index + 1,
                           std::min(range.last_interval_index, find_limit(boundaries, index))})
               .empty());
      Show& show = continues_show ? shows.back() : shows.emplace_back(Show{stage_, index});
      show.last_interval_index = std::min(range.last_interval_index, find_limit(boundaries, index));
      index = show.last_interval_index + 1;
    }
  }
  return shows;
}

std::optional<Show> StageHistory::find_show(const std::vector<IntervalRange>& recorded_ranges,
                                            IntervalIndex index) const {
  for (const Show& show : derive_shows(recorded_ranges)) {
    if (show.contains_interval(index)) return show;
  }
  return std::nullopt;
}

std::vector<IntervalRange> StageHistory::list_idle_candidates(
    const std::vector<IntervalRange>& recorded_ranges) const {
  CoverageIndex recorded_intervals;
  for (const IntervalRange& range : recorded_ranges) recorded_intervals.add_range(range);
  std::vector<IntervalRange> candidates = list_open_ends(add_dropped_ranges(recorded_ranges));
  for (const Show& show : derive_shows(recorded_ranges)) {
    for (const IntervalRange& gap : remove_ended_intervals(recorded_intervals.list_gaps(show))) {
      if (gap.first_interval_index == show.first_interval_index ||
          gap.count_intervals() >= max_intervals_between_segments)
        candidates.push_back(gap);
    }
  }
  std::erase_if(candidates, [&](const IntervalRange& candidate) {
    return !dropped_intervals_.list_overlaps(candidate).empty();
  });
  return candidates;
}

IntervalRange StageHistory::extend_to_boundaries(const Show& show,
                                                 IntervalIndex current_index) const {
  IntervalRange range = show;
  // Beyond an estimated start, the intervals may belong to another show.
  const auto find_estimated_start = [&](IntervalIndex min_index) {
    const auto start = std::ranges::lower_bound(estimated_starts_, min_index, {},
                                                &IntervalRange::first_interval_index);
    return start == estimated_starts_.end() ? max_interval_index + 1 : start->first_interval_index;
  };
  if (const auto next = boundary_indexes_.upper_bound(show.first_interval_index);
      next != boundary_indexes_.begin() &&
      *std::prev(next) + max_intervals_between_segments >= show.first_interval_index &&
      find_estimated_start(*std::prev(next)) > show.first_interval_index)
    range.first_interval_index = *std::prev(next);
  const IntervalIndex last_index = show.last_interval_index;
  range.last_interval_index = std::clamp(
      current_index, last_index,
      std::min(find_show_limit(last_index), last_index + max_intervals_between_segments));
  if (const IntervalIndex start_index = find_estimated_start(show.first_interval_index);
      start_index <= range.last_interval_index)
    range.last_interval_index = std::max(last_index + 1, start_index) - 1;
  return range;
}

bool StageHistory::has_live_time(const IntervalRange& range) const {
  return std::ranges::any_of(periods_,
                             [&](const Period& period) { return is_live_in_range(period, range); });
}

bool StageHistory::has_finished_live_time(const IntervalRange& range) const {
  return std::ranges::any_of(periods_, [&](const Period& period) {
    return period.end_time != ClusterTime::max() && is_live_in_range(period, range);
  });
}

CoverageIndex StageHistory::find_intervals(const TimeSet& times) const {
  CoverageIndex intervals;
  for (const auto& span : times) {
    const ClusterTime start_time{Duration(span.lower())}, end_time{Duration(span.upper())};
    const IntervalIndex first_index =
        get_interval_index(start_time + segment_duration - min_live_duration);
    if (first_index < get_interval_index(end_time))
      intervals.add_range({stage_, first_index, get_interval_index(end_time) - 1});
  }
  return intervals;
}

std::vector<IntervalRange> StageHistory::remove_off_air_intervals(
    const IntervalRange& range) const {
  return find_intervals(off_air_time_).list_gaps(range);
}

CoverageIndex StageHistory::find_ended_intervals(bool includes_undated_end) const {
  TimeSet ended_time;
  for (const Period& period : periods_) {
    if (period.state == StageState::Ended && !period.is_initial)
      ended_time += make_time_span(period.start_time, period.end_time);
  }
  CoverageIndex intervals = find_intervals(ended_time);
  if (!includes_undated_end || !undated_end_) return intervals;
  const IntervalIndex first_index = get_interval_index(undated_end_->start_time) + 1;
  const IntervalIndex end_index = get_interval_index(undated_end_->end_time);
  if (first_index < end_index) intervals.add_range({stage_, first_index, end_index - 1});
  return intervals;
}

std::vector<IntervalRange> StageHistory::remove_ended_intervals(
    const std::vector<IntervalRange>& ranges) const {
  const CoverageIndex ended_intervals = find_ended_intervals(/*includes_undated_end=*/true);
  std::vector<IntervalRange> remaining_ranges;
  for (const IntervalRange& range : ranges)
    std::ranges::move(ended_intervals.list_gaps(range), std::back_inserter(remaining_ranges));
  return remaining_ranges;
}

std::vector<StagePeriod> StageHistory::list_exact_periods(ClusterTime first_time,
                                                          ClusterTime last_time) const {
  std::vector<StagePeriod> periods;
  for (auto period = std::ranges::upper_bound(periods_, first_time, {}, &Period::end_time);
       period != periods_.end() && period->start_time <= last_time; ++period) {
    if (!period->is_initial)
      periods.push_back({period->start_time, period->end_time, period->state});
  }
  return periods;
}

void StageHistory::correct_off_air_times(Segment& segment) const {
  std::set<ClusterTime> times(segment.off_air_times.begin(), segment.off_air_times.end());
  const auto correct_time = [&](ClusterTime time) {
    const auto period = std::ranges::upper_bound(periods_, time, {}, &Period::end_time);
    if (is_off_air(time)) {
      times.insert(time);
    } else if (period != periods_.end() && !period->is_initial &&
               get_interval_start(segment.key.interval_index) >=
                   period->start_time + segment_duration) {
      // Closer to the change, the marks stay: the first frame after them is the one in key form.
      times.erase(time);
    }
  };
  for (const ArchivedFrame& frame : segment.frames) correct_time(get_capture_time(frame));
  for (const AudioPacket& packet : segment.audio_packets) correct_time(packet.capture_time);
  segment.off_air_times.assign(times.begin(), times.end());
}

}  // namespace voxcast
