#pragma once

#include <cstddef>

namespace voxcast {

// The first frame of a larger scene grows many buffers, and would spend most of its time in page
// faults. These two functions keep touched memory ready in the allocator of the whole process.

// Keeps the heap from shrinking. If is_shared, all threads use one heap, so that any of them gains
// from prefault_heap(); on a large stage its lock and its free lists then cost a quarter of the
// encoding time (journal/rig-reading.md). Call it before starting the threads.
void configure_heap(bool is_shared);

// Enough for three performers at 4 mm, and for a tile at 2 mm with a backlog.
inline constexpr std::size_t stage_heap_size = 112 << 20, tile_heap_size = 704 << 20;
// Touches size bytes, or a quarter of the machine's memory. In a virtual machine, each 200 MiB can
// take a second.
void prefault_heap(std::size_t size = stage_heap_size);

}  // namespace voxcast
