#pragma once

#include <cstddef>

namespace voxcast {

// Backs this thread's heap with huge pages, faults in size bytes of it, and makes the process keep
// what it frees. When the heaps of many threads grow at once, they queue for the kernel's
// address-space lock. A thread that allocated before the first call in the process gains little.
void prefault_thread_heap(std::size_t size);

}  // namespace voxcast
