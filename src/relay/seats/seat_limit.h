#pragma once

#include <span>
#include <vector>

#include "protocol/seat_messages.h"
#include "protocol/viewer_messages.h"

// The rules that end sessions beyond a ticket's seats. Each needs a recent report of another viewer
// or session, so a lost report or a partition can delay an eviction but never cause one.
namespace voxcast {

// A seat's receive_time is up to one SeatReport::interval old when it is reported.
inline constexpr Duration max_seat_report_age = 3 * SeatReport::interval / 2;

// Both are sessions of one viewer id, which a modified client could use on many devices.
bool is_replaced_by(const Seat& session, const Seat& other);

// seats are those of one ticket, ordered by viewer id. Returns the indices of those to evict.
std::vector<std::size_t> find_displaced_seats(std::span<const Seat* const> seats);

}  // namespace voxcast
