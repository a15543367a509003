#include "loadtest/cluster/process_inspection.h"

#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>

#include <fmt/format.h>

namespace voxcast {
namespace {

constexpr std::uint64_t kibibyte = 1024;

// Returns the number that follows the word label in a file.
std::uint64_t read_counter(const std::string& path, std::string_view label) {
  std::ifstream file(path);
  for (std::string word; file >> word && word != label;) {
  }
  std::uint64_t value = 0;
  file >> value;
  return value;
}

std::vector<std::filesystem::path> list_directory(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

}  // namespace

std::vector<pid_t> list_process_group(pid_t group_id) {
  std::vector<pid_t> process_ids;
  for (const std::filesystem::path& path : list_directory("/proc")) {
    const pid_t process_id = std::atoi(path.filename().c_str());
    if (process_id > 0 && ::getpgid(process_id) == group_id) process_ids.push_back(process_id);
  }
  return process_ids;
}

Duration get_process_cpu_time(pid_t process_id) {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(process_id, &clock) != 0 || ::clock_gettime(clock, &time) != 0)
    return {};
  return std::chrono::floor<Duration>(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

std::uint64_t get_resident_size(pid_t process_id) {
  return read_counter(fmt::format("/proc/{}/status", process_id), "VmRSS:") * kibibyte;
}

std::uint64_t get_written_size(pid_t process_id) {
  return read_counter(fmt::format("/proc/{}/io", process_id), "wchar:");
}

off_t get_descriptor_position(pid_t process_id, int descriptor) {
  return read_counter(fmt::format("/proc/{}/fdinfo/{}", process_id, descriptor), "pos:");
}

std::uint64_t get_available_memory_size() {
  return read_counter("/proc/meminfo", "MemAvailable:") * kibibyte;
}

std::optional<ino_t> find_tcp_socket_inode(Ipv4Endpoint local_endpoint) {
  std::ifstream file("/proc/net/tcp");
  for (std::string line; std::getline(file, line);) {
    unsigned ip = 0;
    unsigned port = 0;
    unsigned long long inode = 0;
    // Columns: slot, local, remote, state, queues, timer, retransmits, uid, timeout, inode.
    std::sscanf(line.c_str(), "%*s %X:%X %*s %*s %*s %*s %*s %*s %*s %llu", &ip, &port, &inode);
    if (inode != 0 && ntohl(ip) == local_endpoint.ip && port == local_endpoint.port) return inode;
  }
  return std::nullopt;
}

bool has_socket(pid_t process_id, ino_t socket_inode) {
  const std::string target = fmt::format("socket:[{}]", socket_inode);
  for (const std::filesystem::path& path : list_directory(fmt::format("/proc/{}/fd", process_id))) {
    std::error_code error;
    if (std::filesystem::read_symlink(path, error) == target) return true;
  }
  return false;
}

}  // namespace voxcast
