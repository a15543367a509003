#include "relay/seats/lease_table.h"

#include <algorithm>

#include "relay/seats/seat_limit.h"

namespace voxcast {
namespace {

// A viewer that closes its session may be about to resume on another relay.
constexpr Duration departure_delay = 3s;
// Exceeds the time in which a registrar notices a silent relay, plus a report and a verdict.
constexpr Duration move_confirmation_timeout = 8s;
// Most silent viewers have left, so their leases expire at once up to a quarter of the slots. If
// they all return, the failover reserve still covers the loss of half of the relays.
constexpr int reused_slot_divisor = 4;

Capacity get_size(const Seat& seat) { return {1, seat.rate_kbps}; }

}  // namespace

Capacity LeaseTable::get_free_slots() const {
  const Capacity max_reused{slots_.viewer_count / reused_slot_divisor,
                            slots_.rate_kbps / reused_slot_divisor};
  return slots_ - used_slots_ + silent_slots_.limit_to(max_reused);
}

Seat LeaseTable::get_seat(const ViewerKey& key) const {
  const auto lease = leases_.find(key);
  return lease != leases_.end() ? lease->second.seat : Seat{.key = key, .state = SeatState::Absent};
}

NodeName LeaseTable::get_home(const ViewerKey& key) const {
  const Seat seat = get_seat(key);
  return seat.hold != SlotHold::None ? own_name_ : seat.home;
}

std::vector<ViewerKey> LeaseTable::list_viewers() const {
  std::vector<ViewerKey> keys;
  keys.reserve(leases_.size());
  for (const auto& [key, lease] : leases_) keys.push_back(key);
  return keys;
}

void LeaseTable::change_lease(Lease& lease, const auto& change) {
  const auto add_to_sums = [&](std::int64_t sign) {
    if (lease.seat.hold == SlotHold::None) return;
    const Capacity size{sign, sign * lease.seat.rate_kbps};
    used_slots_ = used_slots_ + size;
    if (lease.seat.hold == SlotHold::Owed) owed_slots_ = owed_slots_ + size;
    if (lease.is_silent) silent_slots_ = silent_slots_ + size;
  };
  add_to_sums(-1);
  change(lease);
  add_to_sums(1);
  changed_viewers_.insert(lease.seat.key);
}

void LeaseTable::set_hold(Lease& lease, SlotHold hold) {
  change_lease(lease, [&](Lease& changed) { changed.seat.hold = hold; });
}

void LeaseTable::erase_lease(LeaseMap::iterator lease) {
  set_hold(lease->second, SlotHold::None);
  leases_.erase(lease);
}

void LeaseTable::take_free_slot(Lease& lease) {
  const Seat& seat = lease.seat;
  const bool is_owed = seat.hold == SlotHold::Owed;
  const bool needs_slot = is_owed || (seat.hold == SlotHold::None &&
                                      (seat.state == SeatState::Playing || lease.is_silent));
  const Capacity free_slots = get_free_slots() + (is_owed ? owed_slots_ : Capacity{});
  if (needs_slot && !(free_slots - get_size(seat)).is_negative()) set_hold(lease, SlotHold::Held);
}

void LeaseTable::start_session(Seat seat, bool is_new_viewer) {
  trim_ticket(seat);
  Lease& lease = leases_[seat.key];
  // A viewer that replaces its own session has passed no check of the free slots.
  seat.hold = is_new_viewer && !lease.seat.has_session() ? SlotHold::Held : lease.seat.hold;
  if (is_new_viewer && lease.seat.has_session()) seat.home = lease.seat.home;
  if (seat.state == SeatState::Trial) seat.primary_time = lease.seat.primary_time;
  if (lease.seat.has_session()) seat.media_start_time = lease.seat.media_start_time;
  if (seat.home == own_name_ && !lease.seat.home.empty()) seat.home = lease.seat.home;
  change_lease(lease, [&](Lease& changed) { changed = {std::move(seat)}; });
  take_free_slot(lease);
}

// The viewer takes the seat of the ticket's oldest absent one, so that a ticket cannot collect
// slots.
void LeaseTable::trim_ticket(const Seat& seat) {
  std::vector<LeaseMap::iterator> absent_leases;
  std::int64_t excess_count = 1 - std::int64_t{seat.seat_count};
  for (auto lease = leases_.lower_bound({seat.key.ticket_id});
       lease != leases_.end() && lease->first.ticket_id == seat.key.ticket_id; ++lease) {
    if (lease->first == seat.key) continue;
    ++excess_count;
    if (!lease->second.seat.has_session()) absent_leases.push_back(lease);
  }
  if (excess_count <= 0) return;
  std::ranges::stable_sort(absent_leases, {}, [](auto lease) { return lease->second.expiry_time; });
  absent_leases.resize(std::min<std::size_t>(absent_leases.size(), excess_count));
  for (const LeaseMap::iterator lease : absent_leases) erase_lease(lease);
}

LeaseTable::Lease* LeaseTable::find_session(const ViewerKey& key, std::uint64_t reservation_id) {
  const auto lease = leases_.find(key);
  const bool is_current = lease != leases_.end() && lease->second.seat.has_session() &&
                          lease->second.seat.reservation_id == reservation_id;
  return is_current ? &lease->second : nullptr;
}

void LeaseTable::confirm_trial(const ViewerKey& key, std::uint64_t reservation_id,
                               ClusterTime cluster_now) {
  Lease* lease = find_session(key, reservation_id);
  if (lease == nullptr) return;
  change_lease(*lease, [&](Lease& changed) {
    changed.seat.state = SeatState::Playing;
    changed.seat.primary_time = cluster_now;
  });
  take_free_slot(*lease);
}

void LeaseTable::end_session(TimePoint now, const ViewerKey& key, std::uint64_t reservation_id,
                             SessionEnd end) {
  Lease* lease = find_session(key, reservation_id);
  if (lease == nullptr) return;
  const bool is_primary = lease->seat.state == SeatState::Playing;
  const bool has_left = is_primary && end == SessionEnd::Closed;
  const bool is_silent = is_primary && end == SessionEnd::Silent;
  if (!has_left && !is_silent && lease->seat.hold == SlotHold::None)
    return erase_lease(leases_.find(key));
  change_lease(*lease, [&](Lease& changed) {
    changed.seat.state = has_left ? SeatState::Left : SeatState::Away;
    changed.seat.media_start_time.reset();
    changed.expiry_time = now + (has_left ? departure_delay : lease_duration_);
    changed.move_time = end == SessionEnd::Moved ? now : no_timeout;
    changed.is_silent = is_silent;
  });
}

void LeaseTable::record_activity(const ViewerKey& key, ClusterTime receive_time,
                                 std::optional<ClusterTime> media_start_time) {
  Seat& seat = leases_.at(key).seat;
  seat.receive_time = receive_time;
  seat.media_start_time = media_start_time;
}

void LeaseTable::apply_verdict(TimePoint now, const SeatVerdict& verdict) {
  if (verdict.action == SeatAction::RenewLease) return renew_lease(now, verdict.seat);
  const auto lease = leases_.find(verdict.seat.key);
  if (lease == leases_.end()) return;
  const Seat& seat = lease->second.seat;
  // The verdict is about an earlier session or hold.
  if (seat.reservation_id != verdict.seat.reservation_id || seat.hold != verdict.seat.hold) return;
  const bool is_release = verdict.action == SeatAction::ReleaseSlot;
  if (!seat.has_session() && (is_release || verdict.action == SeatAction::EvictDisplaced)) {
    erase_lease(lease);
  } else if (is_release && seat.hold == SlotHold::Owed) {
    set_hold(lease->second, SlotHold::None);
  }
}

// A relay that has restarted learns its leases this way.
void LeaseTable::renew_lease(TimePoint now, const Seat& seat) {
  const auto [entry, is_new] = leases_.try_emplace(seat.key);
  Lease& lease = entry->second;
  if (is_new) {
    lease.seat = {.key = seat.key,
                  .seat_count = seat.seat_count,
                  .claim_time = seat.claim_time,
                  .state = SeatState::Away};
  }
  if (!lease.seat.has_session()) lease.expiry_time = now + lease_duration_;
  lease.move_time = no_timeout;
  if (lease.seat.hold != SlotHold::None && lease.seat.state != SeatState::Left &&
      !lease.is_silent && lease.seat.rate_kbps >= seat.rate_kbps)
    return;
  change_lease(lease, [&](Lease& changed) {
    if (changed.seat.hold == SlotHold::None) changed.seat.hold = SlotHold::Owed;
    if (!changed.seat.has_session()) changed.seat.state = SeatState::Away;
    changed.seat.rate_kbps = std::max(changed.seat.rate_kbps, seat.rate_kbps);
    changed.is_silent = false;
  });
  take_free_slot(lease);
}

void LeaseTable::record_complete_view(TimePoint now) {
  if (std::exchange(complete_view_end_time_, now) < now - max_seat_report_age)
    complete_view_start_time_ = now;
}

void LeaseTable::update_leases(TimePoint now, bool is_cut_off) {
  for (auto entry = leases_.begin(); entry != leases_.end();) {
    const auto lease = entry++;
    const Seat& seat = lease->second.seat;
    if (is_cut_off && seat.state == SeatState::Left && seat.hold != SlotHold::None)
      lease->second.expiry_time = now + departure_delay;
    const TimePoint search_start_time =
        std::max(lease->second.move_time, complete_view_start_time_);
    const bool plays_nowhere =
        search_start_time != no_timeout &&
        complete_view_end_time_ >= search_start_time + move_confirmation_timeout;
    if (now >= lease->second.expiry_time || plays_nowhere) {
      erase_lease(lease);
    } else if (seat.hold != SlotHold::Held) {
      take_free_slot(lease->second);
    } else if (seat.state == SeatState::Playing && get_free_slots().is_negative() &&
               !seat.home.empty() && seat.home != own_name_) {
      // The relay took this viewer over before it knew all of its own. The home holds it again.
      set_hold(lease->second, SlotHold::None);
    }
  }
}

}  // namespace voxcast
