#include "node/replay/gap_report.h"

#include <fmt/chrono.h>

namespace voxcast {

std::uint64_t count_intervals(const std::vector<IntervalRange>& gaps) {
  std::uint64_t count = 0;
  for (const IntervalRange& gap : gaps) count += gap.count_intervals();
  return count;
}

std::string describe_gaps(const std::vector<IntervalRange>& gaps) {
  static_assert(segment_duration == 1s);
  constexpr std::size_t max_named_count = 5;
  if (gaps.empty()) return "no gaps";
  std::vector<std::string> parts;
  for (std::size_t index = 0; index < std::min(gaps.size(), max_named_count); ++index) {
    const auto start_time = static_cast<std::time_t>(gaps[index].first_interval_index);
    parts.push_back(
        fmt::format("{} s at {:%T}", gaps[index].count_intervals(), fmt::gmtime(start_time)));
  }
  return fmt::format("{} s missing ({} UTC{})", count_intervals(gaps), fmt::join(parts, ", "),
                     gaps.size() > max_named_count ? ", and more" : "");
}

void MissingFrameCounter::add_frame(ClusterTime capture_time) {
  if (previous_time_ && capture_time > *previous_time_) {
    ++distance_counts_[capture_time - *previous_time_];
    ++total_count_;
  }
  previous_time_ = capture_time;
}

std::uint64_t MissingFrameCounter::count_missing_frames() const {
  Duration frame_interval{};
  std::uint64_t shorter_count = 0, missing_count = 0;
  for (const auto& [distance, count] : distance_counts_) {
    if (2 * shorter_count < total_count_) frame_interval = distance;
    shorter_count += count;
    // Timestamps jitter, so a frame is missing only from 1.75 frame intervals on.
    missing_count += count * ((distance + frame_interval / 4) / frame_interval - 1);
  }
  return missing_count;
}

}  // namespace voxcast
