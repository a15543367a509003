#pragma once

#include "harness/scenario/metrics/viewer_seconds.h"

namespace voxcast {

// Sums over the viewer-seconds centered in one period. Integers make them independent of order.
struct TimeSeriesBin {
  std::int64_t second_count = 0;
  std::int64_t good_second_count = 0;
  std::int64_t frame_count = 0;
  std::int64_t layer_count_sum = 0;
  Duration age_sum{};  // At first display.
  double max_gap_ms = 0;
  std::int64_t received_size = 0;
  std::int64_t fair_share_size = 0;

  void merge_from(const TimeSeriesBin& other);
};

// A group of viewers over time, for plots.
class TimeSeries {
 public:
  explicit TimeSeries(Duration run_duration);

  void add_viewer(const ViewerTimeline& timeline);
  void merge_from(const TimeSeries& other);

  Duration get_bin_duration() const { return bin_duration_; }
  const std::vector<TimeSeriesBin>& get_bins() const { return bins_; }
  TimeSeriesBin get_total() const;

 private:
  Duration bin_duration_;
  std::vector<TimeSeriesBin> bins_;
};

TimeSeriesBin summarize_second(const ViewerTimeline& timeline, const ViewerSecond& second);

}  // namespace voxcast
