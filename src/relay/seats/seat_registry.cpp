#include "relay/seats/seat_registry.h"

#include <algorithm>
#include <set>

namespace voxcast {
namespace {

// A failover takes media from two relays for a second or two.
constexpr Duration max_media_overlap = 6s;
// Exceeds the difference between two relays' readings of the timebase.
constexpr Duration clock_margin = 100ms;

// Both are sessions of one viewer id, which a modified client could use on many devices.
bool is_replaced_by(const Seat& session, const Seat& other) {
  if (other.receive_time - session.receive_time > max_seat_receive_lag) return true;
  return session.media_start_time && other.media_start_time > session.media_start_time &&
         std::min(session.receive_time, other.receive_time) - *other.media_start_time >
             max_media_overlap;
}

}  // namespace

void SeatRegistry::add_seat(TimePoint now, ConnectionId relay, const Seat& seat) {
  std::vector<Entry>& sessions = tickets_[seat.id.ticket_id][seat.id.viewer_id];
  const auto match = std::ranges::find(sessions, relay, &Entry::relay);
  Entry& entry = match != sessions.end() ? *match : sessions.emplace_back(Entry{relay});
  entry.seat = seat;
  entry.report_time = now;
}

SeatRegistry::EvictionsByRelay SeatRegistry::collect_evictions(TimePoint now) {
  const auto erase_entries_if = [](Viewers& viewers, auto should_erase) {
    for (auto& [viewer_id, sessions] : viewers) std::erase_if(sessions, should_erase);
    std::erase_if(viewers, [](const auto& viewer) { return viewer.second.empty(); });
  };
  EvictionsByRelay evictions;
  for (auto ticket = tickets_.begin(); ticket != tickets_.end();) {
    Viewers& viewers = ticket->second;
    erase_entries_if(
        viewers, [&](const Entry& entry) { return now - entry.report_time > seat_entry_lifetime; });
    for (auto& [viewer_id, sessions] : viewers) mark_moved_sessions(sessions);
    if (viewers.size() > 1) mark_displaced_viewers(viewers);
    erase_entries_if(viewers, [&](const Entry& entry) {
      if (entry.eviction_cause)
        evictions[entry.relay].push_back({entry.seat.id, *entry.eviction_cause});
      return entry.eviction_cause.has_value();
    });
    ticket = viewers.empty() ? tickets_.erase(ticket) : std::next(ticket);
  }
  return evictions;
}

void SeatRegistry::mark_moved_sessions(std::vector<Entry>& sessions) {
  for (Entry& entry : sessions) {
    const auto is_replacement = [&](const Entry& other) {
      return is_replaced_by(entry.seat, other.seat);
    };
    if (std::ranges::any_of(sessions, is_replacement)) entry.eviction_cause = EvictionCause::Moved;
  }
}

void SeatRegistry::mark_displaced_viewers(Viewers& viewers) {
  struct Claim {
    std::vector<Entry>* sessions = nullptr;
    ClusterTime time = ClusterTime::min();
    ClusterTime receive_time = ClusterTime::min();
  };
  std::vector<Claim> claims;
  for (auto& [viewer_id, sessions] : viewers) {
    Claim& claim = claims.emplace_back(Claim{&sessions});
    for (const Entry& entry : sessions) {
      claim.time = std::max(claim.time, entry.seat.claim_time);
      claim.receive_time = std::max(claim.receive_time, entry.seat.receive_time);
    }
  }
  // The viewer id breaks a tie, so all registrars choose the same viewers.
  std::ranges::stable_sort(claims, std::greater(), &Claim::time);
  const ClusterTime min_receive_time =
      std::ranges::max(claims, {}, &Claim::receive_time).receive_time - max_seat_receive_lag;
  // For each seat that newer viewers need, since when it has been occupied.
  std::multiset<ClusterTime> occupation_times;
  for (const Claim& claim : claims) {
    for (Entry& entry : *claim.sessions) {
      if (occupation_times.size() >= entry.seat.seat_count)
        entry.eviction_cause = EvictionCause::Displaced;
    }
    // A viewer occupies no seat if it is silent, or has not been heard since it joined.
    const ClusterTime occupation_time = claim.time + clock_margin;
    if (claim.receive_time < std::max(occupation_time, min_receive_time)) continue;
    // One that left before a newer one joined, as in a reload, had the same seat.
    const auto successor = occupation_times.upper_bound(claim.receive_time);
    if (successor != occupation_times.end()) occupation_times.erase(successor);
    occupation_times.insert(occupation_time);
  }
}

}  // namespace voxcast
