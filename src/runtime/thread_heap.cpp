#include "runtime/thread_heap.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <vector>

#include "core/bytes.h"

namespace voxcast {

void prefault_thread_heap(std::size_t size) {
  constexpr int glibc_heap_size = 64 << 20;
  ::mallopt(M_TOP_PAD, glibc_heap_size);
  ::mallopt(M_MMAP_THRESHOLD, glibc_heap_size / 2);
  ::mallopt(M_TRIM_THRESHOLD, -1);
  constexpr std::size_t block_size = 1 << 20;
  for (std::vector<Bytes> blocks(size / block_size); Bytes & block : blocks) {
    block.reserve(block_size);
    // glibc aligns each heap of a thread to its size. The main heap ends at the program break.
    const auto address = reinterpret_cast<std::uintptr_t>(block.data());
    const auto program_break = reinterpret_cast<std::uintptr_t>(::sbrk(0));
    const std::uintptr_t heap_offset = address % glibc_heap_size;
    ::madvise(block.data() - heap_offset,
              address < program_break ? heap_offset + program_break - address : glibc_heap_size,
              MADV_HUGEPAGE);
    block.assign(block_size, 1);
  }
}

}  // namespace voxcast
