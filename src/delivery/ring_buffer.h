#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "core/prefetch.h"

namespace voxcast {

// A FIFO whose elements keep their index: the Nth element ever appended has index N. It allocates
// only when it grows, so the owner bounds its size.
template <typename Element>
class RingBuffer {
 public:
  std::uint64_t get_begin_index() const { return begin_index_; }
  std::uint64_t get_end_index() const { return end_index_; }
  bool contains(std::uint64_t index) const { return index >= begin_index_ && index < end_index_; }
  bool empty() const { return begin_index_ == end_index_; }
  std::size_t size() const { return static_cast<std::size_t>(end_index_ - begin_index_); }

  Element& operator[](std::uint64_t index) { return slots_[index & index_mask_]; }
  const Element& operator[](std::uint64_t index) const { return slots_[index & index_mask_]; }
  Element& front() { return (*this)[begin_index_]; }
  const Element& front() const { return (*this)[begin_index_]; }
  Element& back() { return (*this)[end_index_ - 1]; }
  const Element& back() const { return (*this)[end_index_ - 1]; }

  Element& push_back(Element element) {
    if (size() == slots_.size()) grow_capacity();
    return (*this)[end_index_++] = std::move(element);
  }

  void pop_front() { (*this)[begin_index_++] = Element{}; }

  void clear() {
    while (!empty()) pop_front();
  }

  // Prefetches the front, the last back_count elements and the slot that push_back() fills next.
  void prefetch_ends(std::size_t back_count) const {
    if (slots_.empty()) return;
    prefetch_object(front());
    for (auto index = end_index_ - std::min(back_count, size()); index <= end_index_; ++index)
      prefetch_object((*this)[index]);
  }

 private:
  void grow_capacity() {
    std::vector<Element> slots(std::max<std::size_t>(4, 2 * slots_.size()));
    const std::size_t index_mask = slots.size() - 1;
    for (std::uint64_t index = begin_index_; index < end_index_; ++index) {
      slots[index & index_mask] = std::move((*this)[index]);
    }
    slots_ = std::move(slots);
    index_mask_ = index_mask;
  }

  std::vector<Element> slots_;
  std::size_t index_mask_ = 0;
  std::uint64_t begin_index_ = 0;
  std::uint64_t end_index_ = 0;
};

}  // namespace voxcast
