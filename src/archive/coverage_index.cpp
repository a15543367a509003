#include "archive/coverage_index.h"

namespace voxcast {
namespace {

using IndexSet = boost::icl::interval_set<IntervalIndex>;

IndexSet::interval_type make_interval(const IntervalRange& range) {
  return IndexSet::interval_type::closed(range.first_interval_index, range.last_interval_index);
}

void append_ranges(const StageName& stage, const IndexSet& set,
                   std::vector<IntervalRange>& ranges) {
  for (const auto& interval : set)
    ranges.push_back({stage, boost::icl::first(interval), boost::icl::last(interval)});
}

}  // namespace

void CoverageIndex::add_range(const IntervalRange& range) {
  stages_[range.stage] += make_interval(range);
}

void CoverageIndex::remove_range(const IntervalRange& range) {
  stages_[range.stage] -= make_interval(range);
}

std::vector<IntervalRange> CoverageIndex::list_ranges() const {
  std::vector<IntervalRange> ranges;
  for (const auto& [stage, set] : stages_) append_ranges(stage, set, ranges);
  return ranges;
}

std::vector<IntervalRange> CoverageIndex::list_ranges(const StageName& stage) const {
  std::vector<IntervalRange> ranges;
  if (stages_.contains(stage)) append_ranges(stage, stages_.at(stage), ranges);
  return ranges;
}

std::vector<IntervalRange> CoverageIndex::list_gaps(const IntervalRange& range) const {
  IndexSet missing(make_interval(range));
  if (stages_.contains(range.stage)) missing -= stages_.at(range.stage);
  std::vector<IntervalRange> gaps;
  append_ranges(range.stage, missing, gaps);
  return gaps;
}

std::vector<IntervalRange> CoverageIndex::list_overlaps(const IntervalRange& range) const {
  std::vector<IntervalRange> overlaps;
  if (stages_.contains(range.stage))
    append_ranges(range.stage, stages_.at(range.stage) & make_interval(range), overlaps);
  return overlaps;
}

}  // namespace voxcast
