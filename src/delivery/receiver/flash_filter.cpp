#include "delivery/receiver/flash_filter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

namespace voxcast {
namespace {

// A coarse frame has at most this fraction of the layers of the displayed one. The upper layers add
// much less to the picture than the lower ones.
constexpr double max_coarse_fraction = 0.67;
// With hints, a few slices may have all layers, so a coarse frame is one with this many times the
// blur. That is more than one octree level.
constexpr double min_coarse_blur_ratio = 6;
// Among the last 32 frames, and in a row: a second keeps 27 frames, at most 100 ms apart.
constexpr int max_omitted_frame_count = 3;
constexpr int max_omitted_run_length = 2;

bool is_omission_allowed(std::uint32_t omitted_frame_mask, bool is_expiring = true) {
  // Before the deadline the playout delay may still grow, which lowers the frame rate too.
  return std::popcount(omitted_frame_mask) <= max_omitted_frame_count - (is_expiring ? 0 : 1) &&
         std::countr_one(omitted_frame_mask) <= max_omitted_run_length;
}

// Geometry adds little to the picture without the color track above it.
int count_colored_layers(const FrameUnits& frame) {
  const auto unit = std::find_if(
      frame.units.rbegin(), frame.units.rend(),
      [](const FrameUnit& candidate) { return candidate.role.kind != LayerKind::Geometry; });
  int count = unit == frame.units.rend() ? 0 : unit->layer_index + 1;
  for (const FrameUnits& tile : frame.tiles) count = std::max(count, count_colored_layers(tile));
  return count;
}

// Returns the mean area of the finest nodes with colors, in squared voxels, by weight in the view.
double compute_stream_blur(const FrameUnits& frame, std::span<const SliceHint> hints) {
  std::array<std::uint8_t, max_slice_count> levels{};
  for (const FrameUnit& unit : frame.units) {
    if (unit.role.kind == LayerKind::Geometry) continue;
    if (unit.slice_count == 1) levels.fill(unit.role.node_level);
    levels[unit.slice_index] = unit.role.node_level;
  }
  double blur_sum = 0, weight_sum = 1e-9;
  for (std::size_t slice = 0; slice < hints.size(); ++slice) {
    const double weight =
        hints[slice].area * std::exp2(-4.0 * hints[slice].rank / SliceHint::ranks_per_level);
    blur_sum += std::ldexp(weight, 2 * levels[slice]);
    weight_sum += weight;
  }
  return blur_sum / weight_sum;
}

// Returns nothing for a frame without hints or tiles. A missing tile counts as its cells.
std::optional<double> compute_blur(const FrameUnits& frame, std::span<const SliceHint> hints,
                                   std::span<const PendingTile> tiles) {
  if (frame.tiles.empty())
    return hints.empty() ? std::nullopt : std::optional(compute_stream_blur(frame, hints));
  double blur = 0, missing_share = 1;
  int cell_level = 0;
  for (const FrameUnits& tile : frame.tiles) {
    if (tile.units.size() < 2 || tile.units[1].layer_index != 1) continue;
    const PendingTile& pending =
        *std::ranges::find(tiles, tile.frame_id.stream_id, &PendingTile::stream_id);
    const double share = 1.0 * pending.shares.view / TileShares::whole;
    blur += share * compute_stream_blur(tile, pending.hints);
    missing_share -= share;
    cell_level = tile.units[0].role.node_level;
  }
  if (missing_share == 1) return std::nullopt;
  return blur + std::ldexp(std::max(missing_share, 0.0), 2 * cell_level);
}

}  // namespace

bool FlashFilter::can_omit_frame(ClusterTime capture_time, Duration frame_interval) const {
  return is_omission_allowed(extend_mask(capture_time, frame_interval) | 1);
}

bool FlashFilter::may_be_flash(const PendingFrame& pending, Duration frame_interval) const {
  return is_coarse(pending.frame, pending.hints, pending.tiles) &&
         can_omit_frame(pending.frame.frame_id.capture_time, frame_interval);
}

bool FlashFilter::should_await_successor(const PendingFrame& pending,
                                         std::span<const PendingFrame> later_frames,
                                         Duration frame_interval) const {
  const auto complete_count = std::ranges::count_if(later_frames, &PendingFrame::is_complete);
  return complete_count < max_omitted_run_length && may_be_flash(pending, frame_interval) &&
         std::ranges::none_of(
             later_frames, [&](const PendingFrame& later) { return is_whole(later); });
}

bool FlashFilter::should_hide_frame(const FrameUnits& frame, std::span<const SliceHint> hints,
                                    std::span<const PendingFrame> later_frames,
                                    Duration frame_interval, bool is_expiring,
                                    std::span<const PendingTile> tiles) const {
  const ClusterTime capture_time = frame.frame_id.capture_time;
  if (!is_coarse(frame, hints, tiles) || !can_omit_frame(capture_time, frame_interval))
    return false;
  for (const PendingFrame& later : later_frames) {
    if (!is_omission_allowed(extend_mask(later.frame.frame_id.capture_time, frame_interval) >> 1,
                             is_expiring))
      break;
    if (is_whole(later)) return true;
  }
  // Directly after a displayed frame, the cause is probably a jitter peak that ends soon.
  return is_expiring && std::ranges::none_of(later_frames, &PendingFrame::is_complete) &&
         (extend_mask(capture_time, frame_interval) >> 1 & 1) == 0;
}

void FlashFilter::add_frame(const FrameUnits& frame, std::span<const SliceHint> hints,
                            bool is_hidden, Duration frame_interval,
                            std::span<const PendingTile> tiles) {
  omitted_frame_mask_ = extend_mask(frame.frame_id.capture_time, frame_interval) | is_hidden;
  last_capture_time_ = frame.frame_id.capture_time;
  is_last_frame_hidden_ = is_hidden;
  if (is_hidden) return;
  displayed_layer_count_ = count_colored_layers(frame);
  displayed_blur_ = compute_blur(frame, hints, tiles);
}

bool FlashFilter::is_coarse(const FrameUnits& frame, std::span<const SliceHint> hints,
                            std::span<const PendingTile> tiles) const {
  if (const std::optional<double> blur = compute_blur(frame, hints, tiles); blur && displayed_blur_)
    return *blur >= min_coarse_blur_ratio * *displayed_blur_;
  return count_colored_layers(frame) <= max_coarse_fraction * displayed_layer_count_;
}

// Returns omitted_frame_mask_ as it would be if the next displayed frame had capture_time.
std::uint32_t FlashFilter::extend_mask(ClusterTime capture_time, Duration frame_interval) const {
  const Duration gap = capture_time - last_capture_time_.value_or(capture_time);
  const auto distance =
      std::clamp<std::int64_t>((gap + frame_interval / 2) / frame_interval, 1, 31);
  return ((omitted_frame_mask_ + 1) << distance) - 2;
}

}  // namespace voxcast
