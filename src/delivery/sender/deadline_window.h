#pragma once

#include <limits>
#include <optional>

#include "delivery/sender/link_state.h"

namespace voxcast {

// Keeps the queue of a link that barely carries its viewers' base layers below the frames'
// deadline. See journal/bugs/deep-buffer-near-base-rate.md.
//
// Such a queue never drains, so ByteBudget takes it for a download's. But a stream behind a
// download had a large share of the link while the queue was short, whereas these streams had
// little more than their base layers need. Each then keeps a window, which is the size of its
// frames times their round trip. The queue is proportional to the sum of the windows, so it
// settles at its target whichever relays and addresses the streams have.
class DeadlineWindow {
 public:
  // Call once for each frame. max_delay is that of Backlog, and budget_size is the mean size that
  // frames would have without this limit. Sizes are payload bytes.
  void update_limit(const LinkState& link, Duration frame_interval, Duration max_delay,
                    double base_size, double budget_size);

  bool is_active() const { return window_.has_value(); }
  // Below the base layer's size, frames must be skipped.
  double get_size_limit() const { return size_limit_; }

 private:
  double unqueued_share_ = 0;     // Of the capacity, smoothed while the queue is short.
  std::optional<double> window_;  // In bytes times seconds. Empty while it limits nothing.
  double size_limit_ = std::numeric_limits<double>::infinity();
};

}  // namespace voxcast
