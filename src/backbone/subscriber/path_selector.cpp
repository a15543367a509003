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

// The margins exceed the one frame by which two equal links may differ in a window.
bool is_comparable(int count, int reference_count) { return 100 * count >= 85 * reference_count; }
bool is_much_better(int count, int reference_count) { return 100 * count > 125 * reference_count; }

bool has_more_timely_frames(const LinkScore& score, const LinkScore& reference) {
  return is_much_better(score.timely_frame_count - 1, reference.timely_frame_count);
}

// The grades are coarse, so that subscribers with the same links agree on the best one. Otherwise
// both encoders would encode all layers, and slow each other if they share a machine.
enum class Detail : std::uint8_t { Low, Partial, Complete };

Detail grade_detail(const LinkScore& score) {
  if (3 * score.layer_count <= 2 * score.full_layer_count) return Detail::Low;
  return is_comparable(score.complete_frame_count, score.timely_frame_count) ? Detail::Complete
                                                                             : Detail::Partial;
}

bool is_preferred(std::span<UpstreamLink* const> links, UpstreamLink* link, UpstreamLink* other) {
  return std::ranges::find(links, link) < std::ranges::find(links, other);
}

}  // namespace

void PathSelector::update_selection(TimePoint now, std::span<UpstreamLink* const> links) {
  if (std::ranges::count(links, active_link_) == 0) activate_link(nullptr);
  if (std::ranges::count(links, trial_link_) == 0) trial_link_ = nullptr;
  if (links.empty()) return;

  if (active_link_ == nullptr || !active_link_->is_delivering(now)) {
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
  const bool needs_detail = active_link_->get_level() == SubscriptionLevel::AllLayers;
  // Partial detail without overload is all that the encoder's CPU allows, so no link would have
  // more.
  const bool is_degraded =
      needs_detail &&
      grade_detail(active) < (active_link_->is_overloaded() ? Detail::Complete : Detail::Partial);
  // One degraded window is normal while an upstream node fails over.
  degraded_window_count_ = is_degraded ? degraded_window_count_ + 1 : 0;

  for (UpstreamLink* link : links) {
    if (link == active_link_ || link->get_health() != LinkHealth::Delivering) continue;
    const LinkScore score = link->get_score();
    if (has_more_timely_frames(score, active)) {
      fail_over(now, *link);
      return;
    }
    const bool is_return = is_preferred(links, link, active_link_);
    const bool is_trial_candidate =
        now >= (is_return ? return_backoff_ : fallback_backoff_).end_time &&
        !link->is_overloaded() &&
        is_comparable(score.timely_frame_count, active.timely_frame_count) &&
        (degraded_window_count_ >= 2 || grade_detail(score) > grade_detail(active) || is_return);
    if (is_trial_candidate || active_link_->is_draining()) {
      trial_link_ = link;
      return;
    }
  }
}

void PathSelector::finish_trial(TimePoint now, std::span<UpstreamLink* const> links) {
  UpstreamLink* link = std::exchange(trial_link_, nullptr);
  const LinkScore trial = link->get_score();
  const LinkScore active = active_link_->get_score();
  const bool is_return = is_preferred(links, link, active_link_);
  const bool is_better =
      is_comparable(trial.timely_frame_count, active.timely_frame_count) &&
      (grade_detail(trial) == grade_detail(active) ? is_return
                                                   : grade_detail(trial) > grade_detail(active));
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
  degraded_window_count_ = 0;
}

void PathSelector::TrialBackoff::postpone_trials(TimePoint now) {
  // The backoff resets once the links have been stable for as long as it lasted.
  if (now > end_time + duration + 4 * window_duration) duration = {};
  duration = std::clamp(2 * duration, min_trial_backoff, max_trial_backoff);
  end_time = now + duration;
}

}  // namespace voxcast
