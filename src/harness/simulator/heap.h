#pragma once

#include <algorithm>
#include <string>

// The simulator's knowledge of glibc's allocator.
namespace voxcast::simulation {

// Replaces this process by one with the same arguments and allocator settings that save about a
// quarter of a simulation's CPU time; glibc reads them only at start-up. Returns if GLIBC_TUNABLES
// is already set, or on failure. Nodes do without them, since each thread then caches more memory.
void restart_with_tuned_allocator();

// Returns the allocated bytes, including the freed blocks that live threads have cached.
std::size_t get_heap_size();

// These return what an allocation adds to get_heap_size().
constexpr std::size_t get_block_size(std::size_t requested_size) {
  constexpr std::size_t alignment = 16;
  return std::max(2 * alignment,
                  (requested_size + sizeof(std::size_t) + alignment - 1) / alignment * alignment);
}

inline std::size_t get_string_block_size(const std::string& text) {
  return text.capacity() > std::string().capacity() ? get_block_size(text.capacity() + 1) : 0;
}

template <typename Entry>
constexpr std::size_t get_map_node_size(const Entry& /*entry*/) {
  return get_block_size(4 * sizeof(void*) + sizeof(Entry));  // Three links and a color.
}

}  // namespace voxcast::simulation
