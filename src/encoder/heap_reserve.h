#pragma once

namespace voxcast {

// The first frame of a larger scene grows many buffers, and would spend most of its time in page
// faults. These two functions keep touched memory ready in the allocator of the whole process.

// Makes all threads share one heap that does not shrink. Call it before starting the threads.
void configure_shared_heap();
// Touches 112 MiB, enough for three performers. In a virtual machine, that can take half a second.
void prefault_heap();

}  // namespace voxcast
