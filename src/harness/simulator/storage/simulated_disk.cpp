#include "harness/simulator/storage/simulated_disk.h"

namespace voxcast::simulation {
namespace {

// A SATA SSD.
constexpr double bytes_per_second = 500e6;
constexpr UniformRange access_time_ms{0.5, 6};

}  // namespace

void SimulatedDisk::write_file(std::string path, SharedContents contents,
                               Callback<Status> callback) {
  unfinished_changes_[++last_change_id_] = {std::move(path), std::move(contents),
                                            std::move(callback)};
  schedule_change(last_change_id_);
}

void SimulatedDisk::append_file(std::string path, SharedContents contents,
                                Callback<Status> callback) {
  write_file(std::move(path), std::move(contents), std::move(callback));
  unfinished_changes_[last_change_id_].is_append = true;
}

void SimulatedDisk::sync_file(std::string path, Callback<Status> callback) {
  const std::size_t size = files_.contains(path) ? files_.at(path).get_size() : 0;
  // The appends have already paid for the transfer.
  endpoint_.schedule_task(from_milliseconds(access_time_ms.high), [=, this] {
    const TimePoint now = endpoint_.machine.get_local_time();
    if (is_stalled_) return callback(now, make_error(ErrorCode::Io, path + ": sync timed out"));
    if (synced_sizes_.contains(path)) synced_sizes_[path] = size;
    callback(now, {});
  });
}

void SimulatedDisk::remove_file(std::string path, Callback<Status> callback) {
  write_file(std::move(path), nullptr, std::move(callback));
}

void SimulatedDisk::read_file(std::string path, Callback<Result<SharedContents>> callback) {
  const SharedContents contents = load_file(path);
  endpoint_.schedule_task(draw_latency(contents ? contents->size() : 0), [=, this] {
    const TimePoint now = endpoint_.machine.get_local_time();
    if (!contents) return callback(now, make_error(ErrorCode::NotFound, path + ": no such file"));
    callback(now, contents);
  });
}

void SimulatedDisk::read_file_size(std::string path, Callback<Result<std::size_t>> callback) {
  const SharedContents contents = load_file(path);
  endpoint_.schedule_task(0us, [=, this] {
    const TimePoint now = endpoint_.machine.get_local_time();
    if (!contents) return callback(now, make_error(ErrorCode::NotFound, path + ": no such file"));
    callback(now, contents->size());
  });
}

void SimulatedDisk::list_directory(std::string path,
                                   Callback<Result<std::vector<std::string>>> callback) {
  const std::string prefix = path.empty() ? path : path + '/';
  std::vector<std::string> names;
  for (auto file = files_.lower_bound(prefix);
       file != files_.end() && file->first.starts_with(prefix);) {
    const std::size_t separator = file->first.find('/', prefix.size());
    names.push_back(file->first.substr(prefix.size(), separator - prefix.size()));
    file = separator == std::string::npos
               ? std::next(file)
               : files_.lower_bound(prefix + names.back() + char{'/' + 1});
  }
  std::ranges::sort(names);
  endpoint_.schedule_task(draw_latency(0),
                          [=, this] { callback(endpoint_.machine.get_local_time(), names); });
}

SharedContents SimulatedDisk::load_file(const std::string& path) const {
  const auto file = files_.find(path);
  if (file == files_.end()) return nullptr;
  auto contents = std::make_shared<std::string>(file->second.get_size(), '\0');
  file->second.copy_to({}, {reinterpret_cast<std::uint8_t*>(contents->data()), contents->size()});
  return contents;
}

void SimulatedDisk::set_conditions(bool is_stalled, bool is_full) {
  is_full_ = is_full;
  if (!std::exchange(is_stalled_, is_stalled) || is_stalled) return;
  for (const auto& [change_id, change] : unfinished_changes_) schedule_change(change_id);
}

void SimulatedDisk::interrupt_changes() {
  for (const auto& [change_id, change] : std::exchange(unfinished_changes_, {})) {
    if (!is_stalled_ && random_.draw_bernoulli(0.5)) std::ignore = apply_change(change);
  }
}

void SimulatedDisk::erase_unsynced_files() {
  for (const auto& [path, size] : std::exchange(synced_sizes_, {})) {
    const SharedContents contents = load_file(path);
    files_.erase(path);
    if (contents && size > 0) files_[path].append_bytes(as_byte_span(contents->substr(0, size)));
  }
}

std::size_t SimulatedDisk::get_memory_size() const {
  std::size_t size = 0;
  for (const auto& file : files_) {
    size += get_map_node_size(file) + get_string_block_size(file.first) +
            file.second.get_allocated_size();
  }
  return size;
}

Duration SimulatedDisk::draw_latency(std::size_t size) {
  const RunTime now = endpoint_.machine.get_time();
  busy_until_ = std::max(busy_until_, now) + from_seconds(size / bytes_per_second);
  return busy_until_ - now + from_milliseconds(draw_value(random_, access_time_ms));
}

void SimulatedDisk::schedule_change(std::uint64_t change_id) {
  const SharedContents& contents = unfinished_changes_.at(change_id).contents;
  endpoint_.schedule_task(draw_latency(contents ? contents->size() : 0), [this, change_id] {
    if (is_stalled_) return;
    if (const auto entry = unfinished_changes_.extract(change_id)) {
      entry.mapped().callback(endpoint_.machine.get_local_time(), apply_change(entry.mapped()));
    }
  });
}

Status SimulatedDisk::apply_change(const Change& change) {
  if (change.contents && is_full_) {
    return make_error(ErrorCode::Io, change.path + ": no space left on device");
  }
  if (change.is_append) {
    synced_sizes_.try_emplace(change.path, files_[change.path].get_size());
  } else {
    synced_sizes_.erase(change.path);
    files_.erase(change.path);
  }
  if (change.contents) {
    files_[change.path].append_bytes(as_byte_span(*change.contents));
    written_size_ += change.contents->size();
  }
  return {};
}

}  // namespace voxcast::simulation
