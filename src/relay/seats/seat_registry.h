#pragma once

#include <map>
#include <unordered_map>

#include "protocol/seat_messages.h"
#include "protocol/viewer_messages.h"

namespace voxcast {

inline constexpr Duration seat_entry_lifetime = 5 * SeatReport::interval / 2;
// The receive_time of a connected viewer's entry is never further behind that of another entry.
inline constexpr Duration max_seat_receive_lag =
    seat_entry_lifetime + viewer_keepalive_interval + 500ms;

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
