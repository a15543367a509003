#include "relay/seats/seat_limit.h"

#include <algorithm>
#include <set>

namespace voxcast {
namespace {

// The receive_time of a connected viewer's seat is never further behind that of another seat.
constexpr Duration max_receive_lag =
    max_seat_report_age + SeatReport::interval + viewer_keepalive_interval + 500ms;
// A failover takes media from two relays for a second or two.
constexpr Duration max_media_overlap = 6s;
// Exceeds the difference between two relays' readings of the timebase.
constexpr Duration clock_margin = 100ms;

}  // namespace

bool is_replaced_by(const Seat& session, const Seat& other) {
  if (other.receive_time - session.receive_time > max_receive_lag) return true;
  return session.media_start_time && other.media_start_time > session.media_start_time &&
         std::min(session.receive_time, other.receive_time) - *other.media_start_time >
             max_media_overlap;
}

std::vector<std::size_t> find_displaced_seats(std::span<const Seat* const> seats) {
  struct Claim {
    std::size_t first_index = 0, end_index = 0;
    ClusterTime time = ClusterTime::min();
    ClusterTime receive_time = ClusterTime::min();
  };
  std::vector<Claim> claims;
  for (std::size_t index = 0; index < seats.size(); ++index) {
    if (index == 0 || seats[index]->key != seats[index - 1]->key) claims.push_back({index});
    Claim& claim = claims.back();
    claim.end_index = index + 1;
    claim.time = std::max(claim.time, seats[index]->claim_time);
    claim.receive_time = std::max(claim.receive_time, seats[index]->receive_time);
  }
  if (claims.empty()) return {};
  // The viewer id breaks a tie, so all registrars choose the same viewers.
  std::ranges::stable_sort(claims, std::greater(), &Claim::time);
  const ClusterTime min_receive_time =
      std::ranges::max(claims, {}, &Claim::receive_time).receive_time - max_receive_lag;
  std::vector<std::size_t> indices;
  // For each seat that newer viewers need, since when it has been occupied.
  std::multiset<ClusterTime> occupation_times;
  for (const Claim& claim : claims) {
    for (std::size_t index = claim.first_index; index < claim.end_index; ++index) {
      if (occupation_times.size() >= seats[index]->seat_count) indices.push_back(index);
    }
    // A viewer occupies no seat if it is silent, or has not been heard since it joined.
    const ClusterTime occupation_time = claim.time + clock_margin;
    if (claim.receive_time < std::max(occupation_time, min_receive_time)) continue;
    // One that left before a newer one joined, as in a reload, had the same seat.
    const auto successor = occupation_times.upper_bound(claim.receive_time);
    if (successor != occupation_times.end()) occupation_times.erase(successor);
    occupation_times.insert(occupation_time);
  }
  std::ranges::sort(indices);
  return indices;
}

}  // namespace voxcast
