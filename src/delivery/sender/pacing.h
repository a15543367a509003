#pragma once

#include <cstdint>

namespace voxcast {

// The most packets that one GSO system call carries: under 64 KiB.
inline constexpr std::uint32_t max_burst_packet_count = 55;

struct Pacing {
  double rate = 0;  // Wire bytes per second.
  std::uint32_t burst_packet_count = max_burst_packet_count;
  // True if rate exceeds the bottleneck's, so that the bursts of a block form one packet train.
  bool forms_trains = true;
  // A short packet ends a GSO batch, so padding lets consecutive blocks share one.
  bool pads_blocks = false;
};

}  // namespace voxcast
