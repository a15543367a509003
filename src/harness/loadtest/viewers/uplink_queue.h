#pragma once

#include <queue>

#include "harness/loadtest/viewers/packet_queue.h"
#include "harness/loadtest/viewers/viewer_sockets.h"

namespace voxcast {

// The packets on their way from all viewers of a thread to the nodes, in order of due_time and of
// insertion among equals. Sending one touches no memory of its viewer.
class UplinkQueue {
 public:
  struct Entry {
    std::pair<RunTime, std::uint64_t> sort_key;
    HeldPacket* packet;
    ViewerSockets::Binding binding;
    bool operator>(const Entry& other) const { return sort_key > other.sort_key; }
  };

  void push_packet(HeldPacket& packet, ViewerSockets::Binding binding) {
    entries_.push({{packet.due_time, ++push_count_}, &packet, binding});
  }

  std::optional<Entry> pop_due_entry(RunTime now) {
    if (entries_.empty() || entries_.top().sort_key.first > now) return std::nullopt;
    const Entry entry = entries_.top();
    entries_.pop();
    return entry;
  }

 private:
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  std::uint64_t push_count_ = 0;
};

}  // namespace voxcast
