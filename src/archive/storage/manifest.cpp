#include "archive/storage/manifest.h"

#include <algorithm>
#include <span>

#include "archive/storage/archive_names.h"
#include "archive/supplement.h"
#include "control/control_routes.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

const std::string entry_prefix = std::string(control_routes::archive_key_prefix) + "segments/";
const std::string tombstone_prefix = std::string(control_routes::archive_key_prefix) + "deleted/";
const std::string signature_prefix =
    std::string(control_routes::archive_key_prefix) + "signatures/";
const std::string start_prefix = std::string(control_routes::archive_key_prefix) + "starts/";
const std::string history_prefix = std::string(control_routes::archive_key_prefix) + "history/";
const std::string coverage_prefix = std::string(control_routes::archive_key_prefix) + "coverage/";
const std::string marker_prefix = control_routes::archive_marker_prefix;

// One transaction then crosses over five hours of a show.
constexpr IntervalIndex max_skip_step_count = 64;
// Below etcd's limit of 128 operations for a transaction.
constexpr std::size_t max_read_count = 64;
// Bounds a value to about 30 KB.
constexpr std::size_t max_coverage_range_count = 2000;

std::string format_flag(bool value) { return value ? "1" : "0"; }

std::string make_key(const std::string& prefix, const SegmentKey& key) {
  return prefix + encode_stage_name(key.stage) + "/" +
         format_interval_index(std::min(key.interval_index, max_interval_index));
}

KeyRange make_entry_range(const SegmentKey& first_key, IntervalIndex last_index) {
  return {.begin = make_key(entry_prefix, first_key),
          .end = make_prefix_range(make_key(entry_prefix, {first_key.stage, last_index})).end};
}

Result<SegmentId> parse_segment_id(const std::string& text) {
  // Release 0.1 stored the whole commit record.
  if (const Result<SegmentRecord> record = parse_record(text)) return record->get_id();
  return parse_fields<SegmentId>(text);
}

// A value is the flag is_reported, then the SegmentId.
Transaction make_swap(std::span<const ManifestEntry> entries) {
  Transaction transaction;
  for (const ManifestEntry& entry : entries) {
    const std::string key = make_key(entry_prefix, entry.id.key);
    transaction.conditions.push_back({key, entry.revision});
    transaction.puts.push_back({key, format_flag(entry.is_reported) + serialize_fields(entry.id)});
  }
  return transaction;
}

Result<std::vector<ManifestEntry>> parse_entries(const std::vector<KeyValue>& values) {
  std::vector<ManifestEntry> entries;
  for (const auto& [key, value, revision] : values) {
    Result<SegmentId> id = parse_segment_id(value.substr(value.empty() ? 0 : 1));
    VOXCAST_RETURN_IF_ERROR(id);
    entries.push_back({std::move(*id), value.starts_with(format_flag(true)), revision});
  }
  return entries;
}

const std::string& get_event_prefix(ShowEvent::Kind kind) {
  if (kind == ShowEvent::Kind::Deletion) return tombstone_prefix;
  return kind == ShowEvent::Kind::Start ? start_prefix : history_prefix;
}

std::string make_event_key(const ShowEvent& event) {
  return get_event_prefix(event.kind) + encode_stage_name(event.range.stage) + "/" +
         format_event_name(event);
}

KeyRange make_stage_range(const std::string& prefix, const StageName& stage) {
  return make_prefix_range(prefix + encode_stage_name(stage) + "/");
}

KeyRange make_tombstone_range(const StageName& stage) {
  return make_stage_range(tombstone_prefix, get_base_stage(stage));
}

// Skips a value that differs from its key: a damaged tombstone would delete other shows.
std::set<ShowEvent> parse_events(const std::vector<KeyValue>& values, ShowEvent::Kind kind) {
  std::set<ShowEvent> events;
  for (const KeyValue& value : values) {
    const Result<IntervalRange> range = parse_fields<IntervalRange>(value.value);
    if (range && make_event_key({*range, kind}) == value.key) events.insert({*range, kind});
  }
  return events;
}

}  // namespace

bool ManifestBucket::is_deleted(IntervalIndex index) const {
  return std::ranges::any_of(deleted_shows,
                             [index](const Show& show) { return show.contains_interval(index); });
}

Task<Result<std::optional<ManifestEntry>>> Manifest::read_entry(SegmentKey key) {
  auto entries = co_await read_entries({make_key(entry_prefix, key)});
  VOXCAST_CO_RETURN_IF_ERROR(entries);
  co_return entries->empty() ? std::nullopt : std::optional(std::move(entries->front()));
}

Task<Result<ManifestEntry>> Manifest::swap_entry(ManifestEntry entry) {
  const std::string key = make_key(entry_prefix, entry.id.key);
  Transaction transaction = make_swap({&entry, 1});
  transaction.reads = {{key}, make_tombstone_range(entry.id.key.stage)};
  const auto result = co_await store_.await_transaction(std::move(transaction));
  VOXCAST_CO_RETURN_IF_ERROR(result);
  for (const ShowEvent& deletion : parse_events(result->reads[1], ShowEvent::Kind::Deletion)) {
    if (!deletion.range.contains_interval(entry.id.key.interval_index)) continue;
    VOXCAST_CO_RETURN_IF_ERROR(co_await add_event(deletion));
    co_return make_error(ErrorCode::NotFound, "manifest entry " + key + " is in a deleted show");
  }
  auto entries = parse_entries(result->reads[0]);
  VOXCAST_CO_RETURN_IF_ERROR(entries);
  if (entries->empty())
    co_return make_error(ErrorCode::Conflict, "manifest entry " + key + " was removed");
  co_return std::move(entries->front());
}

Task<Result<bool>> Manifest::swap_entries(std::vector<ManifestEntry> entries) {
  const auto result = co_await store_.await_transaction(make_swap(entries));
  VOXCAST_CO_RETURN_IF_ERROR(result);
  co_return result->has_succeeded;
}

Task<Result<ManifestBucket>> Manifest::read_bucket(SegmentKey key) {
  const IntervalIndex start = get_bucket_start(key.interval_index);
  const auto result = co_await store_.await_transaction(
      {.reads = {make_entry_range({key.stage, start}, start + intervals_per_bucket - 1),
                 make_tombstone_range(key.stage)}});
  VOXCAST_CO_RETURN_IF_ERROR(result);
  auto entries = parse_entries(result->reads[0]);
  VOXCAST_CO_RETURN_IF_ERROR(entries);
  ManifestBucket bucket;
  for (ManifestEntry& entry : *entries) bucket.entries.emplace(entry.id.key.interval_index, entry);
  for (const ShowEvent& event : parse_events(result->reads[1], ShowEvent::Kind::Deletion))
    bucket.deleted_shows.push_back(event.range);
  co_return bucket;
}

Task<Result<std::vector<StageName>>> Manifest::list_stages() {
  KeyRange range = make_prefix_range(entry_prefix);
  range.limit = 1;
  const auto result =
      co_await store_.await_transaction({.reads = {range, make_prefix_range(signature_prefix)}});
  VOXCAST_CO_RETURN_IF_ERROR(result);
  std::set<StageName> stages;
  for (const KeyValue& value : result->reads[1]) {
    if (const auto deletion = parse_fields<SignedDeletion>(value.value))
      stages.insert(deletion->show.stage);
  }
  Result<std::vector<ManifestEntry>> entries = parse_entries(result->reads[0]);
  while (true) {
    VOXCAST_CO_RETURN_IF_ERROR(entries);
    if (entries->empty()) co_return std::vector(stages.begin(), stages.end());
    const SegmentKey& key = entries->front().id.key;
    stages.insert(key.stage);
    range.begin = make_entry_range(key, max_interval_index).end;
    entries = co_await read_entries(range);
  }
}

Task<Result<std::optional<IntervalIndex>>> Manifest::find_first_interval(SegmentKey first_key) {
  // etcd visits every key of a range, whatever the limit. A short range usually suffices.
  const auto nearby = co_await find_interval(
      make_entry_range(first_key, first_key.interval_index + intervals_per_bucket));
  if (!nearby || nearby->has_value()) co_return nearby;
  co_return co_await find_interval(make_entry_range(first_key, max_interval_index));
}

Task<Result<std::optional<IntervalIndex>>> Manifest::find_interval_in_ranges(
    std::vector<IntervalRange> ranges) {
  for (auto range = ranges.begin(); range != ranges.end();) {
    Transaction transaction;
    for (; range != ranges.end() && transaction.reads.size() < max_read_count; ++range) {
      transaction.reads.push_back(make_entry_range({range->stage, range->first_interval_index},
                                                   range->last_interval_index));
      transaction.reads.back().limit = 1;
    }
    const auto result = co_await store_.await_transaction(std::move(transaction));
    VOXCAST_CO_RETURN_IF_ERROR(result);
    for (const std::vector<KeyValue>& values : result->reads) {
      const auto entries = parse_entries(values);
      VOXCAST_CO_RETURN_IF_ERROR(entries);
      if (!entries->empty()) co_return std::optional(entries->front().id.key.interval_index);
    }
  }
  co_return std::optional<IntervalIndex>();
}

Task<Result<IntervalIndex>> Manifest::find_show_end(SegmentKey key, IntervalIndex max_index) {
  while (true) {
    const Result<IntervalIndex> index = co_await skip_within_show(key, max_index);
    VOXCAST_CO_RETURN_IF_ERROR(index);
    if (*index == max_index) co_return index;
    KeyRange range = make_entry_range({key.stage, *index + 1},
                                      std::min(max_index, *index + max_intervals_between_segments));
    range.is_descending = true;
    const auto later_index = co_await find_interval(std::move(range));
    VOXCAST_CO_RETURN_IF_ERROR(later_index);
    if (!later_index->has_value()) co_return index;
    key.interval_index = **later_index;
  }
}

// Advances in steps of the largest gap within a show, for as long as each step finds an entry.
Task<Result<IntervalIndex>> Manifest::skip_within_show(SegmentKey key, IntervalIndex max_index) {
  Transaction transaction;
  for (IntervalIndex count = 1; count <= max_skip_step_count; ++count) {
    transaction.reads.push_back({make_key(
        entry_prefix, {key.stage, key.interval_index + count * max_intervals_between_segments})});
  }
  const auto result = co_await store_.await_transaction(std::move(transaction));
  VOXCAST_CO_RETURN_IF_ERROR(result);
  const auto step_count = std::min<IntervalIndex>(
      std::ranges::find_if(result->reads, std::ranges::empty) - result->reads.begin(),
      (max_index - key.interval_index) / max_intervals_between_segments);
  co_return key.interval_index + (step_count * max_intervals_between_segments);
}

Task<Status> Manifest::add_event(ShowEvent event, std::string deletion_signature) {
  const auto& [stage, first_index, last_index] = event.range;
  const std::string value = get_event_prefix(event.kind) == history_prefix
                                ? serialize_event(event)
                                : serialize_fields(event.range);
  Transaction transaction{.puts = {{make_event_key(event), value}}};
  if (!deletion_signature.empty()) {
    transaction.puts.push_back(
        {signature_prefix + encode_stage_name(stage) + "/" + format_event_name(event),
         serialize_fields(SignedDeletion{event.range, std::move(deletion_signature)})});
  }
  if (event.kind == ShowEvent::Kind::Deletion) {
    for (int number = 0; number <= max_supplement_count; ++number)
      transaction.deletes.push_back(
          make_entry_range({get_supplement_stage(stage, number), first_index}, last_index));
  }
  VOXCAST_CO_RETURN_IF_ERROR(co_await store_.await_transaction(std::move(transaction)));
  co_return Status();
}

Task<Result<std::vector<SignedDeletion>>> Manifest::read_signed_deletions(StageName stage) {
  const auto result =
      co_await store_.await_transaction({.reads = {make_stage_range(signature_prefix, stage)}});
  VOXCAST_CO_RETURN_IF_ERROR(result);
  std::vector<SignedDeletion> deletions;
  for (const KeyValue& value : result->reads[0]) {
    Result<SignedDeletion> deletion = parse_fields<SignedDeletion>(value.value);
    if (deletion && deletion->show.stage == stage) deletions.push_back(std::move(*deletion));
  }
  co_return deletions;
}

Task<Result<std::set<ShowEvent>>> Manifest::read_events(StageName stage) {
  const auto result = co_await store_.await_transaction(
      {.reads = {make_stage_range(tombstone_prefix, stage), make_stage_range(start_prefix, stage),
                 make_stage_range(history_prefix, stage)}});
  VOXCAST_CO_RETURN_IF_ERROR(result);
  std::set<ShowEvent> events = parse_events(result->reads[0], ShowEvent::Kind::Deletion);
  events.merge(parse_events(result->reads[1], ShowEvent::Kind::Start));
  for (const KeyValue& value : result->reads[2]) {
    const Result<ShowEvent> event = parse_event(value.value);
    if (event && make_event_key(*event) == value.key) events.insert(*event);
  }
  co_return events;
}

Task<Result<std::map<NodeName, SyncMarker>>> Manifest::read_markers() {
  const auto result =
      co_await store_.await_transaction({.reads = {make_prefix_range(marker_prefix)}});
  VOXCAST_CO_RETURN_IF_ERROR(result);
  std::map<NodeName, SyncMarker> markers;
  for (const auto& [key, value, revision] : result->reads[0])
    markers[key.substr(marker_prefix.size())] = {value == format_flag(true), revision};
  co_return markers;
}

Task<Result<std::vector<IntervalRange>>> Manifest::read_coverage(NodeName node_name) {
  const auto result = co_await store_.await_transaction({.reads = {{coverage_prefix + node_name}}});
  VOXCAST_CO_RETURN_IF_ERROR(result);
  for (const KeyValue& value : result->reads[0]) {
    if (auto ranges = parse_fields<std::vector<IntervalRange>>(value.value)) co_return ranges;
  }
  co_return std::vector<IntervalRange>();
}

Task<Result<SyncMarker>> Manifest::swap_marker(NodeName node_name, SyncMarker marker,
                                               std::optional<std::vector<IntervalRange>> coverage) {
  const std::string key = marker_prefix + node_name;
  Transaction transaction{.conditions = {{key, marker.revision}},
                          .puts = {{key, format_flag(marker.is_synchronized)}}};
  if (coverage) {
    std::ranges::sort(*coverage, std::greater(), &IntervalRange::count_intervals);
    coverage->resize(std::min(coverage->size(), max_coverage_range_count));
    transaction.puts.push_back({coverage_prefix + node_name, serialize_fields(*coverage)});
  }
  const auto result = co_await store_.await_transaction(std::move(transaction));
  VOXCAST_CO_RETURN_IF_ERROR(result);
  if (!result->has_succeeded)
    co_return make_error(ErrorCode::Conflict, key + " was changed concurrently");
  co_return SyncMarker{marker.is_synchronized, result->revision};
}

Task<Result<std::vector<ManifestEntry>>> Manifest::read_entries(KeyRange range) {
  const auto result = co_await store_.await_transaction({.reads = {std::move(range)}});
  VOXCAST_CO_RETURN_IF_ERROR(result);
  co_return parse_entries(result->reads[0]);
}

Task<Result<std::optional<IntervalIndex>>> Manifest::find_interval(KeyRange range) {
  range.limit = 1;
  const auto entries = co_await read_entries(std::move(range));
  VOXCAST_CO_RETURN_IF_ERROR(entries);
  co_return entries->empty() ? std::nullopt : std::optional(entries->front().id.key.interval_index);
}

}  // namespace voxcast
