#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "transport/fair_queue.h"
#include "transport/transport.h"

namespace voxcast {

// Orders the public-key steps of a server's handshakes, by priority and then fairly between
// sources. They run in the thread's idle time. Without any:
//   - Urgent steps take up to a third of the thread;
//   - one Started step runs in each max_started_step_interval;
//   - Standby and Ordinary steps expire, and their handshakes are refused.
template <typename Step>
class HandshakeScheduler {
 public:
  // Between two steps that do not wait for idle time.
  static constexpr Duration min_step_interval = 500us;
  static constexpr Duration max_started_step_interval = 4ms;
  // A new handshake is refused at once if it would wait longer. That is three frames, so a relay's
  // work for one frame does not cause it.
  static constexpr Duration max_predicted_wait = 100ms;
  // Below the 400 ms after which a viewer abandons a handshake.
  static constexpr Duration max_wait = 300ms;

  // False if a handshake of this priority should be refused instead of queued.
  bool has_room(TimePoint now, HandshakePriority priority, const SourcePrefix& source) const {
    return priority < HandshakePriority::Standby ||
           predict_wait(now, priority, source) <= max_predicted_wait;
  }
  Duration predict_wait(TimePoint now, HandshakePriority priority,
                        const SourcePrefix& source) const {
    return get_queue(priority).predict_wait(now, source);
  }

  void push_step(TimePoint now, HandshakePriority priority, const SourcePrefix& source, Step step) {
    if (priority == HandshakePriority::Started && get_queue(priority).empty())
      started_step_time_ = now + max_started_step_interval;
    queues_[static_cast<std::size_t>(priority)].push_item(now, source, std::move(step));
  }

  // Postpones all steps that are not urgent, even in idle time.
  void add_delay(TimePoint now, Duration delay) {
    resume_time_ = std::max(resume_time_, now - max_burst_duration) + delay;
  }

  TimePoint get_next_idle_step_time() const {
    if (std::ranges::all_of(queues_, &FairQueue<Step>::empty)) return no_timeout;
    return get_queue(HandshakePriority::Urgent).empty() ? resume_time_ : TimePoint::min();
  }

  // For idle time, from get_next_idle_step_time() on.
  Step pop_next_step(TimePoint now) {
    const auto queue = std::ranges::find_if_not(queues_, &FairQueue<Step>::empty);
    if (&*queue == &get_queue(HandshakePriority::Started))
      started_step_time_ = now + max_started_step_interval;
    return queue->pop_item(now);
  }

  // Returns a step that cannot wait for idle time. Call charge_step() after running it.
  std::optional<Step> pop_due_step(TimePoint now) {
    if (get_due_time() > now) return std::nullopt;
    release_time_ = std::max(release_time_, now - max_burst_duration);
    return pop_next_step(now);
  }

  // duration includes any wait for a CPU, so the limit also holds under a CPU quota.
  void charge_step(Duration duration) {
    release_time_ += std::clamp(delay_factor * duration, min_step_interval, max_step_delay);
  }

  // Returns the first step of a handshake that must be refused.
  std::optional<Step> pop_expired_step(TimePoint now) {
    for (const HandshakePriority priority : expiring_priorities) {
      if (get_expiry_time(priority) <= now)
        return queues_[static_cast<std::size_t>(priority)].pop_item(now);
    }
    return std::nullopt;
  }

  // Of pop_due_step() and pop_expired_step().
  TimePoint get_next_timeout() const {
    TimePoint timeout = get_due_time();
    for (const HandshakePriority priority : expiring_priorities)
      timeout = std::min(timeout, get_expiry_time(priority));
    return timeout;
  }

 private:
  static constexpr int delay_factor = 3;
  // Limits the delay for media to about 1 ms, and lets a busy thread make up for missed steps.
  static constexpr Duration max_burst_duration = 3500us;
  static constexpr Duration max_step_delay = 200ms;  // The process may have been paused.
  static constexpr std::array expiring_priorities = {HandshakePriority::Standby,
                                                     HandshakePriority::Ordinary};

  const FairQueue<Step>& get_queue(HandshakePriority priority) const {
    return queues_[static_cast<std::size_t>(priority)];
  }

  TimePoint get_due_time() const {
    if (!get_queue(HandshakePriority::Urgent).empty()) return release_time_;
    return get_queue(HandshakePriority::Started).empty()
               ? no_timeout
               : std::max({release_time_, resume_time_, started_step_time_});
  }

  TimePoint get_expiry_time(HandshakePriority priority) const {
    const FairQueue<Step>& queue = get_queue(priority);
    return queue.empty() ? no_timeout : queue.get_front_push_time() + max_wait;
  }

  std::array<FairQueue<Step>, static_cast<std::size_t>(HandshakePriority::Ordinary) + 1> queues_;
  TimePoint release_time_ = TimePoint::min();
  TimePoint resume_time_ = TimePoint::min();
  TimePoint started_step_time_;
};

}  // namespace voxcast
