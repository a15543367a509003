#pragma once

#include <deque>
#include <map>
#include <optional>

#include "core/time.h"
#include "transport/source_quota.h"

namespace voxcast {

// Releases expensive work at a fixed rate, round-robin between source addresses, so that a flood
// from one source delays neither the thread's other work nor other sources.
template <typename Item>
class PacedFairQueue {
 public:
  PacedFairQueue(Duration interval, int max_burst_count)
      : interval_(interval), max_burst_count_(max_burst_count) {}

  void push_item(TimePoint now, const SourcePrefix& source, Item item) {
    limit_burst(now);
    std::deque<Item>& queue = queues_[source];
    if (queue.empty()) source_order_.push_back(source);
    queue.push_back(std::move(item));
  }

  std::optional<Item> pop_due_item(TimePoint now) {
    if (get_next_timeout() > now) return std::nullopt;
    limit_burst(now);
    next_release_time_ += interval_;
    const auto entry = queues_.find(source_order_.front());
    source_order_.pop_front();
    Item item = std::move(entry->second.front());
    entry->second.pop_front();
    if (entry->second.empty()) {
      queues_.erase(entry);
    } else {
      source_order_.push_back(entry->first);
    }
    return item;
  }

  // Delays the next item, after one that took longer than interval allows for.
  void add_delay(Duration delay) { next_release_time_ += delay; }

  TimePoint get_next_timeout() const { return queues_.empty() ? no_timeout : next_release_time_; }

 private:
  void limit_burst(TimePoint now) {
    next_release_time_ = std::max(next_release_time_, now - (max_burst_count_ - 1) * interval_);
  }

  Duration interval_;
  int max_burst_count_;
  std::map<SourcePrefix, std::deque<Item>> queues_;
  std::deque<SourcePrefix> source_order_;  // The keys of queues_, the next to be served first.
  TimePoint next_release_time_ = TimePoint::min();
};

}  // namespace voxcast
