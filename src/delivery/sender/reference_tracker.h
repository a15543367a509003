#pragma once

#include "codec/frame_units.h"
#include "delivery/ring_buffer.h"
#include "delivery/viewer_report.h"

namespace voxcast {

// Predicts what a viewer's decoder will hold after the frames sent so far. It assumes that all that
// was sent is decoded, until a loss or a report says otherwise. A wrong prediction costs detail
// only, since the viewer checks every reference itself.
class ReferenceTracker {
 public:
  // Bit L of delta_layer_mask is set if layer L has a unit in delta form. reduce_frame() names the
  // frame by report_time, which defaults to its capture time.
  void add_frame(const DecodedUnits& units, std::uint32_t delta_layer_mask,
                 std::optional<ClusterTime> report_time = {});
  // Removes the layers that depend, through any chain of deltas, on those that the frame lacks.
  void reduce_frame(const ReducedFrame& frame);

  const DecodedUnits& get_reference() const { return reference_; }

  // True for a few seconds after reduce_frame().
  bool has_recent_loss() const;

 private:
  struct SentFrame {
    ClusterTime capture_time;
    std::uint32_t delta_layer_mask = 0;
  };

  RingBuffer<SentFrame> frames_;
  DecodedUnits reference_;
  ClusterTime loss_time_ = ClusterTime::min();
};

}  // namespace voxcast
