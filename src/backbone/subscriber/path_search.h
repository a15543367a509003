#pragma once

#include <memory>
#include <span>

#include "backbone/subscriber/upstream_link.h"

namespace voxcast {

// If this many encoders read the rigs, the venue is late and not they, and more would delay it
// further.
inline constexpr int max_reading_encoder_count = 4;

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
  int reading_encoder_count_ = 0;
  bool has_responsive_relay_ = false;
  bool has_idle_encoder_ = false;
};

// Decides which encoders of a search start the stage. Beyond the first few, an encoder only gets a
// probe until it reaches the rigs, and then starts if fewer than max_reading_encoder_count read
// them.
class EncoderStartPolicy {
 public:
  EncoderStartPolicy(TimePoint now, std::span<const std::unique_ptr<UpstreamLink>> links);

  // Call once for each link that is asked for media, in order of preference.
  bool should_probe(const UpstreamLink& link);

 private:
  TimePoint now_;
  std::size_t encoder_count_ = 0;
  std::ptrdiff_t reading_encoder_count_;
};

}  // namespace voxcast
