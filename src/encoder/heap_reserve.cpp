#include "encoder/heap_reserve.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <vector>

namespace voxcast {
namespace {

constexpr int max_mmap_threshold = 32 << 20;  // glibc's limit.
constexpr int max_free_heap_size = 1024 << 20;
constexpr std::size_t block_size = 16 << 20;

}  // namespace

void configure_heap(bool is_shared) {
  if (is_shared) mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, max_mmap_threshold);
  mallopt(M_TRIM_THRESHOLD, max_free_heap_size);
  // Without it, a thread's arena unmaps each of its 64 MiB heaps that becomes empty.
  if (!is_shared) mallopt(M_TOP_PAD, 2 * max_mmap_threshold);
}

void prefault_heap(std::size_t size) {
  const std::size_t memory_size = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  std::vector<void*> blocks(std::min(size, memory_size / 4) / block_size);
  for (void*& block : blocks) {
    block = std::malloc(block_size);  // Aligned blocks would have gaps between them.
    if (block == nullptr) break;
    const std::size_t page_offset = reinterpret_cast<std::uintptr_t>(block) % sysconf(_SC_PAGESIZE);
    madvise(static_cast<std::byte*>(block) - page_offset, block_size + page_offset, MADV_HUGEPAGE);
    explicit_bzero(block, block_size);
  }
  for (void* block : blocks) std::free(block);
}

}  // namespace voxcast
