#include "encoder/heap_reserve.h"

#include <dlfcn.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <string>

#include "runtime/process_restart.h"

namespace voxcast {
namespace {

constexpr int max_mmap_threshold = 32 << 20;  // glibc's limit.
constexpr int max_free_heap_size = 1024 << 20;
constexpr std::size_t huge_page_size = 2 << 20;
constexpr const char* restart_variable = "VOXCAST_ALLOCATOR_SELECTED";

}  // namespace

void configure_heap() {
  mallopt(M_MMAP_THRESHOLD, max_mmap_threshold);
  mallopt(M_TRIM_THRESHOLD, max_free_heap_size);
  // Without it, a thread's arena unmaps each of its 64 MiB heaps that becomes empty.
  mallopt(M_TOP_PAD, 2 * max_mmap_threshold);
}

void restart_with_tcmalloc() {
  // The path is empty in a build with a sanitizer, which has its own allocator.
  const std::string library_path = VOXCAST_TCMALLOC_LIBRARY;
  if (std::getenv(restart_variable) != nullptr || access(library_path.c_str(), R_OK) != 0) return;
  const char* const preloaded = std::getenv("LD_PRELOAD");
  restart_process({{restart_variable, "1"},
                   {"LD_PRELOAD", preloaded ? library_path + ":" + preloaded : library_path},
                   {"TCMALLOC_RELEASE_RATE", "0"},  // Free pages stay resident.
                   {"TCMALLOC_LARGE_ALLOC_REPORT_THRESHOLD", std::to_string(1ULL << 40)}});
}

bool is_tcmalloc_active() {
  return dlsym(RTLD_DEFAULT, "tc_malloc") == dlsym(RTLD_DEFAULT, "malloc");
}

std::span<std::byte> reserve_heap(std::size_t size) {
  if (!is_tcmalloc_active()) return {};
  const std::size_t memory_size = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  size = std::min(size, memory_size / 4) / huge_page_size * huge_page_size;
  // The result outlives the block, of which only the addresses are used.
  void* const volatile block = std::aligned_alloc(huge_page_size, size);
  if (block == nullptr) return {};
  const std::span reserve(static_cast<std::byte*>(block), size);
  madvise(reserve.data(), size, MADV_HUGEPAGE);
  std::free(block);
  return reserve;  // NOLINT(clang-analyzer-unix.Malloc)
}

void prefault_heap(std::span<std::byte> reserve) {
  // Each call holds a lock for which a thread that maps memory would wait.
  for (std::size_t offset = 0; offset < reserve.size(); offset += huge_page_size)
    madvise(&reserve[offset], huge_page_size, MADV_POPULATE_WRITE);
}

}  // namespace voxcast
