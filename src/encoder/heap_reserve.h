#pragma once

namespace voxcast {

// The first frame of a larger scene grows many buffers, and would spend most of its time in page
// faults. These two functions keep touched memory ready in the allocator of the whole process.

// Keeps the heap from shrinking. If is_shared, all threads use one heap, so that any of them gains
// from prefault_heap(); on a large stage its lock and its free lists then cost a quarter of the
// encoding time (journal/rig-reading.md). Call it before starting the threads.
void configure_heap(bool is_shared);
// Touches 112 MiB, enough for three performers. In a virtual machine, that can take half a second.
void prefault_heap();

}  // namespace voxcast
