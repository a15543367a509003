#pragma once

#include <cstddef>

namespace voxcast {

// Starts loading size bytes at address into the cache. An invalid address has no effect.
inline void prefetch_bytes(const void* address, std::size_t size) {
  constexpr std::size_t cache_line_size = 64;
  for (std::size_t offset = 0; offset < size; offset += cache_line_size)
    __builtin_prefetch(static_cast<const char*>(address) + offset);
}

void prefetch_object(const auto& object) { prefetch_bytes(&object, sizeof(object)); }

}  // namespace voxcast
