#pragma once

#include <optional>
#include <span>

#include "delivery/receiver/pending_frame.h"

namespace voxcast {

// Finds frames that would be a flash of coarse detail between two whole ones. Viewers mind that
// more than a frame that is held for longer.
class FlashFilter {
 public:
  // True if the frame rate and the interval between frames remain acceptable without this frame.
  bool can_omit_frame(ClusterTime capture_time, Duration frame_interval) const;
  // True if pending, as it has arrived, would be hidden before a whole frame.
  bool may_be_flash(const PendingFrame& pending, Duration frame_interval) const;
  // True if pending may be a flash, and the frames that decide this have yet to arrive.
  bool should_await_successor(const PendingFrame& pending,
                              std::span<const PendingFrame> later_frames,
                              Duration frame_interval) const;
  bool is_whole(const PendingFrame& pending) const {
    return pending.is_complete() && !is_coarse(pending.frame, pending.hints, pending.tiles);
  }
  // frame has the units that would be decoded. is_expiring: its deadline does not let it wait until
  // later_frames are complete. tiles has at least those of frame.
  bool should_hide_frame(const FrameUnits& frame, std::span<const SliceHint> hints,
                         std::span<const PendingFrame> later_frames, Duration frame_interval,
                         bool is_expiring, std::span<const PendingTile> tiles = {}) const;
  // Call for each decoded frame.
  void add_frame(const FrameUnits& frame, std::span<const SliceHint> hints, bool is_hidden,
                 Duration frame_interval, std::span<const PendingTile> tiles = {});
  // Call if that frame was decoded too late to be displayed for certain. It counts as omitted.
  void record_late_decode() { omitted_frame_mask_ |= 1; }

  bool is_last_frame_hidden() const { return is_last_frame_hidden_; }

 private:
  bool is_coarse(const FrameUnits& frame, std::span<const SliceHint> hints,
                 std::span<const PendingTile> tiles) const;
  std::uint32_t extend_mask(ClusterTime capture_time, Duration frame_interval) const;

  std::optional<ClusterTime> last_capture_time_;
  int displayed_layer_count_ = 0;
  std::optional<double> displayed_blur_;  // Only of a frame with hints or tiles.
  bool is_last_frame_hidden_ = false;
  // Bit N: the Nth frame before the last may not be displayed.
  std::uint32_t omitted_frame_mask_ = 0;
};

}  // namespace voxcast
