#pragma once

#include <boost/icl/interval_set.hpp>

#include "core/time.h"

namespace voxcast {

using TimeSet = boost::icl::interval_set<std::int64_t>;  // Cluster times in microseconds.

inline TimeSet::interval_type make_time_span(ClusterTime start_time, ClusterTime end_time) {
  return TimeSet::interval_type::right_open(start_time.time_since_epoch().count(),
                                            end_time.time_since_epoch().count());
}

inline bool contains_time(const TimeSet& times, ClusterTime time) {
  return boost::icl::contains(times, time.time_since_epoch().count());
}

}  // namespace voxcast
