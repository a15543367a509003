#include "delivery/receiver/flash_filter.h"

#include <algorithm>
#include <bit>

namespace voxcast {
namespace {

// A flash has at least this many layers fewer than the frames around it.
constexpr int min_flash_layer_count = 2;
// Among the last 32 frames, so that one more may be lost before a second has under 27.
constexpr int max_omitted_frame_count = 2;

// Geometry adds little to the picture without the color track above it.
int count_colored_layers(const FrameUnits& frame) {
  const auto unit = std::find_if(
      frame.units.rbegin(), frame.units.rend(),
      [](const FrameUnit& candidate) { return candidate.role.kind != LayerKind::Geometry; });
  return unit == frame.units.rend() ? 0 : unit->layer_index + 1;
}

}  // namespace

const PendingFrame* FlashFilter::find_replacement(const FrameUnits& frame,
                                                  std::span<const PendingFrame> later_frames,
                                                  Duration frame_interval) const {
  int reference_layer_count = count_colored_layers(frame);
  const int min_layer_count = reference_layer_count + min_flash_layer_count;
  if (displayed_layer_count_ < min_layer_count) return nullptr;
  for (const PendingFrame& later : later_frames) {
    const std::uint32_t mask = extend_mask(later.frame.frame_id.capture_time, frame_interval);
    if (std::popcount(mask) > max_omitted_frame_count) break;
    const bool lacks_reference = std::ranges::any_of(later.frame.units, [&](const FrameUnit& unit) {
      return unit.form == Form::Delta && unit.layer_index >= reference_layer_count;
    });
    if (later.is_complete() && !lacks_reference &&
        count_colored_layers(later.frame) >= min_layer_count)
      return &later;
    reference_layer_count = 0;
  }
  return nullptr;
}

void FlashFilter::add_frame(const FrameUnits& frame, bool is_hidden, Duration frame_interval) {
  omitted_frame_mask_ = extend_mask(frame.frame_id.capture_time, frame_interval) | is_hidden;
  last_capture_time_ = frame.frame_id.capture_time;
  if (!is_hidden) displayed_layer_count_ = count_colored_layers(frame);
}

// Returns omitted_frame_mask_ as it would be if the next displayed frame had capture_time.
std::uint32_t FlashFilter::extend_mask(ClusterTime capture_time, Duration frame_interval) const {
  const Duration gap = capture_time - last_capture_time_.value_or(capture_time);
  const auto distance =
      std::clamp<std::int64_t>((gap + frame_interval / 2) / frame_interval, 1, 31);
  return ((omitted_frame_mask_ + 1) << distance) - 2;
}

}  // namespace voxcast
