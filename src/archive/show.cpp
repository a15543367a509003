#include "archive/show.h"

#include <fmt/core.h>

#include "archive/storage/archive_names.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

// The stored form of an event without a period.
struct RangeEvent {
  IntervalRange range;
  ShowEvent::Kind kind = ShowEvent::Kind::Deletion;
  static auto get_fields(auto& self) { return std::tie(self.range, self.kind); }
};

}  // namespace

std::uint64_t count_intervals(const std::vector<IntervalRange>& gaps) {
  std::uint64_t count = 0;
  for (const IntervalRange& gap : gaps) count += gap.count_intervals();
  return count;
}

std::string format_event_name(const ShowEvent& event) {
  std::string name = format_interval_index(event.range.first_interval_index) + "-" +
                     format_interval_index(event.range.last_interval_index);
  // These share their directory and key prefix with Kind::Idle.
  if (event.kind == ShowEvent::Kind::EstimatedStart) return name + ".estimated";
  if (event.kind == ShowEvent::Kind::Dropped) return name + ".dropped";
  if (event.kind != ShowEvent::Kind::Period) return name;
  const auto& [start_time, end_time, state] = event.period;
  return fmt::format(
      "{}.{:06}-{:06}.{}", name, (start_time.time_since_epoch() % segment_duration).count(),
      (end_time.time_since_epoch() % segment_duration).count(), get_stage_state_name(state));
}

std::string serialize_event(const ShowEvent& event) {
  if (event.kind == ShowEvent::Kind::Period) return serialize_fields(event);
  return serialize_fields(RangeEvent{event.range, event.kind});
}

Result<ShowEvent> parse_event(const std::string& body) {
  if (const auto event = parse_fields<RangeEvent>(body))
    return ShowEvent{event->range, event->kind};
  return parse_fields<ShowEvent>(body);
}

}  // namespace voxcast
