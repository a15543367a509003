#include "harness/simulator/heap.h"

#include <malloc.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <vector>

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
  if (std::getenv(tunables_variable) != nullptr) return;
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');)
    arguments.push_back(argument);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (setenv(tunables_variable, tunables, 1) == 0) execv(program.c_str(), pointers.data());
}

std::size_t get_heap_size() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

}  // namespace voxcast::simulation
