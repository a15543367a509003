#include "node/log_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <set>

// Inlined, so that programs that link libvoxcast.a need no libxxhash.
#define XXH_INLINE_ALL
#include <fmt/format.h>
#include <xxhash.h>

#include "runtime/file.h"
#include "runtime/state_file.h"

namespace voxcast {
namespace {

constexpr std::string_view record_marker = "VXL1";
constexpr std::size_t header_size = record_marker.size() + 2 * sizeof(std::uint32_t) + 8;

std::uint64_t compute_checksum(std::string_view payload) {
  return XXH3_64bits(payload.data(), payload.size());
}

// Allocates blocks from offset on: fewer than size needs if the disk has no more.
void reserve_blocks(const FileDescriptor& file, off_t offset, off_t size) {
  for (constexpr off_t min_size = 4096; size >= min_size; size -= size / 4) {
    int error = fallocate(file.get(), FALLOC_FL_KEEP_SIZE, offset, size) == 0 ? 0 : errno;
    if (error == EOPNOTSUPP) error = posix_fallocate(file.get(), offset, size);
    if (error != ENOSPC && error != EDQUOT) return;
  }
}

}  // namespace

std::string format_log_record(const CommandBatch& batch) {
  const std::string payload = serialize_fields(batch);
  const auto size = static_cast<std::uint32_t>(payload.size());
  Bytes header;
  ByteWriter writer(header);
  // The size is followed by its complement, which distinguishes a damaged size from a truncated
  // record.
  writer.write<std::uint32_t>(size);
  writer.write<std::uint32_t>(~size);
  writer.write<std::uint64_t>(compute_checksum(payload));
  return std::string(record_marker).append(as_string_view(header)).append(payload);
}

LogFileContents parse_log_file(std::string_view bytes) {
  LogFileContents contents;
  // Reserved space reads as zeros, and so may the unwritten end of an interrupted record.
  const std::size_t end = bytes.find_last_not_of('\0') + 1;
  for (std::size_t offset = 0; offset < end;) {
    const std::string_view record = bytes.substr(offset);
    if (end - offset < header_size &&
        record_marker.starts_with(record.substr(0, std::min(end - offset, record_marker.size()))))
      break;
    ByteReader reader(as_byte_span(record.substr(std::min(record.size(), record_marker.size()))));
    const auto size = reader.read<std::uint32_t>();
    const bool has_header =
        record.starts_with(record_marker) && reader.read<std::uint32_t>() == ~size;
    const std::string_view payload = record.substr(std::min(record.size(), header_size), size);
    if (has_header && payload.size() == size &&
        reader.read<std::uint64_t>() == compute_checksum(payload)) {
      if (auto batch = parse_fields<CommandBatch>(std::string(payload));
          batch && !batch->commands.empty()) {
        contents.batches.push_back(*std::move(batch));
        contents.size = offset += header_size + size;
        continue;
      }
    }
    if (has_header && offset + header_size + size > end) break;
    contents.is_damaged = true;
    offset = bytes.find(record_marker, offset + 1);
  }
  return contents;
}

bool LogFiles::File::accepts_batch(const CommandBatch& batch) const {
  return has_revocations || !is_revocation_kind(batch.commands[0].key.kind);
}

Status LogFiles::File::append_records(std::string_view records) {
  const auto make_file_error = [&] { return make_errno_error("write " + path.string()); };
  if (!descriptor.is_open()) {
    FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
    if (!file.is_open()) return make_file_error();
    VOXCAST_RETURN_IF_ERROR(sync_directory(path.parent_path()));
    descriptor = std::move(file);
  }
  // After a failure, the next call overwrites the same bytes with the same records.
  for (std::size_t offset = 0; offset < records.size();) {
    const ssize_t count = pwrite(descriptor.get(), records.data() + offset, records.size() - offset,
                                 static_cast<off_t>(size + offset));
    if (count < 0) return make_file_error();
    offset += count;
  }
  if (fdatasync(descriptor.get()) != 0) return make_file_error();
  size += records.size();
  if (size + reserve_size - reserve_size / 8 > reserved_end) {
    std::error_code error;
    const std::size_t available_size = std::filesystem::space(path, error).available;
    const std::size_t added_size = std::min(reserve_size, available_size / 2);
    reserve_blocks(descriptor, static_cast<off_t>(size), static_cast<off_t>(added_size));
    reserved_end = size + added_size;
  }
  return {};
}

Status LogFiles::File::drop_covered_batches(std::span<const CommandId> first_ids) {
  if (size == 0) return {};
  const Result<std::string> bytes = read_text_file(path);
  VOXCAST_RETURN_IF_ERROR(bytes);
  std::string records;
  for (const CommandBatch& batch : parse_log_file(*bytes).batches) {
    if (!is_batch_covered(batch, first_ids)) records += format_log_record(batch);
  }
  if (records.size() == size) return {};
  // Rewriting the file releases its reserved blocks, so that is skipped if a nearly full disk could
  // not reserve them again.
  std::error_code error;
  if (std::filesystem::space(path, error).available < 2 * (records.size() + reserve_size))
    return {};
  Status status = write_file(path, as_byte_span(records));
  // write_file() can fail after its rename, in which case the new file is in place.
  if (!status && std::filesystem::file_size(path, error) != records.size()) return status;
  descriptor = FileDescriptor();
  size = records.size();
  reserved_end = 0;
  return append_records("");
}

LogFiles::LogFiles(const std::filesystem::path& directory,
                   std::function<void(const Error&)> handle_error)
    : handle_error_(std::move(handle_error)),
      files_{{{directory / "membership.bin", false, std::size_t{256} << 10},
              {directory / "commands.bin", true, std::size_t{2} << 20}}} {
  using BatchKey = std::pair<CommandId, std::size_t>;
  const auto get_key = [](const CommandBatch& batch) {
    return BatchKey(batch.first_id, batch.commands.size());
  };
  std::set<BatchKey> loaded_keys;
  std::array<std::set<BatchKey>, 2> saved_keys;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    File& file = files_[index];
    const Result<std::string> bytes = read_text_file(file.path);
    if (!bytes && bytes.error().code == ErrorCode::NotFound) continue;
    LogFileContents contents = bytes ? parse_log_file(*bytes) : LogFileContents{.is_damaged = true};
    if (contents.is_damaged) {
      const Result<std::filesystem::path> new_path = quarantine_path(file.path);
      handle_error_(new_path ? make_error(ErrorCode::Corrupt,
                                          fmt::format("{} fails its checksum; moved it to {}",
                                                      file.path.string(), new_path->string()))
                             : new_path.error());
      contents.is_damaged = new_path.has_value();
    } else if (bytes->find_first_not_of('\0', contents.size) != std::string::npos) {
      std::error_code error;
      std::filesystem::resize_file(file.path, contents.size, error);
    }
    if (!contents.is_damaged) file.size = contents.size;
    for (CommandBatch& batch : contents.batches) {
      if (!contents.is_damaged) saved_keys[index].insert(get_key(batch));
      if (loaded_keys.insert(get_key(batch)).second) loaded_batches_.push_back(std::move(batch));
    }
  }
  for (std::size_t index = 0; index < files_.size(); ++index) {
    for (const CommandBatch& batch : loaded_batches_) {
      if (files_[index].accepts_batch(batch) && !saved_keys[index].contains(get_key(batch)))
        files_[index].pending_records += format_log_record(batch);
    }
    has_pending_work_ |= !files_[index].pending_records.empty();
  }
  retry_failed_writes();
}

void LogFiles::append_batch(const CommandBatch& batch) {
  const std::string record = format_log_record(batch);
  {
    const std::lock_guard lock(mutex_);
    for (File& file : files_) {
      if (file.accepts_batch(batch)) file.pending_records += record;
    }
    // Keeps the pending compaction from dropping the new batch as part of a covered run.
    if (pending_first_ids_ && is_batch_covered(batch, *pending_first_ids_)) {
      const auto position =
          std::ranges::lower_bound(*pending_first_ids_, CommandId{batch.first_id.run, 0});
      pending_first_ids_->insert(position, batch.first_id);
    }
    has_pending_work_ = true;
  }
  retry_failed_writes();
}

void LogFiles::drop_covered_batches(std::vector<CommandId> first_ids) {
  {
    const std::lock_guard lock(mutex_);
    pending_first_ids_ = std::move(first_ids);
    has_pending_work_ = true;
  }
  retry_failed_writes();
}

void LogFiles::run_when_saved(std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    pending_jobs_.push_back(std::move(job));
    has_pending_work_ = true;
  }
  retry_failed_writes();
}

void LogFiles::retry_failed_writes() {
  std::unique_lock lock(mutex_);
  if (!has_pending_work_ || std::exchange(is_job_queued_, true)) return;
  lock.unlock();
  worker_.post_job([this] { write_pending_records(); });
}

void LogFiles::write_pending_records() {
  std::unique_lock lock(mutex_);
  has_pending_work_ = is_job_queued_ = false;
  std::array<std::string, 2> records;
  for (std::size_t index = 0; index < files_.size(); ++index)
    records[index].swap(files_[index].pending_records);
  const auto first_ids = std::exchange(pending_first_ids_, {});
  auto jobs = std::exchange(pending_jobs_, {});
  lock.unlock();

  bool is_saved = true;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    File& file = files_[index];
    Status status = records[index].empty() ? Status() : file.append_records(records[index]);
    if (status) records[index].clear();
    is_saved &= static_cast<bool>(status);
    // Covered batches are dropped only after this file has saved the checkpoint. A failure to drop
    // them only wastes space.
    if (status && first_ids) status = file.drop_covered_batches(*first_ids);
    if (!std::exchange(file.has_failed, !status) && !status) handle_error_(status.error());
  }
  if (is_saved) {
    for (const auto& job : jobs) job();
    return;
  }
  lock.lock();
  for (std::size_t index = 0; index < files_.size(); ++index)
    files_[index].pending_records.insert(0, records[index]);
  pending_jobs_.insert(pending_jobs_.begin(), jobs.begin(), jobs.end());
  has_pending_work_ = true;
}

}  // namespace voxcast
