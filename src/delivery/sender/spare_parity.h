#pragma once

#include <cstdint>

#include "delivery/sender/link_state.h"

namespace voxcast {

// Parity that only saves time. With rare loss a retransmission meets the deadline, but most seconds
// of a fast stream have one, and its frame is displayed a round trip late.
class SpareParity {
 public:
  void add_gap(std::uint64_t packet_count);
  // Returns the rows that cover most loss bursts, if the link has room and the block is large.
  std::uint32_t choose_row_count(std::uint32_t fragment_count, const LinkState& link) const;

 private:
  double mean_gap_length_ = 0;  // In packets. Zero before the first gap.
};

}  // namespace voxcast
