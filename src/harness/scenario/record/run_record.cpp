#include "harness/scenario/record/run_record.h"

#include <algorithm>

#include <fmt/core.h>
#include <boost/pfr/core.hpp>

#include "protocol/message_codec.h"

namespace voxcast {
namespace {

constexpr std::string_view record_signature = "voxcast run record 7";

template <typename Value>
concept Container = requires(Value value) { value.insert(value.end(), *value.begin()); };

// Aggregates and containers are written member by member; the rest as in control messages.
template <typename Value>
void write_value(ByteWriter& writer, const Value& value) {
  if constexpr (std::is_same_v<Value, DisplayLog>) {
    writer.write_sized_bytes(value.get_bytes());
  } else if constexpr (std::is_same_v<Value, std::vector<HoldRecord>>) {
    return;
  } else if constexpr (std::is_signed_v<Value>) {
    writer.write<Value>(value);
  } else if constexpr (Container<Value>) {
    writer.write_varint(value.size());
    for (const auto& element : value) write_value(writer, element);
  } else if constexpr (requires { value.second; }) {
    write_value(writer, value.first);
    write_value(writer, value.second);
  } else if constexpr (std::is_aggregate_v<Value>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { write_value(writer, field); });
  } else {
    FieldCodec<Value>::write_field(writer, value);
  }
}

template <typename Value>
void read_value(ByteReader& reader, Value& value) {
  if constexpr (std::is_same_v<Value, DisplayLog>) {
    std::optional<DisplayLog> log = DisplayLog::parse_bytes(reader.read_sized_bytes());
    if (!log) return reader.set_failed();
    value = std::move(*log);
  } else if constexpr (std::is_same_v<Value, std::vector<HoldRecord>>) {
    return;
  } else if constexpr (std::is_signed_v<Value>) {
    value = reader.read<Value>();
  } else if constexpr (Container<Value>) {
    for (auto count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
      if constexpr (requires { typename Value::key_type; }) {
        typename Value::key_type key;
        read_value(reader, key);
        read_value(reader, value[key]);
      } else {
        value.push_back({});
        read_value(reader, value.back());
      }
    }
  } else if constexpr (std::is_aggregate_v<Value>) {
    boost::pfr::for_each_field(value, [&](auto& field) { read_value(reader, field); });
  } else {
    FieldCodec<Value>::read_field(reader, value);
  }
}

}  // namespace

const CaptureRecord* find_nearest_capture(std::span<const CaptureRecord> captures,
                                          ClusterTime timestamp, Duration max_distance) {
  auto nearest = std::ranges::lower_bound(captures, timestamp, {}, &CaptureRecord::timestamp);
  if (nearest != captures.begin() &&
      (nearest == captures.end() ||
       timestamp - nearest[-1].timestamp < nearest->timestamp - timestamp)) {
    --nearest;
  }
  const bool is_match =
      nearest != captures.end() && abs(nearest->timestamp - timestamp) <= max_distance;
  return is_match ? &*nearest : nullptr;
}

Bytes serialize_run_record(const RunRecord& record) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_string(record_signature);
  write_value(writer, record);
  return bytes;
}

Result<RunRecord> parse_run_record(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_string() != record_signature) reader.set_failed();
  RunRecord record;
  read_value(reader, record);
  if (!reader.is_complete()) {
    return make_error(ErrorCode::Corrupt,
                      fmt::format("run record of {} bytes is truncated or corrupt", bytes.size()));
  }
  return record;
}

Status merge_run_record(RunRecord& record, RunRecord part) {
  std::ranges::move(part.viewers, std::back_inserter(record.viewers));
  std::ranges::move(part.invalid_reasons, std::back_inserter(record.invalid_reasons));
  std::ranges::move(part.exited_nodes, std::back_inserter(record.exited_nodes));
  std::ranges::move(part.rig_images, std::back_inserter(record.rig_images));
  record.timings.merge(part.timings);
  for (const auto& [name, value] : part.diagnostics) {
    const auto [entry, is_new] = record.diagnostics.try_emplace(name, value);
    if (is_new) continue;
    const bool is_total = name.starts_with("cpu_cores_") ||
                          name.find("_mbps") != std::string::npos || name.ends_with("_count");
    entry->second = is_total ? entry->second + value : std::max(entry->second, value);
  }
  std::ranges::sort(record.viewers, {}, &ViewerRecord::viewer_index);
  const auto duplicate =
      std::ranges::adjacent_find(record.viewers, {}, &ViewerRecord::viewer_index);
  if (duplicate == record.viewers.end()) return {};
  return make_error(ErrorCode::Conflict,
                    fmt::format("viewer_index {} is in two run records", duplicate->viewer_index));
}

}  // namespace voxcast
