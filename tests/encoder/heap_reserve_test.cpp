#include "encoder/heap_reserve.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <future>
#include <iostream>
#include <vector>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

// Allocates a buffer without touching it.
double measure_resident_fraction_of_new_buffer() {
  const std::size_t buffer_size = 24 << 20, page_size = sysconf(_SC_PAGESIZE);
  std::vector<unsigned char> is_resident(buffer_size / page_size);
  void* buffer = std::aligned_alloc(page_size, buffer_size);
  EXPECT_EQ(mincore(buffer, buffer_size, is_resident.data()), 0);
  std::free(buffer);
  return static_cast<double>(std::ranges::count(is_resident, 1)) / is_resident.size();
}

void exit_with_reserve_status() {
  restart_with_tcmalloc();
  const std::span<std::byte> reserve = reserve_heap(64 << 20);
  const std::vector<char> early_buffer(4 << 20, 'x');
  prefault_heap(reserve);
  const double fraction =
      std::async(std::launch::async, measure_resident_fraction_of_new_buffer).get();
  std::cerr << "resident fraction " << fraction;
  const bool is_intact = std::ranges::count(early_buffer, 'x') == std::ssize(early_buffer);
  std::_Exit(fraction > 0.9 && is_intact ? EXIT_SUCCESS : EXIT_FAILURE);
}

// Runs in a new process, which restart_with_tcmalloc() replaces.
TEST(HeapReserveTest, AnotherThreadAllocatesMemoryThatIsAlreadyResident) {
  if (mallinfo2().arena == 0 && !is_tcmalloc_active())
    GTEST_SKIP() << "a sanitizer has replaced the allocator";
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_with_reserve_status(), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace voxcast
