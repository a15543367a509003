#include "harness/scenario/metrics/time_series.h"

namespace voxcast {
namespace {

constexpr int max_bin_count = 400;  // About two pixels each in the HTML report.

}  // namespace

void TimeSeriesBin::merge_from(const TimeSeriesBin& other) {
  second_count += other.second_count;
  good_second_count += other.good_second_count;
  frame_count += other.frame_count;
  layer_count_sum += other.layer_count_sum;
  age_sum += other.age_sum;
  max_gap_ms = std::max(max_gap_ms, other.max_gap_ms);
  received_size += other.received_size;
  fair_share_size += other.fair_share_size;
}

TimeSeriesBin summarize_second(const ViewerTimeline& timeline, const ViewerSecond& second) {
  TimeSeriesBin bin{.second_count = 1,
                    .good_second_count = second.verdict == SecondVerdict::Good,
                    .frame_count = std::ssize(second.frames),
                    .max_gap_ms = second.max_gap_ms};
  for (const ScoredFrame& frame : second.frames) {
    bin.layer_count_sum += frame.layer_count;
    bin.age_sum += frame.display_time - frame.capture_time;
  }
  const std::size_t nearest_second = (second.begin + 500ms) / 1s;
  if (!second.frames.empty() && nearest_second < timeline.record.received_sizes.size()) {
    bin.received_size = timeline.record.received_sizes[nearest_second];
    bin.fair_share_size = std::llround(second.frames.back().fair_share_mbps * 1e6 / 8);
  }
  return bin;
}

TimeSeries::TimeSeries(Duration run_duration)
    : bin_duration_(std::chrono::ceil<std::chrono::seconds>(run_duration / max_bin_count)),
      bins_(run_duration / bin_duration_ + 1) {}

void TimeSeries::add_viewer(const ViewerTimeline& timeline) {
  for (const ViewerSecond& second :
       classify_seconds(timeline, {0us, timeline.context.plan.duration})) {
    bins_[(second.begin + 500ms) / bin_duration_].merge_from(summarize_second(timeline, second));
  }
}

void TimeSeries::merge_from(const TimeSeries& other) {
  for (std::size_t index = 0; index < bins_.size(); ++index) {
    bins_[index].merge_from(other.bins_[index]);
  }
}

TimeSeriesBin TimeSeries::get_total() const {
  TimeSeriesBin total;
  for (const TimeSeriesBin& bin : bins_) total.merge_from(bin);
  return total;
}

}  // namespace voxcast
