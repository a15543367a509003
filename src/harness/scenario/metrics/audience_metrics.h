#pragma once

#include "harness/scenario/metrics/fault_metrics.h"
#include "harness/scenario/metrics/histogram.h"
#include "harness/scenario/metrics/viewer_seconds.h"

namespace voxcast {

using VerdictCounts = std::array<std::int64_t, std::size(second_verdict_names)>;

// Accumulates the metrics of a group of viewers. The result does not depend on the order in which
// viewers are added or groups are merged.
class AudienceMetrics {
 public:
  // windows is the part of the run to evaluate.
  void add_viewer(const ViewerTimeline& timeline, const IntervalSet& windows);
  void merge_from(const AudienceMetrics& other);

  // Sets the values that describe viewers, and leaves the others.
  void write_values(MetricValues& values) const;
  const VerdictCounts& get_verdict_counts() const { return verdict_counts_; }
  // The lengths of the gaps over max_good_gap_ms.
  const Histogram& get_freezes_ms() const { return freezes_ms_; }

 private:
  void add_seconds(const ViewerTimeline& timeline, const IntervalSet& windows);
  void add_frame_counts(std::span<const ScoredFrame> frames, bool is_live);
  void add_sessions(const ViewerTimeline& timeline, const IntervalSet& windows);
  void add_first_frame_delays(const ViewerTimeline& timeline, const SessionRecord& session,
                              const IntervalSet& windows);
  void add_fault_metrics(const ViewerTimeline& timeline, const IntervalSet& windows);
  void add_playback(const ViewerTimeline& timeline, Interval interval);
  void add_view_score(const ViewScore& score);
  void add_sample(Metric metric, double value);

  MetricValues reduced_values_;  // Of the metrics that are a sum, a minimum or a maximum.
  std::array<Histogram, std::size(metric_names)> histograms_;  // Of those that are a percentile.
  VerdictCounts verdict_counts_{};
  Histogram freezes_ms_;
  int offered_viewer_count_ = 0;
  int admitted_viewer_count_ = 0;
};

}  // namespace voxcast
