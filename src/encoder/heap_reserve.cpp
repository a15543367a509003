#include "encoder/heap_reserve.h"

#include <malloc.h>
#include <sys/mman.h>

#include <array>
#include <cstdlib>
#include <cstring>

namespace voxcast {
namespace {

constexpr int max_mmap_threshold = 32 << 20;  // glibc's limit.
constexpr int max_free_heap_size = 512 << 20;
constexpr std::size_t huge_page_size = 2 << 20;
constexpr std::size_t block_size = 16 << 20, block_count = 7;

}  // namespace

void configure_shared_heap() {
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, max_mmap_threshold);
  mallopt(M_TRIM_THRESHOLD, max_free_heap_size);
}

void prefault_heap() {
  std::array<void*, block_count> blocks{};
  for (void*& block : blocks) {
    block = std::aligned_alloc(huge_page_size, block_size);
    if (block == nullptr) break;
    madvise(block, block_size, MADV_HUGEPAGE);
    explicit_bzero(block, block_size);
  }
  for (void* block : blocks) std::free(block);
}

}  // namespace voxcast
