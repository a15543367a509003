#include "harness/scenario/metrics/viewer_seconds.h"

#include "harness/scenario/metrics/histogram.h"

namespace voxcast {
namespace {

constexpr std::size_t min_good_frame_count = 27;
constexpr double max_good_deficit_db = 3;

SecondVerdict get_verdict(const ViewerSecond& second) {
  using enum SecondVerdict;
  if (second.max_gap_ms > max_good_gap_ms) return Freeze;
  if (second.frames.size() < min_good_frame_count) return FrameRate;
  if (second.max_age > max_frame_age) return Late;
  if (!std::ranges::all_of(second.frames, &ScoredFrame::has_base_quality)) return BelowBaseQuality;
  return second.median_deficit_db > max_good_deficit_db ? DetailTooLow : Good;
}

ViewerSecond classify_second(const ViewerTimeline& timeline, RunTime playback_begin,
                             RunTime begin) {
  const Interval interval{begin, begin + 1s};
  ViewerSecond second{.begin = begin, .frames = timeline.get_frames(interval)};
  const std::span<const ScoredFrame> earlier_frames = timeline.get_frames({playback_begin, begin});
  const RunTime last_frame_time =
      earlier_frames.empty() ? playback_begin : earlier_frames.back().display_time;
  for (const Interval& gap : timeline.get_gaps({last_frame_time, interval.end})) {
    second.max_gap_ms = std::max(second.max_gap_ms, get_gap_length_ms(gap));
  }
  timeline.visit_display_ticks(interval, [&](const ScoredFrame&, Duration age) {
    if (!timeline.plan.rewind) second.max_age = std::max(second.max_age, age);
  });
  std::vector<double> deficits;
  for (const ScoredFrame& frame : second.frames) deficits.push_back(frame.deficit_db);
  if (!deficits.empty()) second.median_deficit_db = compute_median(std::move(deficits));
  second.verdict = get_verdict(second);
  return second;
}

}  // namespace

std::vector<ViewerSecond> classify_seconds(const ViewerTimeline& timeline, Interval window) {
  std::vector<ViewerSecond> seconds;
  for (const SessionRecord& session : timeline.record.sessions) {
    // Refused time is rounded to the nearest second; time without any response is rounded down.
    const bool was_refused = session.response_time != session.admission_time;
    const RunTime end = std::min(window.end, session.admission_time.value_or(session.interval.end));
    for (RunTime begin = std::max(window.begin, session.interval.begin);
         begin + (was_refused ? 500ms : 1s) <= end; begin += 1s) {
      seconds.push_back({.begin = begin});
    }
  }
  for (const Interval& playback : timeline.playback_intervals) {
    const RunTime end = std::min(window.end, playback.end);
    for (RunTime begin = std::max(window.begin, playback.begin); begin + 1s <= end; begin += 1s) {
      seconds.push_back(classify_second(timeline, playback.begin, begin));
    }
  }
  return seconds;
}

}  // namespace voxcast
