#include "archive/spool/spool_log.h"

#include <utility>

#include "archive/segment_cutter.h"
#include "core/byte_reader.h"
#include "core/byte_writer.h"

namespace voxcast {
namespace {

constexpr std::string_view record_magic = "VXLG";

}  // namespace

Segment& SpoolLog::get_pending_record(const std::string& path, const SegmentKey& key) {
  return pending_records_.try_emplace(path, Segment{.key = key}).first->second;
}

void SpoolLog::start_flush() {
  if (!is_enabled_ || std::exchange(is_flushing_, true)) return;
  tasks_.start_task(apply_pending_changes(), [this](const Status&) { is_flushing_ = false; });
}

void SpoolLog::start_sync() {
  if (unsynced_paths_.empty() || std::exchange(is_syncing_, true)) return;
  tasks_.start_task(sync_files(std::exchange(unsynced_paths_, {})),
                    [this](const Status&) { is_syncing_ = false; });
}

void SpoolLog::remove_file(const std::string& path) {
  unsynced_paths_.erase(path);
  pending_records_.erase(path);
  pending_removals_.insert(path);
  start_flush();
}

Task<Status> SpoolLog::apply_pending_changes() {
  while (!pending_removals_.empty() || !pending_records_.empty()) {
    Completion<Status> completion;
    std::string appended_path;
    if (!pending_removals_.empty()) {
      disk_.remove_file(pending_removals_.extract(pending_removals_.begin()).value(),
                        completion.make_callback());
    } else {
      const auto entry = pending_records_.extract(pending_records_.begin());
      appended_path = entry.key();
      disk_.append_file(appended_path,
                        std::make_shared<std::string>(
                            make_log_record(serialize_segment(entry.mapped()).contents)),
                        completion.make_callback());
    }
    // The spool still holds the media, and reports a failing disk when a segment is overdue.
    std::ignore = co_await completion;
    if (!appended_path.empty()) unsynced_paths_.insert(std::move(appended_path));
  }
  co_return Status();
}

Task<Status> SpoolLog::sync_files(std::set<std::string> paths) {
  for (const std::string& path : paths) {
    Completion<Status> completion;
    disk_.sync_file(path, completion.make_callback());
    std::ignore = co_await completion;
  }
  co_return Status();
}

std::string make_log_record(std::string_view segment_contents) {
  Bytes size_field;
  ByteWriter(size_field).write_varint(segment_contents.size());
  return std::string(record_magic).append(as_string_view(size_field)).append(segment_contents);
}

Segment parse_spool_log(const SegmentKey& key, std::string_view contents) {
  SegmentCutter cutter(key.stage);
  // The next run may have appended after a torn record, so the search continues past a failure.
  for (std::size_t offset = contents.find(record_magic); offset != std::string_view::npos;
       offset = contents.find(record_magic)) {
    contents.remove_prefix(offset + record_magic.size());
    ByteReader reader(as_byte_span(contents));
    const Result<Segment> record = parse_segment(as_string_view(reader.read_sized_bytes()));
    if (!record || record->key != key) continue;
    cutter.add_segment(*record);
    contents.remove_prefix(contents.size() - reader.get_remaining_size());
  }
  for (Segment& segment : cutter.cut_segments_with_both_forms(key.interval_index)) {
    if (segment.key == key) return std::move(segment);
  }
  return {.key = key};
}

}  // namespace voxcast
