#pragma once

#include <algorithm>
#include <optional>
#include <tuple>

#include "core/time.h"

namespace voxcast {

// The largest frequency error between two clocks for which any bound holds.
inline constexpr std::int64_t max_drift_ppm = 500;

constexpr Duration compute_max_drift(Duration interval) {
  return std::chrono::abs(interval) / (1'000'000 / max_drift_ppm) + 1us;
}

// Bounds a remote clock minus the local one.
struct OffsetRange {
  Duration min{};
  Duration max{};
  bool operator==(const OffsetRange&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.min, self.max); }

  OffsetRange operator+(const OffsetRange& other) const {
    return {min + other.min, max + other.max};
  }
  OffsetRange operator-(const OffsetRange& other) const {
    return {min - other.max, max - other.min};
  }
  Duration get_width() const { return max - min; }
  // Returns the range that holds after interval.
  OffsetRange add_drift(Duration interval) const {
    return {min - compute_max_drift(interval), max + compute_max_drift(interval)};
  }
};

// Returns nullopt if no offset is in both ranges.
inline std::optional<OffsetRange> intersect_ranges(const OffsetRange& first,
                                                   const OffsetRange& second) {
  const OffsetRange common{std::max(first.min, second.min), std::min(first.max, second.max)};
  return common.min <= common.max ? std::optional(common) : std::nullopt;
}

// A range, and the local time at which it was measured.
struct OffsetSample {
  OffsetRange range;
  TimePoint time;
  bool operator==(const OffsetSample&) const = default;
};

inline std::optional<OffsetRange> extrapolate_range(const std::optional<OffsetSample>& sample,
                                                    TimePoint now) {
  if (!sample) return std::nullopt;
  return sample->range.add_drift(now - sample->time);
}

}  // namespace voxcast
