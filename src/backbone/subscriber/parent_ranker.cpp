#include "backbone/subscriber/parent_ranker.h"

#include <algorithm>
#include <utility>

#include "backbone/subscriber/frame_fetcher.h"
#include "backbone/subscriber/media_merger.h"

namespace voxcast {
namespace {

constexpr int window_frame_count = 60;
// A parent may be slow only while it forwards detail, so it gets that back at most this often.
constexpr Duration min_swap_duration = 60s;
// Likewise for sharing the tiles. Equality lapses unless the next window confirms it.
constexpr Duration inequality_duration = 20s, equality_duration = 5s;

}  // namespace

void ParentRanker::set_parents(const std::array<NodeName, 2>& names) {
  if (names == names_) return;
  *this = {};
  names_ = names;
}

void ParentRanker::add_lag(TimePoint now, const NodeName& name, Duration lag) {
  const auto match = std::ranges::find(names_, name);
  if (match == names_.end() || lag >= MediaMerger::overdue_delay) return;
  LagSum& sum = sums_[match - names_.begin()];
  sum.total_lag += lag;
  if (++sum.frame_count < window_frame_count) return;

  const auto [first, second] = std::exchange(sums_, {});
  // The PathSelector handles a parent of which many frames are missing or overdue.
  if (2 * std::min(first.frame_count, second.frame_count) < window_frame_count) return;
  const Duration excess_lag =
      first.total_lag / first.frame_count - second.total_lag / second.frame_count;
  // Beyond this margin, most frames would arrive twice.
  if (excess_lag > FrameFetcher::fetch_delay) swap_end_time_ = now + min_swap_duration;
  if (excess_lag < -FrameFetcher::fetch_delay) swap_end_time_ = now;
  equality_end_time_ = now + equality_duration;
  if (std::chrono::abs(excess_lag) > FrameFetcher::fetch_delay)
    equality_start_time_ = now + inequality_duration;
}

bool ParentRanker::are_equally_fast(TimePoint now, const NodeName& name,
                                    const NodeName& other_name) const {
  return now >= equality_start_time_ && now < equality_end_time_ &&
         std::ranges::count(names_, name) > 0 && std::ranges::count(names_, other_name) > 0;
}

}  // namespace voxcast
