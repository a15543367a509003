#include "replay/gap_report.h"

#include <algorithm>
#include <span>

#include <fmt/chrono.h>

namespace voxcast {
namespace {

// A lower frame rate that lasts for over half as many frames counts as the stage's setting.
constexpr std::size_t median_window_size = 120;

Duration compute_median(std::span<const Duration> distances) {
  std::vector<Duration> values(distances.begin(), distances.end());
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

std::string describe_ranges(const std::vector<IntervalRange>& ranges) {
  static_assert(segment_duration == 1s);
  constexpr std::size_t max_named_count = 5;
  std::vector<std::string> parts;
  for (std::size_t index = 0; index < std::min(ranges.size(), max_named_count); ++index) {
    const auto start_time = static_cast<std::time_t>(ranges[index].first_interval_index);
    parts.push_back(
        fmt::format("{} s at {:%T}", ranges[index].count_intervals(), fmt::gmtime(start_time)));
  }
  return fmt::format("{} UTC{}", fmt::join(parts, ", "),
                     ranges.size() > max_named_count ? ", and more" : "");
}

}  // namespace

std::string describe_gaps(const std::vector<IntervalRange>& gaps) {
  if (gaps.empty()) return "no gaps";
  return fmt::format("{} s missing ({})", count_intervals(gaps), describe_ranges(gaps));
}

std::string describe_dropouts(const std::vector<IntervalRange>& dropouts) {
  return fmt::format("dropouts ({})", describe_ranges(dropouts));
}

std::string describe_missing_tiles(std::uint64_t frame_count,
                                   const std::vector<IntervalRange>& ranges) {
  return fmt::format("a tile in {} frames ({})", frame_count, describe_ranges(ranges));
}

void MissingFrameCounter::add_frame(ClusterTime capture_time) {
  if (!first_time_) first_time_ = last_time_ = capture_time;
  if (capture_time <= last_time_) return;
  distances_.push_back(capture_time - last_time_);
  last_time_ = capture_time;
}

std::vector<MissingRun> MissingFrameCounter::list_missing_runs() const {
  const std::size_t window_size = std::min(median_window_size, distances_.size());
  const auto compute_window_median = [&](std::size_t first_index) {
    return compute_median(
        std::span(distances_)
            .subspan(std::min(first_index, distances_.size() - window_size), window_size));
  };
  std::vector<MissingRun> runs;
  ClusterTime time = first_time_.value_or(ClusterTime());
  for (std::size_t index = 0; index < distances_.size(); ++index) {
    const Duration frame_interval = std::max(
        compute_window_median(index - std::min(index, window_size)), compute_window_median(index));
    // Timestamps jitter, so a frame is missing only from 1.75 frame intervals on.
    const Duration::rep count = (distances_[index] + frame_interval / 4) / frame_interval - 1;
    if (count > 0)
      runs.push_back(
          {time, time + distances_[index], frame_interval, static_cast<std::uint64_t>(count)});
    time += distances_[index];
  }
  return runs;
}

}  // namespace voxcast
