#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "codec/encoded_frame.h"
#include "core/display_timing.h"

namespace voxcast {

// Describes the output of one decode job. The points stay with the driver.
struct ScheduledFrame {
  FrameId frame_id;
  std::uint32_t stage_switch_count = 0;  // Stage switches before this frame was received.
  std::uint32_t point_count = 0;         // An upper bound, from get_max_point_count().
  std::uint8_t layer_count = 0;          // Layers with at least one decoded slice, in any tile.
  // The same, but without the top layer unless every decoded slice has it.
  std::uint8_t complete_layer_count = 0;
  bool has_tile_references = true;  // From TileReferenceChain.
  DecodedSlices decoded_slices{};   // Without the tiles, like the following three.
  std::optional<UpsamplingDepths> upsampling_depths;  // As in FrameUnits.
  ClusterTime reference_time;
  DecodedSlices reference_slices{};  // What the delta forms read from the frame at reference_time.
  // The capture happened within clock_error of local_capture_time.
  TimePoint local_capture_time;
  Duration clock_error{};
  TimePoint playout_time;  // The frame is held until this time.
  // A recorded frame has no deadline, and its local_capture_time is when it is due.
  bool is_live = true;
  std::uint32_t seek_count = 0;  // Seeks, and changes of is_live, before this frame was decoded.
  std::uint64_t buffer_tag = 0;  // For the driver, to find the frame's points.
};

// Sets the fields that follow from frame.
ScheduledFrame describe_frame(const FrameUnits& frame);

// The last decoded frame of one stream, as far as its reference chain is complete.
struct ReferenceChain {
  // Returns false if frame reads a slice that the chain lacks.
  bool extend_chain(const ScheduledFrame& frame);

  FrameId frame_id;
  DecodedSlices slices{};
};

// The gate's check of P1, for each tile. It runs where frames are decoded, so that a ScheduledFrame
// keeps a small and fixed size.
class TileReferenceChain {
 public:
  // Call for every decoded frame, in decode order. Returns ScheduledFrame::has_tile_references.
  bool extend_chains(const FrameUnits& frame);

 private:
  std::vector<ReferenceChain> chains_, next_chains_;
};

// Decides what may be displayed, and alone enforces two promises:
//   P1: the reference chain of a displayed frame is complete;
//   P2: capture times increase strictly, and no frame is first displayed after max_frame_age.
//       A seek restarts the order, and a frame that is marked as not live has no age limit.
// It runs on the thread that renders, never allocates, and lives as long as the display, so its
// rules hold across failover, stage switches and sleep.
class DisplayGate {
 public:
  // Holds the longest playout delay at 30 frames per second.
  static constexpr std::size_t capacity = 12;

  // Call for every decoded frame, in decode order. Returns false if frame will never be displayed.
  bool add_frame(TimePoint now, const ScheduledFrame& frame);
  // Returns the frame to show from now + display_lead on, or nothing to keep the current one.
  std::optional<ScheduledFrame> select_frame(TimePoint now, Duration display_lead = {});

  // False once the frame was selected or dropped; a driver then reuses a dropped frame's buffer.
  bool is_pending(ClusterTime capture_time) const;
  // select_frame() returns nothing before this time; no_timeout if no frame is pending.
  TimePoint get_next_playout_time() const;

 private:
  void remove_oldest_frames(std::size_t count);

  std::array<ScheduledFrame, capacity> pending_;  // In increasing capture time.
  std::size_t pending_count_ = 0;
  std::uint32_t seek_count_ = 0;
  FrameId newest_id_{.capture_time = ClusterTime::min()};  // Of any accepted frame.
  ReferenceChain reference_chain_;
};

}  // namespace voxcast
