#pragma once

#include <optional>

#include "delivery/sender/link_state.h"

namespace voxcast {

// Keeps a subscription's detail from building a queue, in which its base layers would wait too.
// There is no limit until a queue stands. The rate then falls below what arrives, and grows ever
// faster while no queue returns.
class BackboneRateLimit {
 public:
  // Call after each feedback message with arrivals. max_read_delay is as in MediaFeedback.
  void update_rate(TimePoint now, const LinkState& link, Duration max_read_delay);
  // Returns whether a layer of size wire bytes fits. sent_size is the total of the wire bytes that
  // have been sent or queued.
  bool admit_detail(TimePoint now, double size, double sent_size);

 private:
  std::optional<double> rate_;  // In wire bytes per second.
  TimePoint update_time_;
  double uncongested_seconds_ = 0;
  double allowed_size_ = 0;  // The limit on sent_size at allowance_time_.
  TimePoint allowance_time_;
};

}  // namespace voxcast
