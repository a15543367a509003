#pragma once

#include "archive/segment_record.h"

namespace voxcast {

// A stage's recording is divided into shows at each ShowEvent::Kind::Start, and wherever segments
// are further apart than this.
inline constexpr IntervalIndex max_intervals_between_segments = 300;

struct IntervalRange {
  StageName stage;
  IntervalIndex first_interval_index = 0;
  IntervalIndex last_interval_index = 0;
  bool contains_interval(IntervalIndex index) const {
    return first_interval_index <= index && index <= last_interval_index;
  }
  std::uint64_t count_intervals() const { return last_interval_index - first_interval_index + 1; }
  auto operator<=>(const IntervalRange&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.stage, self.first_interval_index, self.last_interval_index);
  }
};

// first_interval_index identifies a show within its stage.
using Show = IntervalRange;

// A fact about a stage's shows that its segments do not hold. None is ever removed.
struct ShowEvent {
  enum class Kind : std::uint8_t {
    Deletion,  // A tombstone for range.
    Start,     // No show has intervals both before and from range.first_interval_index.
  };
  IntervalRange range;
  Kind kind = Kind::Deletion;
  auto operator<=>(const ShowEvent&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.range, self.kind); }
};

constexpr ShowEvent::Kind get_max_value(ShowEvent::Kind) { return ShowEvent::Kind::Start; }

}  // namespace voxcast
