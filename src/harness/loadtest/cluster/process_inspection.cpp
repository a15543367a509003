#include "harness/loadtest/cluster/process_inspection.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include <fmt/format.h>

#include "runtime/file_descriptor.h"

namespace voxcast {
namespace {

constexpr std::uint64_t kibibyte = 1024;

template <typename Body>
struct NetlinkMessage {
  nlmsghdr header;
  Body body;
};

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
  const std::uint64_t host_size = read_counter("/proc/meminfo", "MemAvailable:") * kibibyte;
  // The limit of a container; "max" or absent if there is none.
  std::ifstream file("/sys/fs/cgroup/memory.max");
  std::uint64_t container_size = 0;
  return file >> container_size ? std::min(host_size, container_size) : host_size;
}

// Reading /proc/net/tcp instead would visit the kernel's whole hash table, in 10 ms or more.
std::optional<ino_t> find_tcp_socket_inode(Ipv4Endpoint local_endpoint,
                                           Ipv4Endpoint remote_endpoint) {
  const NetlinkMessage<inet_diag_req_v2> request{
      {.nlmsg_len = sizeof(request),
       .nlmsg_type = SOCK_DIAG_BY_FAMILY,
       .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = AF_INET,
       .sdiag_protocol = IPPROTO_TCP,
       .id = {.idiag_sport = htons(local_endpoint.port),
              .idiag_dport = htons(remote_endpoint.port),
              .idiag_src = {htonl(local_endpoint.ip)},
              .idiag_dst = {htonl(remote_endpoint.ip)},
              .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  NetlinkMessage<inet_diag_msg> response{};
  const FileDescriptor socket(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (::send(socket.get(), &request, sizeof(request), 0) < 0 ||
      ::recv(socket.get(), &response, sizeof(response), 0) < 0 ||
      response.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  return response.body.idiag_inode;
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
