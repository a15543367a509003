#pragma once

#include <cstdint>
#include <limits>
#include <vector>

namespace voxcast {

// Tracks how many more fragments of one block a receiver can lose and still recover from parity.
class ParityCoverage {
 public:
  ParityCoverage() = default;  // Without parity.
  ParityCoverage(std::uint32_t fragment_count, std::uint32_t row_count);

  std::uint32_t get_packet_count() const { return packet_count_; }
  // Takes a range of lost fragments, which may include parity. Returns false, with no effect, if
  // the receiver needs them.
  bool cover_loss(std::uint32_t first_index, std::uint32_t count);
  // Returns the lowest fragment that cover_loss() has accepted; the type's maximum if none.
  std::uint32_t get_first_covered_index() const { return first_covered_index_; }

 private:
  std::uint32_t fragment_count_ = 0;
  std::uint32_t packet_count_ = 0;
  std::uint32_t first_covered_index_ = std::numeric_limits<std::uint32_t>::max();
  std::vector<std::uint32_t> spare_row_counts_;  // Of each group; empty without parity.
};

}  // namespace voxcast
