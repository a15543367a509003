#pragma once

#include "archive/segment_record.h"

namespace voxcast {

// A stage's recording is divided into shows wherever segments are further apart than this.
inline constexpr IntervalIndex max_intervals_between_segments = 300;

struct Show {
  StageName stage;
  IntervalIndex first_interval_index = 0;  // Identifies the show within its stage.
  IntervalIndex last_interval_index = 0;
  bool contains_interval(IntervalIndex index) const {
    return first_interval_index <= index && index <= last_interval_index;
  }
  bool operator==(const Show&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.stage, self.first_interval_index, self.last_interval_index);
  }
};

}  // namespace voxcast
