#pragma once

#include "backbone/subscriber/upstream_link.h"

namespace voxcast {

// Counts the paths found so far in a walk over the candidates, and decides when the walk ends.
class PathSearch {
 public:
  PathSearch(SubscriptionLevel level, bool has_frames, Duration time_since_frame);

  bool should_try(const UpstreamCandidate& candidate) const;
  // Call for each candidate that was tried.
  void add_link(TimePoint now, const UpstreamLink& link);

 private:
  SubscriptionLevel level_;
  bool has_frames_;
  double idle_encoder_weight_;  // The fraction of a path that such an encoder counts as.
  double path_count_ = 0;
  int tried_count_ = 0;
  int pending_count_ = 0;
  int failed_count_ = 0;
  std::size_t encoder_count_ = 0;
  bool has_responsive_relay_ = false;
  bool has_idle_encoder_ = false;
};

}  // namespace voxcast
