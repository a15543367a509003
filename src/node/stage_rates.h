#pragma once

#include <deque>

#include <nlohmann/json.hpp>

#include "core/time.h"

namespace voxcast {

// Turns the counters that alarms depend on into rates, so that one status document suffices to
// derive every alarm.
class StageRates {
 public:
  static constexpr Duration sample_interval = 5s;

  // status is a node's status document. Call it every sample_interval.
  void add_sample(nlohmann::json status);
  // Adds stages[].NAME_per_second for stages[].NAME_total, averaged over the last 5 to 10 s.
  void add_rates(nlohmann::json& status) const;

 private:
  std::deque<nlohmann::json> samples_;
};

}  // namespace voxcast
