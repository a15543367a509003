#include "archive/drop_collector.h"

#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

constexpr Duration check_interval = 1s;

std::vector<IntervalRange> list_hidden_losses(const std::vector<IntervalRange>& dropped_ranges,
                                              const CoverageIndex& coverage,
                                              const ShowEventLog& event_log) {
  std::map<StageName, std::vector<IntervalRange>> ranges_by_stage;
  for (const IntervalRange& range : dropped_ranges) ranges_by_stage[range.stage].push_back(range);
  std::vector<IntervalRange> losses;
  for (const auto& [stage, ranges] : ranges_by_stage) {
    const std::vector<IntervalRange> recorded_ranges = coverage.list_ranges(stage);
    std::ranges::move(
        event_log.get_history(stage, recorded_ranges).list_hidden_losses(recorded_ranges, ranges),
        std::back_inserter(losses));
  }
  return losses;
}

}  // namespace

Task<Status> collect_drops_periodically(ManifestMonitor& monitor, ShowEventLog& event_log,
                                        SpoolClient& spools, TaskTimer& timer) {
  while (true) {
    co_await timer.sleep_for(check_interval);
    const std::vector<NodeRecord> encoders = spools.get_encoders();
    for (const NodeRecord& encoder : encoders) {
      const auto dropped_ranges = parse_fields<std::vector<IntervalRange>>(
          co_await spools.call_spool(encoder, {spool_routes::list_dropped_ranges}));
      if (!dropped_ranges || dropped_ranges->empty()) continue;
      // A node that is still reading the manifest would take an initial state for the history.
      if (!co_await monitor.check_completeness()) break;
      const std::vector<IntervalRange> losses =
          list_hidden_losses(*dropped_ranges, monitor.get_coverage(), event_log);
      for (const IntervalRange& range : losses)
        std::ignore = co_await event_log.commit_event({range, ShowEvent::Kind::Dropped});
    }
  }
}

}  // namespace voxcast
