#pragma once

#include <cstdint>

#include "core/time.h"

namespace voxcast {

enum class SeekOrigin : std::uint8_t {
  ShowStart,  // The offset counts forward from the first playable frame.
  Live,       // It counts backward from now, or from the end of a show that has ended.
  Epoch,      // It is a capture time.
};

struct SeekTarget {
  // Longer than any show, and short enough for sums with capture times.
  static constexpr double max_offset_s = 1e9;

  SeekOrigin origin = SeekOrigin::ShowStart;
  Duration offset{};
};

}  // namespace voxcast
