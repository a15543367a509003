#include "backbone/subscriber/path_selector.h"

#include <algorithm>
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

// An encoder that omits its upper rungs lacks CPU for the scene, and so would the standby. If they
// share a machine, subscribers that are split between them slow both.
bool lacks_layers(const LinkScore& score, bool is_encoder) {
  constexpr int min_encoder_layer_count = 3;  // Up to the first color track.
  return is_much_better(score.full_layer_count, score.layer_count) &&
         (!is_encoder || score.layer_count < min_encoder_layer_count * score.timely_frame_count);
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
  postpone_trials(now);
}

void PathSelector::compare_links(TimePoint now, std::span<UpstreamLink* const> links) {
  const LinkScore active = active_link_->get_score();
  const bool is_degraded = active_link_->get_level() == SubscriptionLevel::AllLayers &&
                           lacks_layers(active, active_link_->is_encoder());
  // One degraded window is normal while an upstream node fails over.
  degraded_window_count_ = is_degraded ? degraded_window_count_ + 1 : 0;

  for (UpstreamLink* link : links) {
    if (link == active_link_ || link->get_health() != LinkHealth::Delivering) continue;
    const LinkScore score = link->get_score();
    if (has_more_timely_frames(score, active)) {
      fail_over(now, *link);
      return;
    }
    // A standby that has a machine of its own sends all layers unrequested.
    const bool sends_more_layers =
        link->is_encoder() && is_much_better(score.layer_count, active.layer_count);
    const bool is_trial_candidate =
        now >= next_trial_time_ && !link->is_overloaded() &&
        is_comparable(score.timely_frame_count, active.timely_frame_count) &&
        (degraded_window_count_ >= 2 || sends_more_layers ||
         is_preferred(links, link, active_link_));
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
  const bool is_better = is_comparable(trial.timely_frame_count, active.timely_frame_count) &&
                         is_comparable(trial.complete_frame_count, active.complete_frame_count) &&
                         (is_preferred(links, link, active_link_)
                              ? is_comparable(trial.layer_count, active.layer_count)
                              : is_much_better(trial.layer_count, active.layer_count));
  // Of two encoders that omit layers, every subscriber takes the preferred one.
  const bool ends_split = link->is_encoder() && active_link_->is_encoder() &&
                          is_preferred(links, link, active_link_) && !lacks_layers(trial, true) &&
                          !has_more_timely_frames(active, trial) &&
                          !is_comparable(active.complete_frame_count, active.timely_frame_count);
  if (link->get_health() == LinkHealth::Delivering &&
      (is_better || ends_split || active_link_->is_draining())) {
    activate_link(link);
  } else {
    postpone_trials(now);  // A failed trial backs off twice as fast.
  }
  postpone_trials(now);
}

void PathSelector::activate_link(UpstreamLink* link) {
  active_link_ = link;
  trial_link_ = nullptr;
  degraded_window_count_ = 0;
}

void PathSelector::postpone_trials(TimePoint now) {
  // The backoff resets once the links have been stable for as long as it lasted.
  if (now > next_trial_time_ + trial_backoff_ + 4 * window_duration) trial_backoff_ = {};
  trial_backoff_ = std::clamp(2 * trial_backoff_, min_trial_backoff, max_trial_backoff);
  next_trial_time_ = now + trial_backoff_;
}

}  // namespace voxcast
