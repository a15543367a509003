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

  const std::size_t previous_viewer_count = viewer_count_;
  if (previous.id != 0) superseded_ids_.insert(previous.id);
  superseded_ids_.erase(request.replaced_id);
  erase_reservation(previous.id);
  erase_reservation(request.replaced_id);

  if (!request.is_standby) expired_sessions_.erase(request.ticket_id);
  const Reservation reservation{
      .id = next_id_++,
      .viewer_id = request.viewer_id,
      .rate_kbps = request.is_standby ? 0 : compute_reserved_kbps(request.base_layer_cap_mbps)};
  reservations_by_id_[reservation.id] = reservations_.emplace(key, reservation);
  viewer_count_ += request.is_standby ? 0 : 1;
  reserved_kbps_ += reservation.rate_kbps;
  if (viewer_count_ < previous_viewer_count) ++withheld_count_;
  return {result, reservation.id};
}

void AdmissionBudget::release_session(ReservationId id) {
  const std::scoped_lock lock(mutex_);
  superseded_ids_.erase(id);
  const std::size_t previous_viewer_count = viewer_count_;
  erase_reservation(id);
  if (viewer_count_ < previous_viewer_count) ++withheld_count_;
}

std::uint32_t AdmissionBudget::get_seat_limit(std::uint32_t seat_count) const {
  return std::max(seat_count, static_cast<std::uint32_t>(options_.max_sessions_per_ticket));
}

std::set<ReservationId> AdmissionBudget::get_superseded_ids() const {
  const std::scoped_lock lock(mutex_);
  return superseded_ids_;
}

void AdmissionBudget::add_expired_session(TimePoint now, const Seat& seat) {
  const std::scoped_lock lock(mutex_);
  expired_sessions_[seat.id.ticket_id] = {now, seat};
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
    const auto match = expired_sessions_.find(eviction.id.ticket_id);
    if (match != expired_sessions_.end() && match->second.seat.id == eviction.id)
      expired_sessions_.erase(match);
  }
}

std::size_t AdmissionBudget::count_withheld_for_expired_sessions(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(expired_sessions_, [&](const auto& entry) {
    return now - entry.second.expiry_time > expired_session_hold_duration;
  });
  const std::int64_t capacity =
      static_cast<std::int64_t>(viewer_count_) + count_spare_viewers(false, default_rate_kbps, {});
  // The count has no upper bound: otherwise each further group of suspended viewers would raise the
  // total of admitted viewers.
  return clamp_count(std::ssize(expired_sessions_) - capacity / reused_capacity_divisor);
}

double AdmissionBudget::get_egress_share_mbps(std::size_t viewer_count) const {
  const std::scoped_lock lock(mutex_);
  if (viewer_count >= viewer_count_) return options_.egress_mbps;
  return options_.egress_mbps * static_cast<double>(viewer_count) /
         static_cast<double>(viewer_count_);
}

void AdmissionBudget::set_withheld_count(std::size_t count) {
  const std::scoped_lock lock(mutex_);
  withheld_count_ = static_cast<std::int64_t>(count);
}

AdmissionLoad AdmissionBudget::get_load() const {
  const std::scoped_lock lock(mutex_);
  const std::int64_t spare_count = count_spare_viewers(false, default_rate_kbps, {});
  return {clamp_count(spare_count), clamp_count(-spare_count)};
}

AdmissionStatus AdmissionBudget::get_status() const {
  const std::scoped_lock lock(mutex_);
  return {.viewer_count = viewer_count_,
          .reserved_mbps = static_cast<double>(reserved_kbps_) / 1000,
          .spare_viewer_count =
              clamp_count(count_spare_viewers(false, default_rate_kbps, {}) - withheld_count_),
          .spare_failover_count = clamp_count(count_spare_viewers(true, default_rate_kbps, {}))};
}

JoinResult AdmissionBudget::check_capacity(const AdmissionRequest& request,
                                           const Reservation& released) const {
  if (request.is_standby) return JoinResult::Standby;
  const std::int64_t rate_kbps = compute_reserved_kbps(request.base_layer_cap_mbps);
  const std::int64_t spare_count = count_spare_viewers(request.was_admitted, rate_kbps, released);
  if (spare_count <= (request.was_admitted ? 0 : withheld_count_)) return JoinResult::Full;
  const bool is_busy =
      static_cast<double>(viewer_count_) * full_detail_mbps >= options_.egress_mbps;
  if (is_busy && request.allows_redirect && !request.was_admitted) return JoinResult::Redirected;
  return JoinResult::Admitted;
}

std::int64_t AdmissionBudget::count_spare_viewers(bool may_use_reserve, std::int64_t rate_kbps,
                                                  const Reservation& released) const {
  const double fraction =
      may_use_reserve ? failover_overcommit_factor : 1 - options_.failover_reserve_fraction;
  const std::int64_t spare_kbps =
      std::llround(fraction * 1000 * options_.egress_mbps) - reserved_kbps_ + released.rate_kbps;
  const std::int64_t spare_count =
      std::llround(fraction * static_cast<double>(options_.max_viewer_count)) -
      static_cast<std::int64_t>(viewer_count_) + (released.rate_kbps > 0 ? 1 : 0);
  const std::int64_t rounding_kbps = spare_kbps < 0 ? rate_kbps - 1 : 0;  // Rounds down.
  return std::min(spare_count, (spare_kbps - rounding_kbps) / rate_kbps);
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
