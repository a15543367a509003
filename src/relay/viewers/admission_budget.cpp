#include "relay/viewers/admission_budget.h"

#include <cmath>

namespace voxcast {
namespace {

// The mean rate of a viewer at full detail. A relay that cannot give every viewer this much
// redirects new ones once, which evens out the load when most viewers contact the same few relays.
constexpr double full_detail_mbps = 10;
// Refusing a viewer that fails over would evict it. A relay takes this multiple of its capacity,
// which leaves each viewer half of the frames if every cap is reached.
constexpr double failover_overcommit_factor = 2;
// Most viewers whose session expires have left, so a quarter of the capacity is reused at once. If
// they all return, the overcommitment still covers the loss of half of the relays.
constexpr int reused_capacity_divisor = 4;
constexpr Duration expired_session_hold_duration = 10min;
// Sessions beyond a ticket's seats wait for eviction. This bounds the capacity that they take.
constexpr std::size_t max_surplus_session_count = 3;

std::int64_t compute_reserved_kbps(double base_layer_cap_mbps) {
  return std::llround(1000 * (base_layer_cap_mbps + AdmissionBudget::audio_cap_mbps));
}

const std::int64_t default_rate_kbps = compute_reserved_kbps(StageRecord{}.base_layer_cap_mbps);

std::uint32_t clamp_count(std::int64_t count) {
  return static_cast<std::uint32_t>(std::max<std::int64_t>(count, 0));
}

}  // namespace

AdmissionBudget::AdmissionBudget(AdmissionOptions options)
    : options_(options), min_rate_kbps_(default_rate_kbps), max_rate_kbps_(default_rate_kbps) {}

void AdmissionBudget::set_stages(const std::vector<StageRecord>& stages) {
  if (stages.empty()) return;
  const auto [lowest, highest] =
      std::ranges::minmax_element(stages, {}, &StageRecord::base_layer_cap_mbps);
  const std::scoped_lock lock(mutex_);
  const std::int64_t available_count = count_spare_viewers() - withheld_count_;
  min_rate_kbps_ = compute_reserved_kbps(lowest->base_layer_cap_mbps);
  max_rate_kbps_ = compute_reserved_kbps(highest->base_layer_cap_mbps);
  // A smaller unit releases nothing before the next set_withheld_count().
  withheld_count_ = std::max(withheld_count_, count_spare_viewers() - available_count);
}

AdmissionDecision AdmissionBudget::reserve_session(const AdmissionRequest& request) {
  const std::scoped_lock lock(mutex_);
  const TicketKey key(request.ticket_id, request.is_standby);
  std::size_t other_session_count = 0;
  Reservation previous;  // The same viewer's session of the same kind.
  for (auto [entry, end] = reservations_.equal_range(key); entry != end; ++entry) {
    const Reservation& reservation = entry->second;
    if (reservation.viewer_id == request.viewer_id) {
      previous = reservation;
    } else if (reservation.id != request.replaced_id) {
      ++other_session_count;
    }
  }
  if (other_session_count >= get_seat_limit(request.seat_count) + max_surplus_session_count)
    return {JoinResult::SessionLimit};
  const JoinResult result = check_capacity(request, previous);
  if (is_refusal(result)) return {result};

  const std::int64_t previous_spare_count = count_spare_viewers();
  if (previous.id != 0) superseded_ids_.insert(previous.id);
  superseded_ids_.erase(request.replaced_id);
  erase_reservation(previous.id);
  erase_reservation(request.replaced_id);

  if (!request.is_standby) {
    const auto active_count = static_cast<std::int64_t>(other_session_count) + 1;
    trim_expired_sessions(request.ticket_id, request.viewer_id,
                          get_seat_limit(request.seat_count) - active_count);
  }
  const Reservation reservation{
      .id = next_id_++,
      .viewer_id = request.viewer_id,
      .rate_kbps = request.is_standby ? 0 : compute_reserved_kbps(request.base_layer_cap_mbps)};
  reservations_by_id_[reservation.id] = reservations_.emplace(key, reservation);
  viewer_count_ += request.is_standby ? 0 : 1;
  reserved_kbps_ += reservation.rate_kbps;
  withheld_count_ += clamp_count(count_spare_viewers() - previous_spare_count);
  return {result, reservation.id};
}

void AdmissionBudget::release_session(ReservationId id) {
  const std::scoped_lock lock(mutex_);
  superseded_ids_.erase(id);
  const std::int64_t previous_spare_count = count_spare_viewers();
  erase_reservation(id);
  withheld_count_ += count_spare_viewers() - previous_spare_count;
}

std::uint32_t AdmissionBudget::get_seat_limit(std::uint32_t seat_count) const {
  return std::max(seat_count, static_cast<std::uint32_t>(options_.max_sessions_per_ticket));
}

std::set<ReservationId> AdmissionBudget::get_superseded_ids() const {
  const std::scoped_lock lock(mutex_);
  return superseded_ids_;
}

void AdmissionBudget::add_absent_viewer(TimePoint now, const Seat& seat, bool has_moved) {
  const std::scoped_lock lock(mutex_);
  const auto [first, end] = reservations_.equal_range({seat.id.ticket_id, /*is_standby=*/false});
  const auto is_successor = [&](const auto& entry) {
    return entry.second.viewer_id == seat.id.viewer_id && entry.second.id != seat.id.reservation_id;
  };
  // A later active session on this relay holds the capacity, and withholds it if the viewer moves.
  if (has_moved && std::any_of(first, end, is_successor)) return;
  const auto reservation = reservations_by_id_.find(seat.id.reservation_id);
  const std::int64_t rate_kbps = reservation != reservations_by_id_.end()
                                     ? reservation->second->second.rate_kbps
                                     : min_rate_kbps_;
  trim_expired_sessions(seat.id.ticket_id, seat.id.viewer_id, std::int64_t{seat.seat_count} - 1);
  expired_sessions_.emplace(seat.id.ticket_id, ExpiredSession{now, seat, rate_kbps, has_moved});
}

void AdmissionBudget::remove_moved_sessions(TimePoint end_time) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(expired_sessions_, [&](const auto& entry) {
    return entry.second.has_moved && entry.second.expiry_time < end_time;
  });
}

std::vector<Seat> AdmissionBudget::get_expired_seats() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Seat> seats;
  seats.reserve(expired_sessions_.size());
  for (const auto& [ticket_id, session] : expired_sessions_) seats.push_back(session.seat);
  return seats;
}

void AdmissionBudget::remove_expired_sessions(const std::vector<Eviction>& evictions) {
  const std::scoped_lock lock(mutex_);
  for (const Eviction& eviction : evictions) {
    const auto [first, end] = expired_sessions_.equal_range(eviction.id.ticket_id);
    const auto match = std::find_if(
        first, end, [&](const auto& entry) { return entry.second.seat.id == eviction.id; });
    if (match != end) expired_sessions_.erase(match);
  }
}

std::size_t AdmissionBudget::count_withheld_for_expired_sessions(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(expired_sessions_, [&](const auto& entry) {
    return now - entry.second.expiry_time > expired_session_hold_duration;
  });
  Capacity remaining = get_spare_capacity(false);
  for (const auto& [ticket_id, session] : expired_sessions_)
    remaining = remaining - Capacity{1, session.rate_kbps};
  const std::int64_t moved_count = count_spare_viewers() - count_spare_viewers_before_moves();
  const std::int64_t expired_count =
      count_spare_viewers() - remaining.count_viewers(min_rate_kbps_);
  const std::int64_t capacity = get_limit(false).count_viewers(min_rate_kbps_);
  // The count has no upper bound: otherwise each further group of suspended viewers would raise the
  // total of admitted viewers.
  return clamp_count(std::max(moved_count, expired_count - capacity / reused_capacity_divisor));
}

double AdmissionBudget::get_egress_share_mbps(std::span<const ReservationId> ids) const {
  const std::scoped_lock lock(mutex_);
  std::int64_t rate_kbps = 0;
  for (const ReservationId id : ids) {
    const auto entry = reservations_by_id_.find(id);
    // A superseded session is about to be closed.
    rate_kbps +=
        entry != reservations_by_id_.end() ? entry->second->second.rate_kbps : min_rate_kbps_;
  }
  if (rate_kbps >= reserved_kbps_) return options_.egress_mbps;
  const double reserved_mbps =
      std::min(static_cast<double>(reserved_kbps_) / 1000, options_.egress_mbps);
  const double session_fraction = std::min(
      static_cast<double>(ids.size()) / static_cast<double>(reservations_by_id_.size()), 1.0);
  return reserved_mbps * static_cast<double>(rate_kbps) / static_cast<double>(reserved_kbps_) +
         (options_.egress_mbps - reserved_mbps) * session_fraction;
}

void AdmissionBudget::set_withheld_count(std::size_t count) {
  const std::scoped_lock lock(mutex_);
  withheld_count_ = static_cast<std::int64_t>(count);
}

AdmissionLoad AdmissionBudget::get_load(bool includes_moved) const {
  const std::scoped_lock lock(mutex_);
  const std::int64_t spare_count =
      includes_moved ? count_spare_viewers_before_moves() : count_spare_viewers();
  return {.spare_count = clamp_count(spare_count),
          .excess_count = clamp_count(-spare_count),
          .relay_count = 1};
}

AdmissionStatus AdmissionBudget::get_status() const {
  const std::scoped_lock lock(mutex_);
  return {
      .viewer_count = viewer_count_,
      .reserved_mbps = static_cast<double>(reserved_kbps_) / 1000,
      .spare_viewer_count =
          clamp_count(get_capacity_for_new_viewers().count_viewers(max_rate_kbps_)),
      .spare_failover_count = clamp_count(get_spare_capacity(true).count_viewers(max_rate_kbps_))};
}

JoinResult AdmissionBudget::check_capacity(const AdmissionRequest& request,
                                           const Reservation& released) const {
  if (request.is_standby) return JoinResult::Standby;
  const std::int64_t rate_kbps = compute_reserved_kbps(request.base_layer_cap_mbps);
  if (released.rate_kbps > 0) {
    if (request.resumes_stage) return JoinResult::Admitted;
    // A stage switch is no failover, so a higher rate must fit outside the reserve.
    const std::int64_t spare_kbps =
        std::max<std::int64_t>(get_capacity_for_new_viewers().rate_kbps, 0);
    return rate_kbps - released.rate_kbps <= spare_kbps ? JoinResult::Admitted : JoinResult::Full;
  }
  const Capacity spare =
      request.was_admitted ? get_spare_capacity(true) : get_capacity_for_new_viewers();
  if (spare.count_viewers(rate_kbps) <= 0) return JoinResult::Full;
  const bool is_busy =
      static_cast<double>(viewer_count_) * full_detail_mbps >= options_.egress_mbps;
  if (is_busy && request.allows_redirect && !request.was_admitted) return JoinResult::Redirected;
  return JoinResult::Admitted;
}

std::int64_t AdmissionBudget::Capacity::count_viewers(std::int64_t viewer_rate_kbps) const {
  const std::int64_t rounding_kbps = rate_kbps < 0 ? viewer_rate_kbps - 1 : 0;  // Rounds down.
  return std::min(viewer_count, (rate_kbps - rounding_kbps) / viewer_rate_kbps);
}

AdmissionBudget::Capacity AdmissionBudget::get_limit(bool may_use_reserve) const {
  const double fraction =
      may_use_reserve ? failover_overcommit_factor : 1 - options_.failover_reserve_fraction;
  return {std::llround(fraction * static_cast<double>(options_.max_viewer_count)),
          std::llround(fraction * 1000 * options_.egress_mbps)};
}

AdmissionBudget::Capacity AdmissionBudget::get_spare_capacity(bool may_use_reserve) const {
  return get_limit(may_use_reserve) -
         Capacity{static_cast<std::int64_t>(viewer_count_), reserved_kbps_};
}

AdmissionBudget::Capacity AdmissionBudget::get_capacity_for_new_viewers() const {
  return get_spare_capacity(false) - Capacity{withheld_count_, withheld_count_ * min_rate_kbps_};
}

std::int64_t AdmissionBudget::count_spare_viewers() const {
  return get_spare_capacity(false).count_viewers(min_rate_kbps_);
}

std::int64_t AdmissionBudget::count_spare_viewers_before_moves() const {
  Capacity spare = get_spare_capacity(false);
  for (const auto& [ticket_id, session] : expired_sessions_) {
    if (session.has_moved) spare = spare - Capacity{1, session.rate_kbps};
  }
  return spare.count_viewers(min_rate_kbps_);
}

void AdmissionBudget::trim_expired_sessions(const std::string& ticket_id, std::uint64_t viewer_id,
                                            std::int64_t max_count) {
  std::int64_t count = 0;
  for (auto [entry, end] = expired_sessions_.equal_range(ticket_id); entry != end;) {
    if (entry->second.seat.id.viewer_id == viewer_id) {
      entry = expired_sessions_.erase(entry);
    } else {
      ++entry;
      ++count;
    }
  }
  for (; count > clamp_count(max_count); --count)
    expired_sessions_.erase(expired_sessions_.lower_bound(ticket_id));
}

void AdmissionBudget::erase_reservation(ReservationId id) {
  const auto entry = reservations_by_id_.extract(id);
  if (!entry) return;
  const std::int64_t rate_kbps = entry.mapped()->second.rate_kbps;
  viewer_count_ -= rate_kbps > 0 ? 1 : 0;
  reserved_kbps_ -= rate_kbps;
  reservations_.erase(entry.mapped());
}

}  // namespace voxcast
