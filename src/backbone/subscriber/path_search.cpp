#include "backbone/subscriber/path_search.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr int required_path_count = 2;
// These start without the round trip of a probe: the assigned ones, and the first to replace one.
constexpr std::size_t unprobed_encoder_count = encoders_per_stage + 1;

// An encoder without frames may be cut off from rigs that others reach, so several are tried. After
// the last frame, the limit grows until it has covered a pool of 60, in case most are cut off.
int compute_idle_encoder_limit(Duration time_since_frame) {
  constexpr int default_limit = 6;
  constexpr Duration growth_start = 400ms;
  constexpr Duration growth_end = 2s;
  constexpr Duration time_per_encoder = 12ms;
  if (time_since_frame < growth_start || time_since_frame > growth_end) return default_limit;
  return default_limit + static_cast<int>((time_since_frame - growth_start) / time_per_encoder);
}

}  // namespace

PathSearch::PathSearch(SubscriptionLevel level, bool has_frames, Duration time_since_frame)
    : level_(level),
      has_frames_(has_frames),
      idle_encoder_weight_(required_path_count /
                           (compute_idle_encoder_limit(time_since_frame) - 0.5)) {}

bool PathSearch::should_try(const UpstreamCandidate& candidate) const {
  if (level_ == SubscriptionLevel::None) {
    // Beyond its parents, a node needs only one link for the stage's state and the load.
    return tried_count_ < required_path_count || path_count_ + pending_count_ == 0;
  }
  if (candidate.role == Role::Encoder && reading_encoder_count_ >= max_reading_encoder_count)
    return false;
  // A live relay above this one is searching the pool.
  if (candidate.role == Role::Encoder && has_responsive_relay_ &&
      encoder_count_ >= encoders_per_stage) {
    return false;
  }
  // Without any path, each failure widens the search.
  const bool is_urgent = !has_frames_ && path_count_ < 1;
  return path_count_ + pending_count_ < required_path_count + (is_urgent ? failed_count_ : 0);
}

void PathSearch::add_link(TimePoint now, const UpstreamLink& link) {
  const bool is_encoder = link.is_encoder();
  ++tried_count_;
  encoder_count_ += is_encoder ? 1 : 0;
  reading_encoder_count_ += link.is_reading_rigs(now) ? 1 : 0;
  has_responsive_relay_ |= !is_encoder && link.is_responsive(now);
  switch (link.get_health()) {
    case LinkHealth::Delivering:
      path_count_ += 1;
      break;
    case LinkHealth::Idle:
      has_idle_encoder_ |= is_encoder && !link.is_starting(now);
      path_count_ += is_encoder && has_idle_encoder_ ? idle_encoder_weight_ : 1;
      break;
    case LinkHealth::Pending:
      ++pending_count_;
      break;
    case LinkHealth::Draining:
    case LinkHealth::Failed:
      ++failed_count_;
  }
}

EncoderStartPolicy::EncoderStartPolicy(TimePoint now,
                                       std::span<const std::unique_ptr<UpstreamLink>> links)
    : now_(now), reading_encoder_count_(std::ranges::count_if(links, [now](const auto& link) {
        return link->is_reading_rigs(now);
      })) {}

bool EncoderStartPolicy::should_probe(const UpstreamLink& link) {
  if (!link.is_encoder() || ++encoder_count_ <= unprobed_encoder_count) return false;
  // These add no load.
  if (link.is_delivering(now_) || link.is_source_streaming() || link.is_reading_rigs(now_) ||
      link.get_rig_contact(now_) == RigContact::Unneeded) {
    return false;
  }
  return link.get_rig_contact(now_) == RigContact::Missing ||
         ++reading_encoder_count_ > max_reading_encoder_count;
}

}  // namespace voxcast
