#include "archive/show.h"

#include <fmt/core.h>

#include "archive/storage/archive_names.h"
#include "archive/storage/sealed_file.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

// The stored form has only the members that the kind uses.
struct StoredEvent {
  ShowEvent event;
};

bool has_body(ShowEvent::Kind kind) {
  return kind == ShowEvent::Kind::Command || kind == ShowEvent::Kind::Stamp;
}

}  // namespace

template <>
struct FieldCodec<StoredEvent> {
  static void write_field(ByteWriter& writer, const StoredEvent& stored) {
    const auto& [range, kind, period, body] = stored.event;
    FieldCodec<IntervalRange>::write_field(writer, range);
    FieldCodec<ShowEvent::Kind>::write_field(writer, kind);
    if (kind == ShowEvent::Kind::Period) FieldCodec<StagePeriod>::write_field(writer, period);
    if (has_body(kind)) writer.write_string(body);
  }
  static void read_field(ByteReader& reader, StoredEvent& stored) {
    auto& [range, kind, period, body] = stored.event;
    FieldCodec<IntervalRange>::read_field(reader, range);
    FieldCodec<ShowEvent::Kind>::read_field(reader, kind);
    if (kind == ShowEvent::Kind::Period) FieldCodec<StagePeriod>::read_field(reader, period);
    if (has_body(kind)) body = reader.read_string();
  }
};

std::uint64_t count_intervals(const std::vector<IntervalRange>& gaps) {
  std::uint64_t count = 0;
  for (const IntervalRange& gap : gaps) count += gap.count_intervals();
  return count;
}

std::string format_event_name(const ShowEvent& event) {
  if (has_body(event.kind)) {
    return fmt::format("{}-{:016x}", event.kind == ShowEvent::Kind::Stamp ? "stamp" : "command",
                       compute_archive_hash(event.body));
  }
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

std::string serialize_event(const ShowEvent& event) { return serialize_fields(StoredEvent{event}); }

Result<ShowEvent> parse_event(const std::string& body) {
  Result<StoredEvent> stored = parse_fields<StoredEvent>(body);
  VOXCAST_RETURN_IF_ERROR(stored);
  return std::move(stored->event);
}

}  // namespace voxcast
