#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "core/result.h"
#include "core/time.h"

namespace voxcast {

// A Mahimahi trace: the times at which a link can deliver opportunity_size bytes. It repeats with
// its last timestamp as the period.
class CapacityTrace {
 public:
  static constexpr std::int64_t opportunity_size = 1500;

  static Result<CapacityTrace> parse_text(std::string_view text);
  // A path that ends in .xz is decompressed.
  static Result<CapacityTrace> load_file(const std::string& path);

  Duration get_period() const { return std::chrono::milliseconds(times_ms_.back()); }
  // time must not be negative.
  std::int64_t count_opportunities_before(Duration time) const;
  Duration get_opportunity_time(std::int64_t index) const;

 private:
  CapacityTrace() = default;

  std::vector<std::uint32_t> times_ms_;
};

}  // namespace voxcast
