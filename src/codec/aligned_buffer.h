#pragma once

#include <cstddef>
#include <type_traits>
#include <vector>

namespace voxcast::codec {

// Reusable storage for SIMD kernels: 64-byte aligned, with padding that a kernel may read and
// write past the last element.
template <typename Element>
class AlignedBuffer {
  static_assert(std::is_trivially_copyable_v<Element>);

 public:
  // An element larger than any vector consists of whole vectors.
  static constexpr std::size_t padding_count = sizeof(Element) > 256 ? 0 : 64;

  // Discards the contents if it allocates. The 25% headroom absorbs the variation between frames.
  void reserve(std::size_t count) {
    const std::size_t size = (count + padding_count) * sizeof(Element);
    if (size <= lines_.size() * sizeof(CacheLine)) return;
    lines_ = std::vector<CacheLine>((size + size / 4) / sizeof(CacheLine) + 1);
  }

  std::size_t count_bytes() const { return lines_.size() * sizeof(CacheLine); }

  Element* data() { return reinterpret_cast<Element*>(lines_.data()); }
  const Element* data() const { return reinterpret_cast<const Element*>(lines_.data()); }
  Element& operator[](std::size_t index) { return data()[index]; }
  const Element& operator[](std::size_t index) const { return data()[index]; }

 private:
  struct alignas(64) CacheLine {
    std::byte bytes[64];
  };
  std::vector<CacheLine> lines_;
};

}  // namespace voxcast::codec
