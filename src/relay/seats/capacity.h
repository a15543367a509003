#pragma once

#include <algorithm>
#include <cstdint>

namespace voxcast {

// An amount of both resources that limit a relay's viewers. Spare capacity is negative beyond a
// limit.
struct Capacity {
  Capacity operator+(const Capacity& other) const {
    return {viewer_count + other.viewer_count, rate_kbps + other.rate_kbps};
  }
  Capacity operator-(const Capacity& other) const {
    return {viewer_count - other.viewer_count, rate_kbps - other.rate_kbps};
  }
  Capacity limit_to(const Capacity& other) const {
    return {std::min(viewer_count, other.viewer_count), std::min(rate_kbps, other.rate_kbps)};
  }
  // Rounds down.
  std::int64_t count_viewers(std::int64_t viewer_rate_kbps) const {
    const std::int64_t rounding_kbps = rate_kbps < 0 ? viewer_rate_kbps - 1 : 0;
    return std::min(viewer_count, (rate_kbps - rounding_kbps) / viewer_rate_kbps);
  }
  bool is_negative() const { return viewer_count < 0 || rate_kbps < 0; }

  std::int64_t viewer_count = 0;
  std::int64_t rate_kbps = 0;
};

}  // namespace voxcast
