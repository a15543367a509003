#include "harness/simulator/heap.h"

#include <malloc.h>

#include <cstdlib>

#include "runtime/process_restart.h"

namespace voxcast::simulation {
namespace {

constexpr const char* tunables_variable = "GLIBC_TUNABLES";
// Large per-thread caches, and a heap that grows in steps of 16 MiB, on huge pages.
constexpr const char* tunables =
    "glibc.malloc.tcache_count=4000:glibc.malloc.top_pad=0x1000000:"
    "glibc.malloc.mmap_threshold=0x2000000:glibc.malloc.trim_threshold=0x4000000:"
    "glibc.malloc.hugetlb=1";

}  // namespace

void restart_with_tuned_allocator() {
  if (std::getenv(tunables_variable) == nullptr) restart_process({{tunables_variable, tunables}});
}

std::size_t get_heap_size() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

}  // namespace voxcast::simulation
