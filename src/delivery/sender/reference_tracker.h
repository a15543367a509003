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
  // Bit L of delta_layer_mask is set if layer L has a unit in delta form.
  void add_frame(const DecodedUnits& units, std::uint32_t delta_layer_mask);
  // Removes the layers that depend, through any chain of deltas, on those that the frame lacks.
  void reduce_frame(const ReducedFrame& frame);

  const DecodedUnits& get_reference() const { return reference_; }

  // True while chains break so often that key forms, which confine a loss to its frame, do better.
  bool is_chain_unreliable() const;

 private:
  struct SentFrame {
    ClusterTime capture_time;
    std::uint32_t delta_layer_mask = 0;
    bool is_reduced = false;
  };

  RingBuffer<SentFrame> frames_;
  DecodedUnits reference_;
  // Of frames that were reduced although their references were intact.
  double recent_loss_count_ = 0;
};

}  // namespace voxcast
