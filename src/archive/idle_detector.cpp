#include "archive/idle_detector.h"

#include "archive/archive_fields.h"

namespace voxcast {
namespace {

constexpr Duration check_interval = 1s;
// Encoders and rigs need up to this long to start. One encoder's denial suffices for such a range,
// so that another's outage makes no gap. A later backfill still extends the show.
constexpr std::uint64_t max_startup_interval_count = 2;

}  // namespace

Task<Status> IdleDetector::check_periodically() {
  while (true) {
    co_await timer_.sleep_for(check_interval);
    std::set<StageName> stages = event_log_.list_stages();
    for (const IntervalRange& range : monitor_.get_coverage().list_ranges())
      stages.insert(range.stage);
    for (const StageName& stage : stages) {
      const std::vector<IntervalRange> candidates =
          event_log_.get_history(stage).list_idle_candidates(
              monitor_.get_coverage().list_ranges(stage));
      for (const IntervalRange& range : candidates) {
        if (co_await is_range_idle(range))
          std::ignore = co_await event_log_.commit_event({range, ShowEvent::Kind::Idle});
      }
    }
  }
}

// An interval moves from a spool to the manifest, so they are asked in that order.
Task<bool> IdleDetector::is_range_idle(IntervalRange range) {
  const std::vector<NodeRecord> encoders = spools_.get_encoders();
  std::size_t silent_count = 0;
  for (const NodeRecord& encoder : encoders) {
    const auto is_captured = parse_fields<bool>(co_await spools_.call_spool(
        encoder, {spool_routes::check_capture, serialize_fields(range)}));
    if (is_captured && *is_captured) co_return false;
    // An encoder of an earlier release rejects the request.
    if (!is_captured && is_captured.error().code != ErrorCode::InvalidInput &&
        (++silent_count == encoders.size() || range.count_intervals() > max_startup_interval_count))
      co_return false;
  }
  const auto gaps = co_await catalog_.list_gaps(range);
  co_return gaps && gaps->size() == 1 && gaps->front() == range;
}

}  // namespace voxcast
