#include "backbone/subscriber/path_selector.h"

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <utility>

#include "backbone/subscriber/upstream_link.h"

namespace voxcast {
namespace {

constexpr Duration window_duration = 500ms;
// For the request to reach an encoder and its fine layers to come back.
constexpr Duration warm_up_duration = 300ms;
// A trial makes a second encoder encode all layers, so repeated ones back off.
constexpr Duration min_trial_backoff = 1s;
constexpr Duration max_trial_backoff = 32s;
// Within these, an encoder that lacks CPU has lowered its effort and caught up.
constexpr int max_late_window_count = 2;

// The margins exceed the one frame by which two equal links may differ in a window.
bool is_comparable(int count, int reference_count) { return 100 * count >= 85 * reference_count; }
bool is_much_better(int count, int reference_count) { return 100 * count > 125 * reference_count; }

bool has_more_timely_frames(const LinkScore& score, const LinkScore& reference) {
  // In the window in which frames start, a timely link may be this far behind.
  constexpr int max_lag_frame_count = 3;
  return score.timely_frame_count > reference.timely_frame_count + max_lag_frame_count &&
         is_much_better(score.timely_frame_count, reference.timely_frame_count);
}

// The grades are coarse, so that subscribers with the same links agree on the best one. Otherwise
// both encoders would encode all layers, and slow each other if they share a machine.
enum class Detail : std::uint8_t { Low, Partial, Complete };

Detail grade_detail(const DetailCounts& counts, int frame_count) {
  constexpr int min_partial_layer_count = 3;  // Up to the first color track.
  // The base stream of a stage with tiles is complete with one layer.
  const bool is_complete = is_comparable(counts.complete_frame_count, frame_count);
  if (is_complete && frame_count > 0 && counts.layer_count == counts.complete_frame_count)
    return Detail::Complete;
  if (counts.layer_count < min_partial_layer_count * std::max(frame_count, 1)) return Detail::Low;
  return is_complete ? Detail::Complete : Detail::Partial;
}

// Orders timely links by the grade of their counts, and then by preference.
bool outranks_link(const LinkScore& score, const LinkScore& other, DetailCounts LinkScore::* counts,
                   bool is_preferred) {
  const Detail grade = grade_detail(score.*counts, score.timely_frame_count);
  const Detail other_grade = grade_detail(other.*counts, other.timely_frame_count);
  return is_comparable(score.timely_frame_count, other.timely_frame_count) &&
         (grade == other_grade ? is_preferred : grade > other_grade);
}

// When frames start, a link is pending until its first one is overdue.
bool has_failed(TimePoint now, const UpstreamLink& link) {
  return !link.is_delivering(now) && link.get_health() != LinkHealth::Pending &&
         !link.is_live_encoder(now);
}

bool is_preferred(std::span<UpstreamLink* const> links, UpstreamLink* link, UpstreamLink* other) {
  return std::ranges::find(links, link) < std::ranges::find(links, other);
}

}  // namespace

void PathSelector::update_selection(TimePoint now, std::span<UpstreamLink* const> links) {
  if (std::ranges::count(links, active_link_) == 0) activate_link(nullptr);
  if (std::ranges::count(links, trial_link_) == 0) trial_link_ = nullptr;
  if (links.empty()) return;

  if (active_link_ == nullptr || has_failed(now, *active_link_)) {
    activate_link(*std::ranges::min_element(links, {}, [&](const UpstreamLink* link) {
      return std::tuple(!link->is_delivering(now), link->get_health() >= LinkHealth::Draining);
    }));
  }
  if (now < window_end_time_) return;

  if (trial_link_ == nullptr) {
    compare_links(now, links);
    is_warming_up_ = trial_link_ != nullptr;
  } else if (!std::exchange(is_warming_up_, false) || active_link_->is_draining()) {
    finish_trial(now, links);
  }
  window_end_time_ = now + (is_warming_up_ ? warm_up_duration : window_duration);
  for (UpstreamLink* link : links) link->get_score() = {};
}

void PathSelector::fail_over(TimePoint now, UpstreamLink& link) {
  activate_link(&link);
  return_backoff_.postpone_trials(now);
}

void PathSelector::compare_links(TimePoint now, std::span<UpstreamLink* const> links) {
  const LinkScore active = active_link_->get_score();
  // An encoder that omits only its upper rungs may share its machine with the standby, and a trial
  // would then starve it further.
  const bool lacks_color_tracks =
      grade_detail(active.received, active.timely_frame_count) == Detail::Low &&
      is_much_better(active.full_layer_count, active.received.layer_count);
  const bool is_degraded =
      active_link_->get_level() == SubscriptionLevel::AllLayers &&
      (lacks_color_tracks ||
       is_much_better(std::min(active.encoded.layer_count, active.full_layer_count),
                      active.received.layer_count));
  // One degraded window is normal while an upstream node fails over.
  degraded_window_count_ = is_degraded ? degraded_window_count_ + 1 : 0;
  const int late_window_count = std::exchange(late_window_count_, 0) + 1;

  for (UpstreamLink* link : links) {
    if (link == active_link_ || link->get_health() != LinkHealth::Delivering) continue;
    const LinkScore score = link->get_score();
    if (has_more_timely_frames(score, active)) {
      late_window_count_ = late_window_count;
      if (late_window_count > max_late_window_count || !active_link_->is_live_encoder(now))
        fail_over(now, *link);
      return;
    }
    const bool is_return = is_preferred(links, link, active_link_);
    const bool may_be_better = now >= (is_return ? return_backoff_ : fallback_backoff_).end_time &&
                               !link->is_overloaded() &&
                               is_comparable(score.timely_frame_count, active.timely_frame_count) &&
                               (degraded_window_count_ >= 2 || (is_return && !link->is_busy()));
    // While two encoders encode fine layers, all subscribers see both grades and move together.
    const bool is_known_better =
        link->is_encoder() && active_link_->is_encoder() &&
        grade_detail(score.encoded, score.timely_frame_count) > Detail::Low &&
        outranks_link(score, active, &LinkScore::encoded, is_return);
    if (may_be_better || is_known_better || active_link_->is_draining()) {
      trial_link_ = link;
      return;
    }
  }
}

void PathSelector::finish_trial(TimePoint now, std::span<UpstreamLink* const> links) {
  UpstreamLink* link = std::exchange(trial_link_, nullptr);
  const bool is_return = is_preferred(links, link, active_link_);
  const bool is_better =
      outranks_link(link->get_score(), active_link_->get_score(), &LinkScore::received, is_return);
  if (link->get_health() == LinkHealth::Delivering && (is_better || active_link_->is_draining())) {
    activate_link(link);
  } else {
    // A failed trial backs off twice as fast.
    (is_return ? return_backoff_ : fallback_backoff_).postpone_trials(now);
  }
  return_backoff_.postpone_trials(now);
  if (!is_return) fallback_backoff_.postpone_trials(now);
}

void PathSelector::activate_link(UpstreamLink* link) {
  active_link_ = link;
  trial_link_ = nullptr;
  degraded_window_count_ = late_window_count_ = 0;
}

void PathSelector::TrialBackoff::postpone_trials(TimePoint now) {
  // The backoff resets once the links have been stable for as long as it lasted.
  if (now > end_time + duration + 4 * window_duration) duration = {};
  duration = std::clamp(2 * duration, min_trial_backoff, max_trial_backoff);
  end_time = now + duration;
}

}  // namespace voxcast
