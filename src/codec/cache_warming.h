#pragma once

#include <cstddef>

namespace voxcast::codec {

// Reads each cache line of a table in order. That is several times faster than the misses of its
// random lookups, which depend on each other (journal/decode-threads.md).
inline void load_into_cache(const void* data, std::size_t size) {
  constexpr std::size_t cache_line_size = 64;
  const auto* bytes = static_cast<const volatile unsigned char*>(data);
  for (std::size_t offset = 0; offset < size; offset += cache_line_size) [[maybe_unused]]
    const unsigned char byte = bytes[offset];
}

}  // namespace voxcast::codec
