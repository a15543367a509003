#include "archive/idle_detector.h"

#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

constexpr Duration check_interval = 1s;
// One encoder's denial suffices for a range of this length, so that another's outage makes no gap.
// A later backfill still extends the show.
constexpr std::uint64_t max_startup_interval_count = max_startup_duration / segment_duration;

bool ends_at_estimate(const TimelinePeriod& period, const IntervalRange& range) {
  return period.has_estimated_limit &&
         period.end_time <= get_interval_start(range.last_interval_index + 1) + min_live_duration;
}

// A range of max_intervals_between_segments separates shows even if the cluster was shut down in
// it. After a command that no node could date, the rigs were not running either.
bool requires_running_encoder(const StageHistory& history, const IntervalRange& range) {
  const TimelinePeriod* period =
      history.get_timeline().find_period(get_interval_start(range.last_interval_index));
  return range.count_intervals() > max_startup_interval_count &&
         range.count_intervals() < max_intervals_between_segments && period != nullptr &&
         !period->is_uncertain && period->has_exact_start && !ends_at_estimate(*period, range);
}

}  // namespace

Task<Status> IdleDetector::check_periodically() {
  while (true) {
    co_await timer_.sleep_for(check_interval);
    std::set<StageName> stages = event_log_.list_stages();
    for (const IntervalRange& range : monitor_.get_coverage().list_ranges())
      stages.insert(range.stage);
    for (const StageName& stage : stages) {
      const std::vector<IntervalRange> recorded_ranges = monitor_.get_coverage().list_ranges(stage);
      const StageHistory history = event_log_.get_history(stage, recorded_ranges);
      if (history.get_timeline().has_unobserved_command) continue;
      const std::vector<IntervalRange> candidates = history.list_idle_candidates(recorded_ranges);
      for (const IntervalRange& range : candidates) {
        if (requires_running_encoder(history, range)) {
          if (co_await had_encoder_outage(range)) continue;
        }
        if (co_await is_range_idle(range))
          std::ignore = co_await event_log_.commit_event({range, ShowEvent::Kind::Idle});
      }
    }
  }
}

// True unless some encoder ran the stage in all of range but max_startup_interval_count intervals.
Task<bool> IdleDetector::had_encoder_outage(IntervalRange range) {
  const std::vector<NodeRecord> encoders = spools_.get_encoders();
  CoverageIndex outage;
  outage.add_range(range);
  for (const NodeRecord& encoder : encoders) {
    const auto answer = parse_fields<std::vector<IntervalRange>>(co_await spools_.call_spool(
        encoder, {spool_routes::list_downtime, serialize_fields(range)}));
    if (!answer) continue;
    CoverageIndex downtime;
    for (const IntervalRange& part : *answer) downtime.add_range(part);
    for (const IntervalRange& uptime : downtime.list_gaps(range)) outage.remove_range(uptime);
  }
  co_return count_intervals(outage.list_ranges()) > max_startup_interval_count;
}

// An interval moves from a spool to the manifest, so they are asked in that order.
Task<bool> IdleDetector::is_range_idle(IntervalRange range) {
  const std::vector<NodeRecord> encoders = spools_.get_encoders();
  std::size_t silent_count = 0;
  for (const NodeRecord& encoder : encoders) {
    const auto is_captured = parse_fields<bool>(co_await spools_.call_spool(
        encoder, {spool_routes::check_capture, serialize_fields(range)}));
    if (is_captured && *is_captured) co_return false;
    if (!is_captured &&
        (++silent_count == encoders.size() || range.count_intervals() > max_startup_interval_count))
      co_return false;
  }
  const auto gaps = co_await catalog_.list_gaps(range);
  co_return gaps && gaps->size() == 1 && gaps->front() == range;
}

}  // namespace voxcast
