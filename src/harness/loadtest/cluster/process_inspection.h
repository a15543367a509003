#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "core/time.h"
#include "harness/loadtest/network/ipv4_endpoint.h"

// What Linux tells about other processes. A process that has exited gives 0 or nothing.
namespace voxcast {

std::vector<pid_t> list_process_group(pid_t group_id);

// User and kernel time of all threads.
Duration get_process_cpu_time(pid_t process_id);

std::uint64_t get_resident_size(pid_t process_id);

// Returns the bytes passed to write() and its variants, which excludes send() on sockets.
std::uint64_t get_written_size(pid_t process_id);
off_t get_descriptor_position(pid_t process_id, int descriptor);

// Returns the memory that can be allocated without swapping.
std::uint64_t get_available_memory_size();

std::optional<ino_t> find_tcp_socket_inode(Ipv4Endpoint local_endpoint,
                                           Ipv4Endpoint remote_endpoint);
bool has_socket(pid_t process_id, ino_t socket_inode);

}  // namespace voxcast
