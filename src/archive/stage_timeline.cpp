#include "archive/stage_timeline.h"

#include <algorithm>
#include <ranges>

#include "archive/migration/legacy_history.h"
#include "control/log/stage_log.h"

namespace voxcast {
namespace {

// A command, and the range of times in which it took effect.
struct DatedChange {
  const StageEntry* entry = nullptr;
  StageState previous_state = StageState::Ended;
  bool follows_parent = true;  // It supersedes the change before it.
  bool has_conflict = false;   // An earlier off-air command is not among its ancestors.
  bool is_observed = false;    // It has an exact time or a stamp.
  ClusterTime earliest_time;
  ClusterTime latest_time = ClusterTime::max();
  ClusterTime previous_time;  // No earlier change is known to have taken effect after this.

  // An estimate from an encoder's report requires follows_parent: an etcd that lacked the previous
  // command may also have lacked the latest report.
  bool has_reliable_time() const {
    return entry->has_exact_time() ||
           (entry->command.time.source == TimeSource::Report && follows_parent);
  }
};

std::vector<DatedChange> list_changes(const StageLog& log,
                                      const std::map<StageCommandId, ClusterTime>& stamp_times) {
  std::vector<DatedChange> changes;
  std::set<StageCommandId> off_air_heads;
  log.visit_changes([&](const StageEntry& entry, StageState previous_state) {
    if (entry.command.kind == StageCommandKind::Migration) return;
    DatedChange change{&entry, previous_state};
    change.follows_parent =
        changes.empty() || std::ranges::count(entry.parents, changes.back().entry->id) > 0;
    for (const StageCommandId parent : entry.parents) off_air_heads.erase(parent);
    change.has_conflict = !off_air_heads.empty();
    if (!entry.is_live() && entry.command.kind != StageCommandKind::Removal)
      off_air_heads.insert(entry.id);
    if (entry.has_exact_time()) change.latest_time = entry.command.time.time;
    if (const auto stamp = stamp_times.find(entry.id); stamp != stamp_times.end())
      change.latest_time = std::min(change.latest_time, stamp->second);
    change.is_observed = change.latest_time != ClusterTime::max();
    changes.push_back(change);
  });
  return changes;
}

// Makes the times consistent with the order of changes, the first of which follows min_time.
void bound_change_times(std::vector<DatedChange>& changes, ClusterTime min_time) {
  ClusterTime max_time = ClusterTime::max();
  for (DatedChange& change : changes | std::views::reverse)
    max_time = change.latest_time = std::clamp(change.latest_time, ClusterTime(), max_time);
  ClusterTime stamp_time;  // A recorder may have stamped this before it knew of the next change.
  for (DatedChange& change : changes) {
    if (!change.has_reliable_time()) min_time = std::max(min_time, stamp_time);
    change.previous_time = min_time;
    min_time = change.earliest_time =
        std::min(std::max(change.entry->command.time.time, min_time), change.latest_time);
    if (change.is_observed) stamp_time = change.latest_time;
  }
}

// Appends the periods and boundaries of a stage's commands to those that precede them.
class TimelineBuilder {
 public:
  TimelineBuilder(StageTimeline& timeline, ClusterTime first_change_time) : timeline_(timeline) {
    std::vector<TimelinePeriod>& periods = timeline.periods;
    std::erase_if(periods,
                  [&](const auto& period) { return period.start_time >= first_change_time; });
    if (!periods.empty()) {
      periods.back().end_time = std::min(periods.back().end_time, first_change_time);
      state_entry_time_ = periods.back().start_time;
    }
    is_off_air_ = contains_time(timeline.off_air_time, first_change_time);
    timeline.off_air_time -= make_time_span(first_change_time, ClusterTime::max());
    timeline.unconfirmed_time -= make_time_span(first_change_time, ClusterTime::max());
    limit_legacy_estimates(timeline.legacy, first_change_time);
  }

  // is_continued is true if the next change, or else the cluster's present state, knows of change.
  void add_change(const DatedChange& change, ClusterTime end_time, bool is_continued) {
    const StageEntry& entry = *change.entry;
    const ClusterTime start_time = change.earliest_time;
    if (!entry.is_live() && !entry.has_exact_time() && !timeline_.periods.empty() &&
        timeline_.periods.back().state == StageState::Live)
      timeline_.periods.back().has_estimated_limit = true;
    if (is_show_break(change.previous_state, entry.command.state) &&
        entry.command.state != StageState::Ended)
      add_boundary(change);
    if (change.previous_state != entry.command.state) state_entry_time_ = start_time;

    // An estimated time can take a stage off air, but only a stamp can put it on air. The estimate
    // of a hold is always used, since a hold ends no show and export counts the frames that it
    // omits.
    const bool trusts_estimate =
        is_off_air_ || change.has_reliable_time() || entry.command.state == StageState::Hold;
    const bool is_certain = entry.has_exact_time() || (!entry.is_live() && trusts_estimate);
    const ClusterTime certain_time =
        is_certain ? start_time : std::min(change.latest_time, end_time);
    if (is_off_air_ ? entry.is_live() : !entry.is_live() && is_certain)
      timeline_.unconfirmed_time +=
          make_time_span(start_time, std::min(change.latest_time, end_time));
    add_period({{start_time, certain_time, entry.command.state},
                /*is_uncertain=*/true,
                /*is_disputed=*/false,
                /*has_exact_start=*/false,
                /*has_estimated_limit=*/true,
                get_interval_index(start_time)});
    timeline_.command_counts[entry.id] = ++command_count_;
    if (!is_certain && !change.is_observed && certain_time == end_time) return;

    is_off_air_ = !entry.is_live();
    if (is_off_air_) timeline_.off_air_time += make_time_span(certain_time, end_time);
    TimelinePeriod period{{certain_time, end_time, entry.command.state}};
    period.is_disputed = change.has_conflict || !is_continued;
    period.has_exact_start = entry.has_exact_time();
    period.has_estimated_limit = entry.is_live() && !is_continued && end_time != ClusterTime::max();
    add_period(period);
  }

 private:
  void add_period(TimelinePeriod period) {
    period.command_count = command_count_;
    if (period.start_time < period.end_time) timeline_.periods.push_back(period);
  }

  // What is captured just after a stage has ended belongs to the show that ended, and a rehearsal
  // to the show that follows it. The interval of the change goes to the show that is on air in it,
  // and to the new show if the stage was ended when the interval began.
  void add_boundary(const DatedChange& change) {
    const IntervalIndex index = get_interval_index(change.earliest_time);
    if (change.entry->has_exact_time()) {
      const bool owns_interval =
          change.entry->is_live() || (change.previous_state == StageState::Ended &&
                                      get_interval_index(state_entry_time_) < index);
      timeline_.boundary_indexes.insert(index + (owns_interval ? 0 : 1));
      return;
    }
    timeline_.uncertain_boundary_indexes.insert(get_interval_index(change.previous_time) + 1);
    IntervalIndex boundary_index = get_interval_index(change.latest_time);
    // The estimate moves the boundary earlier only if the previous show cannot have been on air
    // after it.
    if (change.has_reliable_time() || is_off_air_ ||
        (command_count_ == 0 && change.previous_state != StageState::Live)) {
      const IntervalIndex min_index =
          get_interval_index(change.previous_time + max_recording_after_end) + 1;
      boundary_index = std::min(boundary_index, std::max(index, min_index));
    }
    if (boundary_index < max_interval_index) timeline_.boundary_indexes.insert(boundary_index);
  }

  StageTimeline& timeline_;
  bool is_off_air_ = false;       // The last command that took effect for certain is off air.
  ClusterTime state_entry_time_;  // Of the first of consecutive changes to the present state.
  std::size_t command_count_ = 0;
};

void add_changes(StageTimeline& timeline, std::vector<DatedChange> changes,
                 const StageRecord* record) {
  if (changes.empty()) return;
  bound_change_times(changes,
                     timeline.periods.empty() ? ClusterTime() : timeline.periods.back().start_time);
  TimelineBuilder builder(timeline, changes[0].earliest_time);
  for (std::size_t index = 0; index + 1 < changes.size(); ++index) {
    const DatedChange& next = changes[index + 1];
    builder.add_change(changes[index], next.earliest_time, next.follows_parent);
  }
  const DatedChange& last = changes.back();
  builder.add_change(last, ClusterTime::max(),
                     record != nullptr && get_stage_log(record->log).find_entry(last.entry->id));
  timeline.has_unobserved_command = !last.is_observed;
}

}  // namespace

const TimelinePeriod* StageTimeline::find_period(ClusterTime time) const {
  const auto period = std::ranges::upper_bound(periods, time, {}, &TimelinePeriod::end_time);
  return period != periods.end() && period->start_time <= time ? &*period : nullptr;
}

const TimelinePeriod* StageTimeline::find_period(IntervalIndex index) const {
  return find_period(get_interval_start(index + 1) - 1us);
}

bool StageTimeline::may_hide_live_time(const TimelinePeriod* period) const {
  for (; period != nullptr && period->is_uncertain; --period) {
    // An initial state is not known to have lasted: a rebuilt etcd has it again.
    if (period == periods.data() || period[-1].end_time != period->start_time ||
        period[-1].state == StageState::Live || period[-1].start_time == ClusterTime())
      return period->start_time != ClusterTime();
  }
  return false;
}

IntervalIndex StageTimeline::find_show_limit(IntervalIndex index) const {
  const auto boundary = boundary_indexes.upper_bound(index);
  return boundary == boundary_indexes.end() ? max_interval_index : *boundary - 1;
}

std::vector<IntervalRange> StageTimeline::add_dropped_ranges(
    const std::vector<IntervalRange>& recorded_ranges) const {
  CoverageIndex intervals = dropped_intervals;
  for (const IntervalRange& range : recorded_ranges) intervals.add_range(range);
  return intervals.list_ranges();
}

std::vector<ShowEvent> list_command_events(const StageRecord& stage) {
  std::vector<ShowEvent> events = list_legacy_events(stage);
  for (const StageEntry& entry : get_stage_log(stage.log).list_unsigned_entries()) {
    events.push_back({{stage.name}, ShowEvent::Kind::Command, {}, serialize_fields(entry)});
  }
  return events;
}

StageTimeline make_stage_timeline(const StageName& stage, const std::set<ShowEvent>& events,
                                  const StageRecord* record) {
  using Kind = ShowEvent::Kind;
  StageTimeline timeline{stage};
  std::vector<StageEntry> entries;
  if (record != nullptr) entries = get_stage_log(record->log).get_entries();
  std::map<StageCommandId, ClusterTime> stamp_times;
  for (const auto& [range, kind, period, body] : events) {
    if (kind == Kind::Dropped) timeline.dropped_intervals.add_range(range);
    if (kind == Kind::Idle) timeline.idle_ranges.push_back(range);
    if (kind == Kind::Deletion || kind == Kind::Idle) timeline.excluded_ranges.push_back(range);
    if (kind == Kind::Deletion) timeline.boundary_indexes.insert(range.first_interval_index);
    if (kind == Kind::Command) {
      if (auto entry = parse_fields<StageEntry>(body)) entries.push_back(*std::move(entry));
    } else if (kind == Kind::Stamp) {
      const Result<StageStamp> stamp = parse_fields<StageStamp>(body);
      if (!stamp) continue;
      ClusterTime& time = stamp_times.try_emplace(stamp->command_id, stamp->time).first->second;
      time = std::min(time, stamp->time);
    }
  }
  for (const IntervalRange& range : timeline.excluded_ranges)
    timeline.dropped_intervals.remove_range(range);

  const StageLog log(std::move(entries));
  for (const StageEntry& entry : log.get_entries()) timeline.command_counts[entry.id] = 0;
  add_legacy_history(timeline, events, log, record);
  add_changes(timeline, list_changes(log, stamp_times), record);
  return timeline;
}

ClusterTime find_earliest_live_time(const StageRecord& stage, ClusterTime time) {
  if (stage.state == StageState::Live || time + max_command_lead < stage.state_change_time)
    return time;
  if (stage.show.has_started() && !is_show_break(stage.state, StageState::Live)) return time;
  const StageTimeline timeline = make_stage_timeline(stage.name, {}, &stage);
  const IntervalIndex index = get_interval_index(time);
  const auto is_live_in_interval = [&](const TimelinePeriod& period) {
    return period.state == StageState::Live && period.end_time > get_interval_start(index);
  };
  const bool shares_interval = timeline.boundary_indexes.contains(index + 1) ||
                               std::ranges::any_of(timeline.periods, is_live_in_interval);
  return shares_interval ? get_interval_start(index + 1) : time;
}

}  // namespace voxcast
