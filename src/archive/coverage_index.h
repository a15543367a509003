#pragma once

#include <map>

#include <boost/icl/interval_set.hpp>

#include "archive/show.h"

namespace voxcast {

// A set of intervals of all stages. Its size depends on the number of gaps, not of intervals.
class CoverageIndex {
 public:
  void add_range(const IntervalRange& range);
  void remove_range(const IntervalRange& range);

  // These return maximal ranges, ordered by stage and interval.
  std::vector<IntervalRange> list_ranges() const;
  std::vector<IntervalRange> list_ranges(const StageName& stage) const;
  std::vector<IntervalRange> list_gaps(const IntervalRange& range) const;
  std::vector<IntervalRange> list_overlaps(const IntervalRange& range) const;

 private:
  std::map<StageName, boost::icl::interval_set<IntervalIndex>> stages_;
};

}  // namespace voxcast
