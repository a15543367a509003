#pragma once

#include <map>
#include <unordered_map>

#include "protocol/seat_messages.h"

namespace voxcast {

// The seats that relays have reported recently. An eviction needs a report of another viewer or
// session, so a lost report or a partition can delay one but never cause one.
class SeatRegistry {
 public:
  using EvictionsByRelay = std::map<ConnectionId, std::vector<Eviction>>;

  void add_seat(TimePoint now, ConnectionId relay, const Seat& seat);
  // Removes the seats that are no longer reported, and those that it returns.
  EvictionsByRelay collect_evictions(TimePoint now);

 private:
  struct Entry {
    ConnectionId relay = 0;
    Seat seat;
    TimePoint report_time;
    std::optional<EvictionCause> eviction_cause;
  };
  // Those of one ticket, by viewer id.
  using Viewers = std::map<std::uint64_t, std::vector<Entry>>;

  static void mark_moved_sessions(std::vector<Entry>& sessions);
  static void mark_displaced_viewers(Viewers& viewers);

  std::unordered_map<std::string, Viewers> tickets_;
};

}  // namespace voxcast
