#pragma once

#include <boost/container/small_vector.hpp>

#include "core/bytes.h"
#include "harness/simulator/heap.h"

namespace voxcast::simulation {

// Bytes with their runs of zeros left out. Simulated frames have zero-filled payloads, so a packet
// in flight or an archived segment takes little more memory than its headers.
class SparseBytes {
 public:
  // A boundary between two calls of append_bytes().
  struct Position {
    std::uint32_t offset = 0;
    std::uint32_t run_offset = 0;
  };

  Position get_end() const { return {size_, static_cast<std::uint32_t>(runs_.size())}; }
  void append_bytes(ByteSpan bytes);
  std::size_t get_size() const { return size_; }
  std::size_t get_allocated_size() const {
    return runs_.capacity() > decltype(runs_)::static_capacity ? get_block_size(runs_.capacity())
                                                               : 0;
  }
  // Fills output with the bytes from begin up to a later Position.
  void copy_to(Position begin, MutableByteSpan output) const;

 private:
  struct RunHeader {
    std::uint32_t offset;
    std::uint32_t size;
  };

  void append_run(std::uint32_t offset, ByteSpan bytes);

  std::uint32_t size_ = 0;
  boost::container::small_vector<std::uint8_t, 400> runs_;  // Each a RunHeader and its bytes.
};

}  // namespace voxcast::simulation
