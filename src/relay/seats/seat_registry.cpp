#include "relay/seats/seat_registry.h"

#include <algorithm>
#include <tuple>

#include "core/random.h"
#include "relay/seats/seat_limit.h"

namespace voxcast {
namespace {

constexpr Duration check_interval = SeatReport::interval / 2;
// The seats of a relay that has been silent for longer are ignored.
constexpr Duration relay_timeout = 5 * SeatReport::interval / 2;
constexpr Duration renewal_interval = 10s;
// Outlasts a pause of the relay that holds the slot.
constexpr Duration departure_lifetime = 60s;
// A batch takes under a millisecond, and frames pass between two of them.
constexpr int max_batch_check_count = 100;
constexpr Duration batch_interval = 1ms;

}  // namespace

bool SeatRegistry::add_report(TimePoint now, ConnectionId connection, const NodeName& name,
                              const SeatReport& report, bool sees_other_relays) {
  const auto [entry, is_new] = relays_.try_emplace(connection, Relay{name});
  Relay& relay = entry->second;
  if (report.sequence_number <= relay.sequence_number) return false;
  if (is_new) newest_connections_[name] = connection;
  relay.sequence_number = report.sequence_number;
  relay.report_time = now;
  relay.sees_other_relays = sees_other_relays;
  const std::uint64_t name_hash = Random(0).derive_stream(name).draw_bits();
  if (report.has_free_slot) {
    free_slot_time_ = now;
    free_relays_[name_hash] = connection;
  } else {
    free_relays_.erase(name_hash);
  }
  for (const Seat& seat : report.seats) {
    if (seat.state == SeatState::Absent) {
      relay.viewers.erase(seat.key);
    } else {
      relay.viewers.insert(seat.key);
    }
    update_seat(now, connection, seat);
  }
  return true;
}

// The checks drop the relay's entries.
void SeatRegistry::remove_relay(ConnectionId connection) {
  auto relay = relays_.extract(connection);
  if (!relay) return;
  const auto newest = newest_connections_.find(relay.mapped().name);
  if (newest != newest_connections_.end() && newest->second == connection)
    newest_connections_.erase(newest);
  const TimePoint time = checks_.empty() ? relay.mapped().report_time : checks_.back().time;
  for (const ViewerKey& key : relay.mapped().viewers) {
    if (!std::exchange(
            get_ticket_map(key.ticket_id).at(key.ticket_id).viewers.at(key.viewer_id).is_queued,
            true))
      checks_.push_back({time, key});
  }
}

bool SeatRegistry::is_cluster_full(TimePoint now) const {
  return now > free_slot_time_ + max_seat_report_age;
}

bool SeatRegistry::has_live_relay(TimePoint now, const NodeName& name) const {
  const auto relay = newest_connections_.find(name);
  return relay != newest_connections_.end() && is_live(now, relay->second);
}

SeatRegistry::TicketMap& SeatRegistry::get_ticket_map(const std::string& ticket_id) {
  constexpr std::size_t map_count = 128;
  ticket_maps_.resize(map_count);
  return ticket_maps_[std::hash<std::string>()(ticket_id) % map_count];
}

void SeatRegistry::replace_entries(Ticket& ticket, Viewer& viewer, const auto& is_replaced,
                                   std::optional<Entry> replacement) {
  ticket.seated_count -= !viewer.entries.empty();
  std::erase_if(viewer.entries, [&](const Entry& entry) {
    if (!is_replaced(entry)) return false;
    if (entry.seat.plays_without_slot() && --guest_counts_[entry.seat.home] == 0)
      guest_counts_.erase(entry.seat.home);
    return true;
  });
  if (replacement) {
    const Seat& seat = viewer.entries.emplace_back(*std::move(replacement)).seat;
    ticket.min_seat_count = std::min(ticket.min_seat_count, seat.seat_count);
    if (seat.plays_without_slot()) ++guest_counts_[seat.home];
  }
  ticket.seated_count += !viewer.entries.empty();
}

void SeatRegistry::update_seat(TimePoint now, ConnectionId relay, const Seat& seat) {
  Ticket& ticket = get_ticket_map(seat.key.ticket_id)[seat.key.ticket_id];
  Viewer& viewer = ticket.viewers[seat.key.viewer_id];
  replace_entries(
      ticket, viewer, [&](const Entry& entry) { return entry.relay == relay; },
      seat.state != SeatState::Absent ? std::optional(Entry{relay, seat, now}) : std::nullopt);
  viewer.renewal_time = TimePoint::min();
  if (seat.state == SeatState::Left && (seat.hold != SlotHold::Held || viewer.entries.size() > 1)) {
    viewer.departed_primary_time = std::max(viewer.departed_primary_time, {seat.primary_time});
    viewer.departure_time = now;
  }
  if (!ticket.is_queued && ticket.seated_count > ticket.min_seat_count)
    run_check(now, {now, seat.key, /*is_of_ticket=*/true});
  if (viewer.is_queued) {
    check_slots(now, viewer);
  } else {
    run_check(now, {now, seat.key});
  }
}

void SeatRegistry::handle_timeout(TimePoint now) {
  if (now < get_next_timeout()) return;
  next_batch_time_ = now + batch_interval;
  for (int count = 0;
       count < max_batch_check_count && !checks_.empty() && checks_.front().time <= now; ++count) {
    const Check check = std::move(checks_.front());
    checks_.pop_front();
    run_check(now, check);
  }
}

TimePoint SeatRegistry::get_next_timeout() const {
  return checks_.empty() ? no_timeout : std::max(checks_.front().time, next_batch_time_);
}

// Requires that the check is not in the queue.
void SeatRegistry::run_check(TimePoint now, const Check& check) {
  TicketMap& tickets = get_ticket_map(check.key.ticket_id);
  const auto ticket_entry = tickets.find(check.key.ticket_id);
  Ticket& ticket = ticket_entry->second;
  bool is_repeated = false;
  if (check.is_of_ticket) {
    is_repeated = ticket.is_queued = check_ticket(now, ticket);
  } else {
    Viewer& viewer = ticket.viewers.at(check.key.viewer_id);
    replace_entries(
        ticket, viewer, [&](const Entry& entry) { return !relays_.contains(entry.relay); },
        std::nullopt);
    is_repeated = viewer.is_queued = check_viewer(now, viewer);
    if (!is_repeated && viewer.entries.empty()) ticket.viewers.erase(check.key.viewer_id);
  }
  if (is_repeated) checks_.push_back({now + check_interval, check.key, check.is_of_ticket});
  if (ticket.viewers.empty() && !ticket.is_queued) tickets.erase(ticket_entry);
}

bool SeatRegistry::is_live(TimePoint now, ConnectionId connection) const {
  const auto relay = relays_.find(connection);
  if (relay == relays_.end() || now > relay->second.report_time + relay_timeout) return false;
  const auto newest = newest_connections_.find(relay->second.name);
  return newest == newest_connections_.end() || newest->second == connection;
}

bool SeatRegistry::is_recent(TimePoint now, const Entry& entry) {
  if (!is_live(now, entry.relay)) return false;
  if (now > entry.report_time) add_verdict(SeatAction::Refresh, entry);
  return now <= entry.report_time + max_seat_report_age;
}

bool SeatRegistry::check_ticket(TimePoint now, const Ticket& ticket) {
  if (ticket.seated_count <= std::max(ticket.min_seat_count, 1U)) return false;
  std::vector<const Entry*> entries;
  std::vector<const Seat*> seats;
  for (const auto& [viewer_id, viewer] : ticket.viewers) {
    for (const Entry& entry : viewer.entries) {
      if (!is_recent(now, entry)) continue;
      entries.push_back(&entry);
      seats.push_back(&entry.seat);
    }
  }
  for (const std::size_t index : find_displaced_seats(seats))
    add_verdict(SeatAction::EvictDisplaced, *entries[index]);
  return true;
}

bool SeatRegistry::check_viewer(TimePoint now, Viewer& viewer) {
  if (now > viewer.departure_time + departure_lifetime) viewer.departed_primary_time.reset();
  const auto has_session = [](const Entry& entry) { return entry.seat.has_session(); };
  if (std::ranges::count_if(viewer.entries, has_session) > 1) {
    std::vector<const Entry*> sessions;
    for (const Entry& entry : viewer.entries) {
      if (has_session(entry) && is_recent(now, entry)) sessions.push_back(&entry);
    }
    for (const Entry* entry : sessions) {
      const auto is_replacement = [&](const Entry* other) {
        return is_replaced_by(entry->seat, other->seat);
      };
      if (std::ranges::any_of(sessions, is_replacement))
        add_verdict(SeatAction::EvictMoved, *entry);
    }
  }
  check_slots(now, viewer);
  return viewer.departed_primary_time || viewer.entries.size() > 1 ||
         (viewer.entries.size() == 1 && viewer.entries[0].seat.plays_without_slot());
}

void SeatRegistry::check_slots(TimePoint now, Viewer& viewer) {
  std::vector<const Entry*> entries;
  for (const Entry& entry : viewer.entries) {
    if (!is_live(now, entry.relay)) continue;
    entries.push_back(&entry);
    if (entry.seat.state != SeatState::Left &&
        entry.seat.primary_time > viewer.departed_primary_time)
      viewer.departed_primary_time.reset();
  }
  const bool has_session =
      std::ranges::any_of(entries, [](const Entry* entry) { return entry->seat.has_session(); });
  // Of two relays that hold a slot, all registrars release the same one.
  const auto get_rank = [&](const Entry& entry) {
    return std::tuple(entry.seat.hold == SlotHold::Held, entry.seat.has_session(),
                      entry.seat.primary_time, std::string_view(relays_.at(entry.relay).name));
  };
  for (const Entry* entry : entries) {
    const Seat& seat = entry->seat;
    const auto holds_slot_instead = [&](const Entry* other) {
      return other->seat.hold == SlotHold::Held && other->seat.state != SeatState::Left &&
             get_rank(*other) > get_rank(*entry);
    };
    const bool has_left =
        seat.state == SeatState::Away && !has_session && viewer.departed_primary_time;
    const bool is_releasable = seat.state == SeatState::Away || seat.hold == SlotHold::Owed;
    if (has_left || (is_releasable && std::ranges::any_of(entries, holds_slot_instead))) {
      add_verdict(SeatAction::ReleaseSlot, *entry);
    } else if (seat.plays_without_slot()) {
      renew_lease(now, *entry, viewer, entries);
    }
  }
}

void SeatRegistry::renew_lease(TimePoint now, const Entry& guest, Viewer& viewer,
                               const std::vector<const Entry*>& entries) {
  const bool is_due = now >= viewer.renewal_time;
  if (is_due) viewer.renewal_time = now + renewal_interval;
  bool has_holder = false;
  for (const Entry* entry : entries) {
    if (entry->seat.hold == SlotHold::None) continue;
    has_holder = true;
    if (is_due || entry->seat.state == SeatState::Left)
      verdicts_[entry->relay].push_back({SeatAction::RenewLease, guest.seat});
  }
  const auto home = newest_connections_.find(guest.seat.home);
  if (!relays_.at(guest.relay).sees_other_relays) return;
  if (home != newest_connections_.end() && is_live(now, home->second)) {
    if (!has_holder) verdicts_[home->second].push_back({SeatAction::RenewLease, guest.seat});
    return;
  }
  // The home may be dead. Selling the others' slots would then use up the survivors' reserve.
  const auto is_held = [](const Entry* entry) { return entry->seat.hold == SlotHold::Held; };
  if (std::ranges::any_of(entries, is_held)) return;
  if (const auto relay = find_free_relay(now, guest.seat.key))
    verdicts_[*relay].push_back({SeatAction::RenewLease, guest.seat});
}

std::optional<ConnectionId> SeatRegistry::find_free_relay(TimePoint now, const ViewerKey& key) {
  const std::uint64_t hash = Random(key.viewer_id).derive_stream(key.ticket_id).draw_bits();
  while (!free_relays_.empty()) {
    auto relay = free_relays_.lower_bound(hash);
    if (relay == free_relays_.end()) relay = free_relays_.begin();
    if (is_live(now, relay->second)) return relay->second;
    free_relays_.erase(relay);
  }
  return std::nullopt;
}

}  // namespace voxcast
