#pragma once

#include <deque>
#include <map>

#include "core/time.h"
#include "transport/source_quota.h"

namespace voxcast {

// Serves source addresses round-robin, so that a flood from one source does not delay the others.
template <typename Item>
class FairQueue {
 public:
  bool empty() const { return turns_.empty(); }

  void push_item(TimePoint now, const SourcePrefix& source, Item item) {
    std::deque<Entry>& queue = queues_[source];
    if (queue.empty()) turns_.push_back({now, source});
    queue.push_back({now, std::move(item)});
  }

  // Requires !empty().
  Item pop_item(TimePoint now) {
    const auto queue = queues_.find(turns_.front().source);
    turns_.pop_front();
    Item item = std::move(queue->second.front().item);
    queue->second.pop_front();
    if (queue->second.empty()) {
      queues_.erase(queue);
    } else {
      turns_.push_back({now, queue->first});
    }
    return item;
  }

  // Returns when the item that pop_item() returns next was pushed. Requires !empty().
  TimePoint get_front_push_time() const {
    return queues_.at(turns_.front().source).front().push_time;
  }

  // Predicts the wait of a new item of source: one round, or the age of that source's oldest item.
  Duration predict_wait(TimePoint now, const SourcePrefix& source) const {
    if (empty()) return {};
    const auto queue = queues_.find(source);
    return now - std::min(turns_.front().start_time,
                          queue == queues_.end() ? now : queue->second.front().push_time);
  }

 private:
  struct Entry {
    TimePoint push_time;
    Item item;
  };
  struct Turn {
    TimePoint start_time;  // Of the source's wait.
    SourcePrefix source;
  };

  std::map<SourcePrefix, std::deque<Entry>> queues_;
  std::deque<Turn> turns_;  // One for each key of queues_, the next to be served first.
};

}  // namespace voxcast
