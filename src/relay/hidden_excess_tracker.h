#pragma once

#include <deque>
#include <map>

#include "protocol/node_messages.h"

namespace voxcast {

// Remembers the part of a sum's excess_count that disappeared together with some of its relays.
//
// Those relays may be beyond a partition, with the viewers still in their reserves. A dead relay
// looks the same, but its viewers usually reappear in the excess_count of the others.
class HiddenExcessTracker {
 public:
  // Call a few times a second. Returns the number to add to sum.excess_count. member_count is the
  // number of relays in the membership.
  std::uint32_t compute_hidden_count(TimePoint now, const AdmissionLoad& sum,
                                     std::uint32_t member_count);

 private:
  struct Sample {
    TimePoint time;
    std::uint32_t relay_count = 0;
    std::uint32_t excess_count = 0;  // Includes the hidden count at that time.
  };
  struct Loss {
    TimePoint time;
    std::uint32_t hidden_count = 0;
  };

  std::deque<Sample> samples_;
  std::map<std::uint32_t, Loss> losses_;  // By the relay_count that ends them.
  std::uint32_t hidden_count_ = 0;
};

}  // namespace voxcast
