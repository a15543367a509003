#pragma once

#include "delivery/sender/sender_base.h"

namespace voxcast {

// Sends both forms of every slice to a relay or an archive, one block per layer as soon as the
// layer is stored. While the link or the receiver falls behind, it omits layers from the top down.
class BackboneSender final : public SenderBase {
 public:
  using SenderBase::SenderBase;

  void set_rate_limit(double /*rate_limit_mbps*/) override {}

 private:
  void reset_frames(int resumed_layer_count) override;
  TimePoint queue_frames(TimePoint now) override;
  Pacing get_pacing() const override;
  Duration get_repair_age(bool /*is_urgent*/) const override { return max_backbone_age; }

  void queue_layer(TimePoint now, const LayerArrival& arrival);

  std::optional<std::uint64_t> newest_frame_index_;
  int applied_layer_limit_ = 0;
};

}  // namespace voxcast
