#pragma once

#include <limits>
#include <vector>

#include "delivery/media_sender.h"

namespace voxcast {

struct BaseLayerLimits {
  double rate_mbps = std::numeric_limits<double>::infinity();  // For each viewer, on average.
  double frame_fraction = 1;
};

// Lets the viewers of one stage skip frames in turn while even their base layers exceed the limits.
// Otherwise the relay's bottleneck would drop a packet from most frames of every viewer. The
// viewers share one budget, so each frame's burst has the same size, and one viewer's repairs cost
// it no more frames than the others.
class FrameRateLimiter {
 public:
  // sender must stay valid until it is removed.
  void add_sender(MediaSender& sender);
  void remove_sender(const MediaSender& sender);

  // Call for each new base layer, before the senders run. base_layer_size is that of its payload.
  void limit_frame(std::uint64_t frame_index, double base_layer_size, Duration frame_interval,
                   const BaseLayerLimits& limits);

 private:
  std::uint64_t sum_sent_sizes() const;

  std::vector<MediaSender*> senders_;   // The first has waited longest for a frame.
  std::uint64_t sent_size_offset_ = 0;  // Keeps sum_sent_sizes() continuous as senders_ changes.
  std::optional<double> charged_size_;  // The part of sum_sent_sizes() that the budget has paid.
  double frame_credit_ = 0;
};

}  // namespace voxcast
