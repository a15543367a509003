#pragma once

#include "harness/scenario/metrics/viewer_timeline.h"

namespace voxcast {

inline constexpr double max_good_gap_ms = 100;

// A bad second is attributed to the first of these causes that applies.
enum class SecondVerdict : std::uint8_t {
  Good,
  Refused,
  Freeze,
  FrameRate,
  Late,
  BelowBaseQuality,
  DetailTooLow
};
inline constexpr std::string_view second_verdict_names[] = {
    "good", "refused", "freeze", "frame_rate", "late", "below_base_quality", "detail_too_low"};

struct ViewerSecond {
  RunTime begin{};
  SecondVerdict verdict = SecondVerdict::Refused;
  std::span<const ScoredFrame> frames;
  double max_gap_ms = 0;  // Longest time since the last new frame, which may precede this second.
  Duration max_age{};     // On screen.
  double median_deficit_db = 0;
};

// Cuts the viewer's playback time and refused time inside window into seconds, and classifies each.
std::vector<ViewerSecond> classify_seconds(const ViewerTimeline& timeline, Interval window);

}  // namespace voxcast
