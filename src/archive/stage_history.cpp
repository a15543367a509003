#include "archive/stage_history.h"

#include <algorithm>

#include "codec/cues/cue_trailer.h"

namespace voxcast {
namespace {

// Returns the interval after the last one in which period must have a capture.
IntervalIndex get_end_index(const StagePeriod& period) {
  return get_interval_index(std::max(period.end_time - min_live_duration, period.start_time)) + 1;
}

bool is_live_in_range(const StagePeriod& period, const IntervalRange& range) {
  return period.state == StageState::Live &&
         get_interval_index(period.start_time) <= range.last_interval_index &&
         range.first_interval_index < get_end_index(period);
}

}  // namespace

bool StageHistory::is_off_air(ClusterTime time) const {
  return contains_time(timeline_.off_air_time, time) || is_unconfirmed(time);
}

bool StageHistory::is_unconfirmed(ClusterTime time) const {
  return contains_time(timeline_.unconfirmed_time, time);
}

bool StageHistory::is_interval_off_air(IntervalIndex index) const {
  return boost::icl::contains(
      timeline_.off_air_time,
      make_time_span(get_interval_start(index), get_interval_start(index + 1)));
}

std::vector<IntervalRange> StageHistory::list_live_ranges(
    const std::vector<IntervalRange>& recorded_ranges) const {
  CoverageIndex live_intervals;
  for (const TimelinePeriod& period : timeline_.periods) {
    if (period.state != StageState::Live) continue;
    IntervalIndex first_index = get_interval_index(period.start_time);
    IntervalIndex end_index = get_end_index(period);
    if (period.is_uncertain) {
      const auto recorded = std::ranges::lower_bound(recorded_ranges, first_index, {},
                                                     &IntervalRange::last_interval_index);
      if (recorded == recorded_ranges.end()) continue;
      first_index = std::max(first_index,
                             std::min(recorded->first_interval_index, period.first_expected_index));
    }
    // A show in progress has no end yet.
    if (period.end_time == ClusterTime::max())
      end_index = recorded_ranges.empty() ? 0 : recorded_ranges.back().last_interval_index + 1;
    if (first_index < end_index)
      live_intervals.add_range({timeline_.stage, first_index, end_index - 1});
  }
  for (const IntervalRange& range : timeline_.excluded_ranges) live_intervals.remove_range(range);
  return live_intervals.list_ranges();
}

std::vector<IntervalRange> StageHistory::list_open_ends(
    const std::vector<IntervalRange>& captured_ranges) const {
  CoverageIndex intervals;
  for (const IntervalRange& range : captured_ranges) {
    const IntervalIndex index = range.last_interval_index + 1;
    const IntervalIndex limit = find_show_limit(range.last_interval_index);
    const IntervalIndex last_index = std::min(limit, index + open_end_interval_count - 1);
    const TimelinePeriod* period = timeline_.find_period(index);
    if (index <= last_index && period != nullptr && timeline_.may_hide_live_time(period) &&
        (period->state == StageState::Ended || period->state == StageState::Hold ||
         last_index == limit))
      intervals.add_range({timeline_.stage, index, last_index});
  }
  for (const IntervalRange& range : captured_ranges) intervals.remove_range(range);
  for (const IntervalRange& range : timeline_.excluded_ranges) intervals.remove_range(range);
  return intervals.list_ranges();
}

std::vector<IntervalRange> StageHistory::list_hidden_losses(
    const std::vector<IntervalRange>& recorded_ranges,
    const std::vector<IntervalRange>& dropped_ranges) const {
  CoverageIndex known_intervals;
  for (const Show& show : derive_shows(recorded_ranges)) known_intervals.add_range(show);
  for (const IntervalRange& range : timeline_.excluded_ranges) known_intervals.add_range(range);
  std::vector<IntervalRange> losses;
  for (const TimelinePeriod& period : timeline_.periods) {
    if (!period.is_uncertain ||
        (period.state != StageState::Live && !timeline_.may_hide_live_time(&period)))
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
  const std::vector<IntervalRange> captured_ranges = timeline_.add_dropped_ranges(recorded_ranges);
  CoverageIndex intervals;
  for (const IntervalRange& range : captured_ranges) intervals.add_range(range);
  for (const IntervalRange& range : list_live_ranges(captured_ranges)) intervals.add_range(range);
  for (const IntervalRange& range : list_open_ends(captured_ranges)) intervals.add_range(range);
  const CoverageIndex ended_intervals = find_ended_intervals();
  std::vector<Show> shows;
  for (const IntervalRange& range : intervals.list_ranges()) {
    for (IntervalIndex index = range.first_interval_index; index <= range.last_interval_index;) {
      const bool continues_show =
          !shows.empty() && index <= find_show_limit(shows.back().last_interval_index) &&
          (index <= shows.back().last_interval_index + max_intervals_between_segments ||
           // An encoder that missed the end records until it learns of it, which is no new show.
           ended_intervals
               .list_gaps({timeline_.stage, shows.back().last_interval_index + 1,
                           std::min(range.last_interval_index, find_show_limit(index))})
               .empty());
      Show& show = continues_show ? shows.back() : shows.emplace_back(Show{timeline_.stage, index});
      show.last_interval_index = std::min(range.last_interval_index, find_show_limit(index));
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
  const std::vector<IntervalRange> captured_ranges = timeline_.add_dropped_ranges(recorded_ranges);
  CoverageIndex captured_intervals, candidates;
  for (const IntervalRange& range : captured_ranges) captured_intervals.add_range(range);
  for (const IntervalRange& range : list_open_ends(captured_ranges)) candidates.add_range(range);
  for (const Show& show : derive_shows(recorded_ranges)) {
    for (const IntervalRange& gap : remove_ended_intervals(recorded_intervals.list_gaps(show))) {
      if ((gap.first_interval_index == show.first_interval_index ||
           gap.count_intervals() >= max_intervals_between_segments) &&
          timeline_.dropped_intervals.list_overlaps(gap).empty())
        candidates.add_range(gap);
    }
    for (const IntervalRange& gap : remove_ended_intervals(captured_intervals.list_gaps(show))) {
      for (const IntervalRange& range : list_parts_at_estimated_limits(gap))
        candidates.add_range(range);
    }
  }
  return candidates.list_ranges();
}

std::vector<IntervalRange> StageHistory::list_parts_at_estimated_limits(
    const IntervalRange& gap) const {
  std::vector<IntervalRange> parts;
  for (const TimelinePeriod& period : timeline_.periods) {
    if (!period.has_estimated_limit) continue;
    const IntervalIndex last_index = get_end_index(period) - 1;
    const IntervalRange part{
        gap.stage, std::max(gap.first_interval_index, get_interval_index(period.start_time)),
        std::min(gap.last_interval_index, last_index)};
    if (part.first_interval_index <= part.last_interval_index &&
        (period.is_uncertain || part.last_interval_index == last_index))
      parts.push_back(part);
  }
  return parts;
}

IntervalRange StageHistory::extend_to_boundaries(const Show& show,
                                                 IntervalIndex current_index) const {
  IntervalRange range = show;
  // Beyond an estimated start, the intervals may belong to another show.
  const auto find_estimated_start = [&](IntervalIndex min_index) {
    const auto start = timeline_.uncertain_boundary_indexes.lower_bound(min_index);
    return start == timeline_.uncertain_boundary_indexes.end() ? max_interval_index + 1 : *start;
  };
  if (const auto next = timeline_.boundary_indexes.upper_bound(show.first_interval_index);
      next != timeline_.boundary_indexes.begin() &&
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
  return std::ranges::any_of(timeline_.periods, [&](const TimelinePeriod& period) {
    return is_live_in_range(period, range);
  });
}

bool StageHistory::has_finished_live_time(const IntervalRange& range) const {
  return std::ranges::any_of(timeline_.periods, [&](const TimelinePeriod& period) {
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
      intervals.add_range({timeline_.stage, first_index, get_interval_index(end_time) - 1});
  }
  return intervals;
}

std::vector<IntervalRange> StageHistory::remove_off_air_intervals(
    const IntervalRange& range) const {
  return find_intervals(timeline_.off_air_time).list_gaps(range);
}

CoverageIndex StageHistory::find_ended_intervals() const {
  TimeSet ended_time;
  for (const TimelinePeriod& period : timeline_.periods) {
    if (period.state == StageState::Ended && !period.is_uncertain)
      ended_time += make_time_span(period.start_time, period.end_time);
  }
  CoverageIndex intervals = find_intervals(ended_time);
  for (const StagePeriod& period : list_idle_periods()) {
    const IntervalIndex first_index = get_interval_index(period.start_time) + 1;
    const IntervalIndex end_index = get_interval_index(period.end_time);
    if (first_index < end_index) intervals.add_range({timeline_.stage, first_index, end_index - 1});
  }
  return intervals;
}

std::vector<StagePeriod> StageHistory::list_idle_periods() const {
  std::vector<StagePeriod> idle_periods;
  if (timeline_.legacy.undated_end) idle_periods.push_back(*timeline_.legacy.undated_end);
  for (const TimelinePeriod& period : timeline_.periods) {
    if (!period.has_estimated_limit) continue;
    for (const IntervalRange& range : timeline_.idle_ranges) {
      const ClusterTime start_time = get_interval_start(range.first_interval_index);
      const ClusterTime end_time = get_interval_start(range.last_interval_index + 1);
      // The idle period starts one interval before range, since the recording stopped within that
      // one.
      if (start_time < period.end_time && period.start_time < end_time)
        idle_periods.push_back({start_time - segment_duration, end_time});
    }
  }
  return idle_periods;
}

std::vector<IntervalRange> StageHistory::remove_ended_intervals(
    const std::vector<IntervalRange>& ranges) const {
  const CoverageIndex ended_intervals = find_ended_intervals();
  std::vector<IntervalRange> remaining_ranges;
  for (const IntervalRange& range : ranges)
    std::ranges::move(ended_intervals.list_gaps(range), std::back_inserter(remaining_ranges));
  return remaining_ranges;
}

std::vector<TimelinePeriod> StageHistory::list_certain_periods(ClusterTime first_time,
                                                               ClusterTime last_time) const {
  std::vector<TimelinePeriod> periods;
  for (auto period =
           std::ranges::upper_bound(timeline_.periods, first_time, {}, &TimelinePeriod::end_time);
       period != timeline_.periods.end() && period->start_time <= last_time; ++period) {
    if (!period->is_uncertain) periods.push_back(*period);
  }
  return periods;
}

void StageHistory::correct_off_air_times(Segment& segment) const {
  std::set<ClusterTime> times(segment.off_air_times.begin(), segment.off_air_times.end());
  for (const ClusterTime time : segment.list_capture_times()) {
    const TimelinePeriod* period = timeline_.find_period(time);
    bool has_later_stamp = false, has_unknown_stamp = false;
    for (const StageStamp& stamp : segment.stamps) {
      if (stamp.time > time) continue;
      const auto count = timeline_.command_counts.find(stamp.command_id);
      if (count == timeline_.command_counts.end()) {
        has_unknown_stamp = true;
      } else {
        has_later_stamp |= count->second > (period != nullptr ? period->command_count : 0);
      }
    }
    // The segment has the stamp of a later command than the timeline knows, so its mark stays.
    if (has_later_stamp) continue;
    if (is_off_air(time)) {
      times.insert(time);
    } else if (period != nullptr && !period->is_uncertain && !period->is_disputed &&
               !has_unknown_stamp &&
               get_interval_start(segment.key.interval_index) >=
                   period->start_time + segment_duration) {
      // Closer to the change, the marks stay: the first frame after them is the one in key form.
      times.erase(time);
    }
  }
  segment.off_air_times.assign(times.begin(), times.end());
  for (ArchivedFrame& frame : segment.frames) {
    if (segment.is_off_air(get_capture_time(frame))) continue;
    frame[0] = filter_cues(frame[0], [&](const Cue& cue) { return !is_off_air(cue.capture_time); });
  }
}

}  // namespace voxcast
