#include "backbone/subscriber/parent_ranker.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr Duration window_duration = 3s;
constexpr int min_frame_count = 45;
constexpr Duration max_excess_lag = 3ms;  // Of the mean in a window.
constexpr Duration demotion_duration = 60s;

}  // namespace

void ParentRanker::add_lag(const NodeName& name, Duration lag) {
  Parent& parent = parents_[name];
  parent.total_lag += lag;
  ++parent.frame_count;
}

std::vector<UpstreamCandidate> ParentRanker::rank_candidates(
    TimePoint now, std::vector<UpstreamCandidate> candidates) {
  if (now >= window_end_time_) finish_window(now);
  const auto relay_end = std::ranges::find(candidates, Role::Encoder, &UpstreamCandidate::role);
  std::ranges::stable_sort(candidates.begin(), relay_end, {}, [&](const UpstreamCandidate& relay) {
    const auto parent = parents_.find(relay.name);
    return parent == parents_.end() ? now : std::max(now, parent->second.demotion_end_time);
  });
  return candidates;
}

void ParentRanker::finish_window(TimePoint now) {
  window_end_time_ = now + window_duration;
  Duration min_lag = max_frame_age;
  for (const auto& [name, parent] : parents_) {
    if (parent.frame_count >= min_frame_count)
      min_lag = std::min(min_lag, parent.total_lag / parent.frame_count);
  }
  for (auto& [name, parent] : parents_) {
    if (parent.frame_count >= min_frame_count &&
        parent.total_lag / parent.frame_count > min_lag + max_excess_lag) {
      parent.demotion_end_time = now + demotion_duration;
    }
    parent = {.demotion_end_time = parent.demotion_end_time};
  }
  std::erase_if(parents_, [&](const auto& entry) { return now >= entry.second.demotion_end_time; });
}

}  // namespace voxcast
