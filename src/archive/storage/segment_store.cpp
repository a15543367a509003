#include "archive/storage/segment_store.h"

#include <fmt/core.h>

#include "archive/storage/archive_names.h"
#include "archive/storage/sealed_file.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

// Bounds the memory that a stalled disk holds.
constexpr std::size_t max_pending_count = 96;
constexpr std::string_view segment_extension = ".vxs";
constexpr std::string_view commit_extension = ".commit";
constexpr std::string_view tombstone_extension = ".deleted";
constexpr std::string_view start_extension = ".start";
constexpr std::string_view history_extension = ".history";
constexpr std::string_view event_magic = "VXEV";

std::string_view get_event_extension(ShowEvent::Kind kind) {
  if (kind == ShowEvent::Kind::Deletion) return tombstone_extension;
  return kind == ShowEvent::Kind::Start ? start_extension : history_extension;
}

std::string get_bucket_path(const SegmentKey& key) {
  return encode_stage_name(key.stage) + "/" +
         format_interval_index(get_bucket_start(key.interval_index));
}

void add_file_name(StoredBucket& bucket, std::string_view name) {
  const std::size_t dot_index = std::min(name.find('.'), name.size());
  const std::optional<IntervalIndex> index = parse_name_number(name.substr(0, dot_index));
  const std::string_view suffix = name.substr(dot_index);
  if (index && suffix == commit_extension) bucket[*index].has_commit_record = true;
  if (index && suffix.ends_with(segment_extension)) {
    const auto hash =
        parse_name_number(suffix.substr(1, suffix.size() - 1 - segment_extension.size()), 16);
    if (hash) bucket[*index].segment_hashes.push_back(*hash);
  }
}

}  // namespace

std::string get_segment_path(const SegmentKey& key, std::uint64_t hash) {
  return fmt::format("{}/{}.{:016x}{}", get_bucket_path(key),
                     format_interval_index(key.interval_index), hash, segment_extension);
}

std::string get_commit_path(const SegmentKey& key) {
  return fmt::format("{}/{}{}", get_bucket_path(key), format_interval_index(key.interval_index),
                     commit_extension);
}

template <typename Outcome, typename Operation>
Task<Outcome> SegmentStore::run_operation(Operation operation) {
  if (*pending_count_ >= max_pending_count) {
    co_return make_error(ErrorCode::Unavailable,
                         fmt::format("the disk has {} pending operations", *pending_count_));
  }
  ++*pending_count_;
  Completion<Outcome> completion;
  operation([pending_count = pending_count_, callback = completion.make_callback()](
                TimePoint now, Outcome outcome) {
    --*pending_count;
    callback(now, std::move(outcome));
  });
  co_return co_await completion;
}

Task<Status> SegmentStore::write_file(std::string path, SharedContents contents) {
  write_status_ = co_await run_operation<Status>(
      [&](auto callback) { disk_.write_file(path, contents, std::move(callback)); });
  co_return write_status_;
}

Task<Result<SharedContents>> SegmentStore::read_file(std::string path) {
  return run_operation<Result<SharedContents>>(
      [this, path](auto callback) { disk_.read_file(path, std::move(callback)); });
}

Task<Result<std::vector<std::string>>> SegmentStore::list_directory(std::string path) {
  return run_operation<Result<std::vector<std::string>>>(
      [this, path](auto callback) { disk_.list_directory(path, std::move(callback)); });
}

Task<Status> SegmentStore::write_segment(SegmentId id, SharedContents contents) {
  const Status status = co_await write_file(get_segment_path(id.key, id.hash), std::move(contents));
  if (status) corrupt_files_.erase({id.key, id.hash});
  co_return status;
}

Task<Result<SharedContents>> SegmentStore::read_segment(SegmentKey key, std::uint64_t hash) {
  const std::string path = get_segment_path(key, hash);
  Result<SharedContents> contents = co_await read_file(path);
  if (contents && compute_archive_hash(**contents) != hash) {
    if (corrupt_files_.emplace(key, hash).second) new_corrupt_keys_.insert(key);
    co_return make_error(ErrorCode::Corrupt, path + " does not match its hash");
  }
  if (contents) corrupt_files_.erase({key, hash});
  co_return contents;
}

Task<Status> SegmentStore::write_commit_record(SegmentRecord record) {
  return write_file(get_commit_path(record.key),
                    std::make_shared<std::string>(serialize_record(record)));
}

Task<Result<SegmentRecord>> SegmentStore::read_commit_record(SegmentKey key) {
  const Result<SharedContents> contents = co_await read_file(get_commit_path(key));
  VOXCAST_CO_RETURN_IF_ERROR(contents);
  Result<SegmentRecord> record = parse_record(**contents);
  if (record && record->key != key)
    co_return make_error(ErrorCode::Corrupt, get_commit_path(key) + " describes another interval");
  co_return record;
}

Task<Status> SegmentStore::remove_interval(SegmentKey key, StoredInterval files) {
  std::vector<std::string> paths;
  if (files.has_commit_record) paths.push_back(get_commit_path(key));
  for (const std::uint64_t hash : files.segment_hashes)
    paths.push_back(get_segment_path(key, hash));
  for (const std::string& path : paths) {
    VOXCAST_CO_RETURN_IF_ERROR(co_await run_operation<Status>(
        [&](auto callback) { disk_.remove_file(path, std::move(callback)); }));
  }
  co_return Status();
}

Task<Status> SegmentStore::write_event(const ShowEvent& event) {
  return write_file(fmt::format("{}/{}{}", encode_stage_name(event.range.stage),
                                format_event_name(event), get_event_extension(event.kind)),
                    std::make_shared<std::string>(seal_file(event_magic, serialize_event(event))));
}

Task<Result<std::vector<ShowEvent>>> SegmentStore::list_events(StageName stage) {
  const auto names = co_await list_directory(encode_stage_name(stage));
  VOXCAST_CO_RETURN_IF_ERROR(names);
  std::vector<ShowEvent> events;
  for (const std::string& name : *names) {
    if (!name.ends_with(tombstone_extension) && !name.ends_with(start_extension) &&
        !name.ends_with(history_extension))
      continue;
    const auto contents = co_await read_file(encode_stage_name(stage) + "/" + name);
    if (!contents && is_file_damage(contents.error())) continue;
    VOXCAST_CO_RETURN_IF_ERROR(contents);
    if ((*contents)->empty() && name.ends_with(tombstone_extension)) {
      const auto deletion = co_await parse_empty_tombstone(stage, name);
      VOXCAST_CO_RETURN_IF_ERROR(deletion);
      if (deletion->has_value()) events.push_back(**deletion);
      continue;
    }
    const Result<std::string_view> body = unseal_file(event_magic, **contents);
    if (!body) continue;
    const Result<ShowEvent> event = parse_event(std::string(*body));
    if (event && event->range.stage == stage) events.push_back(*event);
  }
  co_return events;
}

// A tombstone of release 0.1 has only its name, without a checksum. A damaged name must not delete
// other shows, so the range counts only if it starts and ends where a stored recording does.
Task<Result<std::optional<ShowEvent>>> SegmentStore::parse_empty_tombstone(StageName stage,
                                                                           std::string name) {
  name.resize(name.size() - tombstone_extension.size());
  const std::size_t dash_index = name.find('-');
  const auto first_index = parse_name_number(name.substr(0, dash_index));
  const auto last_index = parse_name_number(name.substr(dash_index + 1));
  std::optional<ShowEvent> deletion;
  if (dash_index == std::string::npos || !first_index || !last_index || *first_index > *last_index)
    co_return deletion;
  const ShowEvent event{{stage, *first_index, *last_index}, ShowEvent::Kind::Deletion};
  std::vector<IntervalIndex> indexes = {*first_index, *last_index, *last_index + 1};
  if (*first_index > 0) indexes.push_back(*first_index - 1);
  for (const IntervalIndex index : indexes) {
    const Result<StoredBucket> bucket = co_await list_bucket({stage, index});
    VOXCAST_CO_RETURN_IF_ERROR(bucket);
    if (bucket->contains(index) != event.range.contains_interval(index)) co_return deletion;
  }
  deletion = event;
  co_return deletion;
}

Task<Result<std::vector<StageName>>> SegmentStore::list_stages() {
  const auto names = co_await list_directory("");
  VOXCAST_CO_RETURN_IF_ERROR(names);
  std::vector<StageName> stages;
  for (const std::string& name : *names) {
    if (const auto stage = decode_stage_name(name)) stages.push_back(*stage);
  }
  co_return stages;
}

Task<Result<std::vector<IntervalIndex>>> SegmentStore::list_buckets(StageName stage) {
  const auto names = co_await list_directory(encode_stage_name(stage));
  VOXCAST_CO_RETURN_IF_ERROR(names);
  std::vector<IntervalIndex> bucket_starts;
  for (const std::string& name : *names) {
    if (const auto start = parse_name_number(name)) bucket_starts.push_back(*start);
  }
  co_return bucket_starts;
}

Task<Result<StoredBucket>> SegmentStore::list_bucket(SegmentKey key) {
  const auto names = co_await list_directory(get_bucket_path(key));
  VOXCAST_CO_RETURN_IF_ERROR(names);
  StoredBucket bucket;
  for (const std::string& name : *names) add_file_name(bucket, name);
  co_return bucket;
}

}  // namespace voxcast
