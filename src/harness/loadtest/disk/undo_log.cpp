#include "harness/loadtest/disk/undo_log.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

namespace voxcast {
namespace {

using InodeMap = std::map<std::string, ino_t>;  // By path.

// A directory is identified by its path alone.
constexpr ino_t directory_inode = 0;

// Unlike std::filesystem, readdir() returns inodes without a system call for each file.
void add_entries(const std::string& directory, InodeMap& inodes) {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(::opendir(directory.c_str()), ::closedir);
  if (!stream) return;
  while (const dirent* entry = ::readdir(stream.get())) {
    const std::string_view name = entry->d_name;
    if (name == "." || name == "..") continue;
    const std::string path = directory + "/" + entry->d_name;
    inodes[path] = entry->d_type == DT_DIR ? directory_inode : entry->d_ino;
    if (entry->d_type == DT_DIR) add_entries(path, inodes);
  }
}

InodeMap list_entries(const std::string& directory) {
  InodeMap inodes;
  add_entries(directory, inodes);
  return inodes;
}

bool has_entry(const InodeMap& inodes, const std::string& path, ino_t inode) {
  const auto entry = inodes.find(path);
  return entry != inodes.end() && entry->second == inode;
}

struct stat get_attributes(const FileDescriptor& file) {
  struct stat attributes{};
  ::fstat(file.get(), &attributes);
  return attributes;
}

// The node runs concurrently, and may have closed, renamed or removed the file.
Status ignore_missing_file(const std::string& operation) {
  if (errno == ENOENT) return {};
  return make_errno_error(operation);
}

}  // namespace

Status UndoLog::record_write(const std::filesystem::path& path, off_t begin, off_t end) {
  FileDescriptor descriptor(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!descriptor.is_open()) return ignore_missing_file("open " + path.string());
  const struct stat attributes = get_attributes(descriptor);
  UnsyncedFile& file = unsynced_files_[attributes.st_ino];
  if (!file.descriptor.is_open()) file = {std::move(descriptor), attributes.st_size};

  end = std::min({end, attributes.st_size, file.durable_size});
  if (begin >= end) return {};
  Bytes& data = file.overwritten_ranges.emplace_back(begin, end - begin).second;
  if (::pread(file.descriptor.get(), data.data(), data.size(), begin) < 0) {
    return make_errno_error("read " + path.string());
  }
  return {};
}

Status UndoLog::record_sync(const std::filesystem::path& path) {
  struct stat attributes{};
  if (::stat(path.c_str(), &attributes) != 0) return ignore_missing_file("stat " + path.string());
  unsynced_files_.erase(attributes.st_ino);
  return commit_entries();
}

Status UndoLog::commit_entries() {
  const InodeMap inodes = list_entries(directory_);
  std::erase_if(durable_entries_, [&](const auto& entry) {
    if (has_entry(inodes, entry.first, entry.second.inode)) return false;
    ::unlink(entry.second.link_path.c_str());
    return true;
  });
  for (const auto& [path, inode] : inodes) {
    if (durable_entries_.contains(path)) continue;
    DurableEntry entry{inode};
    if (inode != directory_inode) {
      entry.link_path = link_directory_ / std::to_string(++link_count_);
      if (::link(path.c_str(), entry.link_path.c_str()) != 0) {
        VOXCAST_RETURN_IF_ERROR(ignore_missing_file("link " + path));
        continue;
      }
    }
    durable_entries_[path] = std::move(entry);
  }
  std::erase_if(unsynced_files_, [](const auto& entry) {
    return get_attributes(entry.second.descriptor).st_nlink == 0;
  });
  return {};
}

Status UndoLog::discard_unsynced_writes() {
  VOXCAST_RETURN_IF_ERROR(restore_data());
  return restore_entries();
}

Status UndoLog::restore_data() {
  for (const auto& [inode, file] : std::exchange(unsynced_files_, {})) {
    bool is_restored = ::ftruncate(file.descriptor.get(), file.durable_size) == 0;
    for (const auto& [offset, data] : file.overwritten_ranges | std::views::reverse) {
      is_restored &=
          ::pwrite(file.descriptor.get(), data.data(), data.size(), offset) == std::ssize(data);
    }
    if (!is_restored) return make_errno_error("restore a file in " + directory_.string());
  }
  return {};
}

Status UndoLog::restore_entries() {
  const InodeMap inodes = list_entries(directory_);
  // A directory sorts before its contents.
  for (const auto& [path, inode] : inodes | std::views::reverse) {
    const auto durable = durable_entries_.find(path);
    if (durable != durable_entries_.end() && durable->second.inode == inode) continue;
    if (::remove(path.c_str()) != 0) return make_errno_error("remove " + path);
  }
  for (const auto& [path, entry] : durable_entries_) {
    if (has_entry(inodes, path, entry.inode)) continue;
    const int result = entry.inode == directory_inode
                           ? ::mkdir(path.c_str(), S_IRWXU)
                           : ::link(entry.link_path.c_str(), path.c_str());
    if (result != 0) return make_errno_error("restore " + path);
  }
  return {};
}

}  // namespace voxcast
