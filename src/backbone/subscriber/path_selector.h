#pragma once

#include <span>

#include "core/time.h"

namespace voxcast {

class UpstreamLink;

// Chooses the active link, which supplies all layers. A failed link is replaced at once. Any other
// change (back to a preferred link, or away from a draining or degraded one) follows a trial in
// which both links carry all layers, so it costs neither frames nor detail.
class PathSelector {
 public:
  // Either may be nullptr.
  UpstreamLink* get_active_link() const { return active_link_; }
  UpstreamLink* get_trial_link() const { return trial_link_; }

  // links is in order of preference. The selector forgets any link that is not in it.
  void update_selection(TimePoint now, std::span<UpstreamLink* const> links);
  // Activates link because the active link's frames are overdue.
  void fail_over(TimePoint now, UpstreamLink& link);

 private:
  struct TrialBackoff {
    void postpone_trials(TimePoint now);

    TimePoint end_time = TimePoint::min();
    Duration duration{};
  };

  void compare_links(TimePoint now, std::span<UpstreamLink* const> links);
  void finish_trial(TimePoint now, std::span<UpstreamLink* const> links);
  void activate_link(UpstreamLink* link);

  UpstreamLink* active_link_ = nullptr;
  UpstreamLink* trial_link_ = nullptr;
  bool is_warming_up_ = false;
  int degraded_window_count_ = 0, late_window_count_ = 0;  // Consecutive ones of the active link.
  TimePoint window_end_time_ = TimePoint::min();
  // Of trials of a more preferred and a less preferred link. A link that fails repeatedly is
  // retried later, but is not kept longer once it is degraded.
  TrialBackoff return_backoff_, fallback_backoff_;
};

}  // namespace voxcast
