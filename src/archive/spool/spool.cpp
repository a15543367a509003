#include "archive/spool/spool.h"

#include <algorithm>

#include <fmt/core.h>

#include "archive/storage/archive_names.h"
#include "archive/tiled_frame.h"
#include "cluster/http_call.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

constexpr const char* spool_directory = "spool";
constexpr const char* log_suffix = ".log";
constexpr Duration update_interval = 100ms;
// From a cut. The archive normally reports within a third of this.
constexpr Duration write_delay = 800ms;
constexpr Duration write_retry_interval = 1s;
// Well below max_intervals_between_segments, so a crash cannot make a recorded show seem idle.
constexpr Duration release_log_save_delay = 1min;
// From a cut or the previous claim. Longer than a commit with an unresponsive node.
constexpr Duration claim_delay = 2s;
// From write_time. The holders' own recording is reported by then, and a backfilled one later.
constexpr Duration max_live_report_delay = 1s;
// The archive waits for a file that the spool offers, so one that stays unreadable is dropped.
constexpr Duration max_read_failure_duration = 10min;
// Each archive node claims once a second, so backfill takes about 30 MB/s of the venue's uplink.
constexpr std::size_t max_claim_size = 8 << 20;
constexpr std::size_t max_claim_count = 8;

std::string get_spool_path(const SegmentKey& key) {
  return fmt::format("{}/{}.{}", spool_directory, encode_stage_name(key.stage),
                     format_interval_index(key.interval_index));
}

std::string get_log_path(const SegmentKey& key) { return get_spool_path(key) + log_suffix; }

std::optional<SegmentKey> parse_spool_name(std::string_view name) {
  const std::size_t dot_index = name.find('.');
  const auto stage = decode_stage_name(name.substr(0, dot_index));
  const auto index = parse_name_number(name.substr(dot_index + 1));
  if (!stage || !index || *index >= max_interval_index) return std::nullopt;
  return SegmentKey{*stage, *index};
}

Error make_absent_error(const SegmentKey& key) {
  return make_error(ErrorCode::NotFound, get_spool_path(key) + " is not in the spool");
}

}  // namespace

void SpoolStatus::add_disk_limit(std::uint64_t available_size) {
  if (stored_size == 0) return;
  usage_ratio = std::max(usage_ratio, static_cast<double>(stored_size) /
                                          static_cast<double>(stored_size + available_size));
}

Spool::Spool(Disk& disk, const SpoolOptions& options) : disk_(disk), options_(options) {
  tasks_.start_task(load_entries(), [this](const Status& status) {
    is_loaded_ = true;
    log_.enable_writes();
    status_.write_status = status;
  });
}

void Spool::record_media(TimePoint now, RecordedMedia media) {
  cluster_time_offset_ = media.publish_time.time_since_epoch() - now.time_since_epoch();
  const SharedLayer* layer = std::get_if<SharedLayer>(&media.content);
  const ClusterTime capture_time = layer != nullptr
                                       ? (*layer)->frame_id.capture_time
                                       : std::get<AudioPacket>(media.content).capture_time;
  const SegmentKey key{media.stage, get_interval_index(capture_time)};
  SegmentCutter& cutter = cutters_.try_emplace(key.stage, key.stage).first->second;
  if (!cutter.accepts_interval(key.interval_index)) return;
  Segment& record = log_.get_pending_record(get_log_path(key), key);
  if (!media.is_on_air) {
    cutter.mark_off_air(capture_time);
    record.off_air_times.push_back(capture_time);
  }
  cutter.add_stamp({media.command_id, capture_time});
  add_stamp(record.stamps, {media.command_id, capture_time});
  if (layer == nullptr)
    return cutter.add_audio(
        record.audio_packets.emplace_back(std::get<AudioPacket>(media.content)));
  cutter.add_layer(*layer);
  const FrameId& frame_id = (*layer)->frame_id;
  const bool is_tile = (*layer)->tile_id != 0;
  std::vector<ArchivedFrame>& frames = is_tile ? record.tiles : record.frames;
  std::erase_if(frames, [&](const ArchivedFrame& frame) {
    return is_tile ? frame[0]->frame_id == frame_id : get_capture_time(frame) == capture_time;
  });
  ArchivedFrame frame = is_tile ? cutter.get_tile(frame_id) : cutter.get_frame(capture_time);
  if (!frame.empty()) frames.push_back(std::move(frame));
  sort_tiles(record.tiles);
  if ((*layer)->layer_index + 1 == (*layer)->layer_count) log_.start_flush();
}

void Spool::record_uptime(const StageName& stage, ClusterTime time) {
  uptime_intervals_.add_range({stage, get_interval_index(time), get_interval_index(time)});
}

TimePoint Spool::get_live_report_time(const StageName& stage) const {
  return status_.get_live_report_time(stage);
}

void Spool::handle_request(TimePoint now, HttpRequest request, HttpResponder responder) {
  reopen_recovered_segments(now);
  tasks_.start_task(serve_request(now, std::move(request)),
                    [responder = std::move(responder)](Result<std::string> body) {
                      responder(make_http_response(std::move(body), "application/octet-stream"));
                    });
}

void Spool::start_flush(TimePoint now) {
  is_stopping_ = true;
  reopen_recovered_segments(now);
  for (auto& [stage, cutter] : cutters_) cut_segments(now, cutter, max_interval_index);
  start_writes(no_timeout);
  release_log_.start_save();
}

bool Spool::may_have_captured(const IntervalRange& range) const {
  if (!is_loaded_ || !recovered_segments_.empty() || drop_log_.overlaps_range(range) ||
      release_log_.overlaps_range(range))
    return true;
  if (const auto cutter = cutters_.find(range.stage);
      cutter != cutters_.end() && cutter->second.get_first_open_interval().value_or(
                                      max_interval_index) <= range.last_interval_index)
    return true;
  return entries_.lower_bound({range.stage, range.first_interval_index}) !=
         entries_.upper_bound({range.stage, range.last_interval_index});
}

std::vector<IntervalRange> Spool::list_dropped_ranges() const {
  CoverageIndex intervals = drop_log_.get_intervals();
  // After a failed write, an interval is still in memory.
  for (const auto& [key, entry] : entries_)
    intervals.remove_range({key.stage, key.interval_index, key.interval_index});
  return intervals.list_ranges();
}

SpoolStatus Spool::get_status() const {
  SpoolStatus status = status_;
  status.segment_count = entries_.size();
  std::size_t max_count = 0;
  std::uint64_t memory_size = 0;
  for (const auto& [key, entry] : entries_) {
    max_count = std::max(max_count, ++status.stage_segment_counts[key.stage]);
    (entry.segment ? memory_size : status.stored_size) += entry.size;
  }
  status.usage_ratio =
      static_cast<double>(memory_size) / static_cast<double>(options_.max_memory_size);
  if (options_.max_duration > Duration::zero()) {
    status.usage_ratio = std::max(
        status.usage_ratio, static_cast<double>(max_count) / to_seconds(options_.max_duration));
  }
  return status;
}

void Spool::handle_timeout(TimePoint now) {
  if (now < next_update_time_) return;
  next_update_time_ = now + update_interval;
  log_.start_flush();
  log_.start_sync();
  drop_log_.start_save();
  if (now >= release_log_save_time_) {
    release_log_.start_save();
    release_log_save_time_ = now + release_log_save_delay;
  }
  reopen_recovered_segments(now);
  if (!cluster_time_offset_) return;
  const ClusterTime cut_time(now.time_since_epoch() + *cluster_time_offset_ - segment_cut_delay);
  if (cut_time >= get_interval_start(1)) {
    for (auto& [stage, cutter] : cutters_)
      cut_segments(now, cutter, get_interval_index(cut_time) - 1);
  }
  // A write replaces the interval's log, which may hold frames of an earlier run.
  if (!is_loaded_) return;
  // Each attempt on a full disk costs the serialization of a segment.
  if (!status_.write_status && now < last_write_time_ + write_retry_interval) return;
  last_write_time_ = now;
  start_writes(now);
}

void Spool::cut_segments(TimePoint now, SegmentCutter& cutter, IntervalIndex last_index) {
  for (Segment& segment : cutter.cut_segments_with_both_forms(last_index))
    add_entry(now, std::move(segment));
}

void Spool::add_entry(TimePoint now, Segment segment) {
  const SegmentKey key = segment.key;
  // This run may cut an interval before it has read an earlier run's log of it.
  if (const auto entry = entries_.find(key); entry != entries_.end() && entry->second.segment) {
    SegmentCutter cutter(key.stage);
    cutter.add_segment(*entry->second.segment);
    cutter.add_segment(segment);
    segment = std::move(cutter.cut_segments_with_both_forms(key.interval_index).at(0));
    entries_.erase(entry);
  }
  entries_.try_emplace(key, Entry{segment, summarize_segment(segment), count_payload_bytes(segment),
                                  now + write_delay, now + claim_delay});
  enforce_limits(key.stage);
}

void Spool::enforce_limits(const StageName& stage) {
  if (options_.max_duration > Duration::zero()) {
    auto oldest = entries_.lower_bound({stage, 0});
    for (auto count = std::distance(oldest, entries_.upper_bound({stage, max_interval_index}));
         count * segment_duration > options_.max_duration; --count) {
      oldest = drop_entry(oldest);
    }
  }
  std::size_t memory_size = 0;
  std::multimap<IntervalIndex, EntryMap::iterator> entries_in_memory;  // Of all stages.
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    if (!entry->second.segment) continue;
    memory_size += entry->second.size;
    entries_in_memory.emplace(entry->first.interval_index, entry);
  }
  for (const auto& [index, entry] : entries_in_memory) {
    if (memory_size <= options_.max_memory_size) break;
    memory_size -= entry->second.size;
    drop_entry(entry);
  }
}

// A file that survives its removal is loaded by the next run, and released again.
void Spool::remove_files(const SegmentKey& key) {
  disk_.remove_file(get_spool_path(key), [](TimePoint, const Status&) {});
  log_.remove_file(get_log_path(key));
}

Spool::EntryMap::iterator Spool::remove_entry(EntryMap::iterator entry) {
  remove_files(entry->first);
  write_queue_.erase(entry->first);
  return entries_.erase(entry);
}

Spool::EntryMap::iterator Spool::drop_entry(EntryMap::iterator entry) {
  ++status_.dropped_segment_count;
  drop_log_.add_interval(entry->first);
  return remove_entry(entry);
}

void Spool::release_segment(TimePoint now, const SegmentKey& key) {
  if (const auto entry = entries_.find(key); entry != entries_.end()) {
    if (now < entry->second.write_time + max_live_report_delay)
      status_.live_report_times[key.stage] = now;
    release_log_.add_interval(key);
    release_log_save_time_ = std::min(release_log_save_time_, now + release_log_save_delay);
    remove_entry(entry);
  }
  if (entries_.empty()) status_.write_status = {};
}

// The least recently claimed come first, so an interval that cannot be committed blocks no other.
SpoolClaim Spool::claim_segments(TimePoint now) {
  std::set<StageName> stages;
  for (const auto& [stage, cutter] : cutters_) {
    if (cutter.get_first_open_interval()) stages.insert(stage);
  }
  std::multimap<TimePoint, SegmentKey> due_keys;
  for (const auto& [key, entry] : entries_) {
    stages.insert(key.stage);
    if (entry.claim_time <= now) due_keys.emplace(entry.claim_time, key);
  }
  SpoolClaim claim{.stages = {stages.begin(), stages.end()}};
  std::size_t size = 0;
  for (const auto& [time, key] : due_keys) {
    if (size >= max_claim_size || claim.keys.size() == max_claim_count) break;
    claim.keys.push_back(key);
    size += entries_[key].size;
    entries_[key].claim_time = now + claim_delay;
  }
  return claim;
}

Task<Status> Spool::load_entries() {
  Completion<Result<std::vector<std::string>>> completion;
  disk_.list_directory(spool_directory, completion.make_callback());
  const Result<std::vector<std::string>> names = co_await completion;
  VOXCAST_CO_RETURN_IF_ERROR(names);
  Status status;
  for (const std::string& name : *names) {
    const std::string_view stem = std::string_view(name).substr(0, name.rfind(log_suffix));
    const std::optional<SegmentKey> key = parse_spool_name(stem);
    if (!key) continue;
    if (name.ends_with(log_suffix)) {
      // An unreadable log stays on the disk for the next run.
      if (Status recovery = co_await recover_log(*key); !recovery) status = std::move(recovery);
    } else if (!std::ranges::binary_search(*names, name + log_suffix)) {
      Completion<Result<std::size_t>> size_completion;
      disk_.read_file_size(get_spool_path(*key), size_completion.make_callback());
      const Result<std::size_t> size = co_await size_completion;
      entries_.try_emplace(*key, Entry{.size = size ? *size : 0});
    }
  }
  co_return status;
}

// The interval may also have a segment file, and either file may hold more than the other.
Task<Status> Spool::recover_log(SegmentKey key) {
  const Result<SharedContents> log = co_await read_file(get_log_path(key));
  const Result<SharedContents> file = co_await read_file(get_spool_path(key));
  if (!file && file.error().code != ErrorCode::NotFound) co_return file.error();
  if (!file) VOXCAST_CO_RETURN_IF_ERROR(log);
  recovered_segments_.push_back(
      parse_spool_log(key, (file ? make_log_record(**file) : "") + (log ? **log : "")));
  co_return Status();
}

// After a quick restart, this run still adds media to the newest recovered interval.
void Spool::reopen_recovered_segments(TimePoint now) {
  if (!is_loaded_ || recovered_segments_.empty()) return;
  IntervalIndex newest_index = 0;
  for (const Segment& segment : std::exchange(recovered_segments_, {})) {
    const auto& [stage, index] = segment.key;
    SegmentCutter& cutter = cutters_.try_emplace(stage, stage).first->second;
    newest_index = std::max(newest_index, index);
    if (!segment.has_base_media() && segment.tiles.empty()) {
      remove_files(segment.key);
    } else if (cutter.accepts_interval(index)) {
      cutter.add_segment(segment);
    } else {
      add_entry(now, segment);
    }
  }
  if (!cluster_time_offset_)
    cluster_time_offset_ =
        get_interval_start(newest_index).time_since_epoch() - now.time_since_epoch();
}

Task<Result<SharedContents>> Spool::read_file(std::string path) {
  Completion<Result<SharedContents>> completion;
  disk_.read_file(std::move(path), completion.make_callback());
  co_return co_await completion;
}

// Writes each stage's segments, from the first whose write_time is at most max_write_time.
void Spool::start_writes(TimePoint max_write_time) {
  const StageName* overdue_stage = nullptr;
  for (const auto& [key, entry] : entries_) {
    if (!entry.segment || entry.write_time <= max_write_time) overdue_stage = &key.stage;
    if (entry.segment && overdue_stage != nullptr && *overdue_stage == key.stage)
      write_queue_.insert(key);
  }
  if (write_queue_.empty() || std::exchange(is_writing_, true)) return;
  tasks_.start_task(write_segments(), [this](const Status& status) {
    is_writing_ = false;
    if (status) return;
    // The end of this run would lose what the disk has refused.
    for (const SegmentKey& key : write_queue_) drop_log_.add_interval(key);
    drop_log_.start_save();
  });
}

Task<Status> Spool::write_segments() {
  while (!write_queue_.empty()) {
    const SegmentKey key = *write_queue_.begin();
    Completion<Status> completion;
    disk_.write_file(
        get_spool_path(key),
        std::make_shared<std::string>(serialize_segment(*entries_[key].segment).contents),
        completion.make_callback());
    status_.write_status = co_await completion;
    VOXCAST_CO_RETURN_IF_ERROR(status_.write_status);
    const auto [entry, was_removed] = entries_.try_emplace(key);
    entry->second.segment.reset();
    write_queue_.erase(key);
    // The next run reopens only the intervals that have a log.
    if (!is_stopping_) log_.remove_file(get_log_path(key));
    if (was_removed) remove_entry(entry);
  }
  co_return Status();
}

Task<Result<std::string>> Spool::serve_request(TimePoint now, HttpRequest request) {
  if (request.peer_role != Role::Archive)
    co_return make_error(ErrorCode::PermissionDenied, request.target + " requires role archive");
  if (request.target == spool_routes::claim_segments)
    co_return serialize_fields(claim_segments(now));
  if (request.target == spool_routes::list_dropped_ranges)
    co_return serialize_fields(list_dropped_ranges());
  if (request.target == spool_routes::check_capture) {
    const Result<IntervalRange> range = parse_fields<IntervalRange>(request.body);
    VOXCAST_CO_RETURN_IF_ERROR(range);
    co_return serialize_fields(may_have_captured(*range));
  }
  if (request.target == spool_routes::list_downtime) {
    const Result<IntervalRange> range = parse_fields<IntervalRange>(request.body);
    VOXCAST_CO_RETURN_IF_ERROR(range);
    co_return serialize_fields(uptime_intervals_.list_gaps(*range));
  }
  const Result<SegmentKey> key = parse_fields<SegmentKey>(request.body);
  VOXCAST_CO_RETURN_IF_ERROR(key);
  // The caller may have cut the interval a moment before this node would.
  if (cutters_.contains(key->stage))
    cut_segments(now, cutters_.at(key->stage), key->interval_index);

  if (request.target == spool_routes::read_segment) co_return co_await read_segment(now, *key);
  if (request.target == spool_routes::release_segment) {
    release_segment(now, *key);
    co_return std::string();
  }
  if (request.target != spool_routes::find_segment)
    co_return make_error(ErrorCode::NotFound, "unknown target " + request.target);
  if (!is_loaded_) co_return make_error(ErrorCode::Unavailable, "the spool is listing its files");
  if (entries_.contains(*key) && !entries_[*key].summary) {
    const Result<std::string> contents = co_await read_segment(now, *key);
    if (entries_.contains(*key)) VOXCAST_CO_RETURN_IF_ERROR(contents);
  }
  co_return serialize_fields(entries_.contains(*key) ? entries_[*key].summary : std::nullopt);
}

// Completes the entry of an earlier run's file, and removes that of a damaged file.
Task<Result<std::string>> Spool::read_segment(TimePoint now, SegmentKey key) {
  if (!entries_.contains(key)) co_return make_absent_error(key);
  if (const auto& segment = entries_[key].segment) co_return serialize_segment(*segment).contents;
  const Result<SharedContents> contents = co_await read_file(get_spool_path(key));
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) co_return make_absent_error(key);
  std::optional<TimePoint>& failure_time = entry->second.read_failure_time;
  failure_time = contents ? std::nullopt : std::optional(failure_time.value_or(now));
  if (!contents && contents.error().code != ErrorCode::NotFound &&
      now < *failure_time + max_read_failure_duration)
    co_return contents.error();
  const Result<Segment> segment = contents ? parse_segment(**contents) : contents.error();
  if (!segment || segment->key != key) {
    drop_entry(entry);
    co_return make_absent_error(key);
  }
  entry->second.summary = summarize_segment(*segment);
  entry->second.size = (*contents)->size();
  co_return **contents;
}

}  // namespace voxcast
