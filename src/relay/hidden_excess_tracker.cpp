#include "relay/hidden_excess_tracker.h"

#include <algorithm>

namespace voxcast {
namespace {

// A relay can leave relay_count this much earlier or later than it leaves excess_count.
constexpr Duration sample_lifetime = RelayCountReport::lifetime + 2s;
// As for a viewer that moves during a partition.
constexpr Duration loss_lifetime = 10min;

}  // namespace

std::uint32_t HiddenExcessTracker::compute_hidden_count(TimePoint now, const AdmissionLoad& sum,
                                                        std::uint32_t member_count) {
  // Such a sum is stale, or has passed through a node of an earlier release.
  if (sum.relay_count == 0) return hidden_count_;
  const auto has_lost_relays = [&](std::uint32_t earlier_relay_count) {
    return sum.relay_count < std::min(earlier_relay_count, member_count);
  };
  const auto count_missing_excess = [&](const Sample& sample) {
    return sample.excess_count - std::min(sample.excess_count, sum.excess_count);
  };

  for (; !samples_.empty() && now - samples_.front().time > sample_lifetime; samples_.pop_front()) {
    const Sample& sample = samples_.front();
    if (!has_lost_relays(sample.relay_count)) continue;
    Loss& loss = losses_[sample.relay_count];
    loss = {sample.time, std::max(loss.hidden_count, count_missing_excess(sample))};
  }
  std::erase_if(losses_, [&](const auto& entry) {
    return !has_lost_relays(entry.first) || now - entry.second.time > loss_lifetime;
  });

  hidden_count_ = 0;
  for (const auto& [relay_count, loss] : losses_)
    hidden_count_ = std::max(hidden_count_, loss.hidden_count);
  for (const Sample& sample : samples_) {
    if (has_lost_relays(sample.relay_count))
      hidden_count_ = std::max(hidden_count_, count_missing_excess(sample));
  }
  samples_.push_back({now, sum.relay_count, sum.excess_count + hidden_count_});
  return hidden_count_;
}

}  // namespace voxcast
