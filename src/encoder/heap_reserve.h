#pragma once

#include <cstddef>
#include <span>

// The first frame of a larger scene grows many buffers on many threads, and would spend most of its
// time in page faults. An encoder therefore keeps resident memory ready in its allocator. glibc's
// can share such memory between threads only under one lock, so an encoder uses TCMalloc.
// journal/encoder-allocator.md has the measurements.
namespace voxcast {

// Keeps glibc's heaps from shrinking.
void configure_heap();

// Restarts the process with TCMalloc as its allocator, unless it has been restarted already, the
// library is missing or the build has a sanitizer. Call it before the process has a second thread.
void restart_with_tcmalloc();
bool is_tcmalloc_active();

// Grows TCMalloc's heap by size bytes, or a quarter of the machine's memory, without touching them.
// Returns their addresses, which the allocator owns; none unless is_tcmalloc_active().
std::span<std::byte> reserve_heap(std::size_t size);
// Makes the pages of reserve resident without changing their content, so other threads may use them
// meanwhile. In a virtual machine, each 200 MiB can take a second. It needs Linux 5.14.
void prefault_heap(std::span<std::byte> reserve);

}  // namespace voxcast
