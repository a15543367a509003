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
// Sessions beyond a ticket's seats wait for eviction. This bounds the capacity that they take.
constexpr std::size_t max_surplus_session_count = 3;

std::int64_t compute_reserved_kbps(double base_layer_cap_mbps) {
  return std::llround(1000 * (base_layer_cap_mbps + AdmissionBudget::audio_cap_mbps));
}

const std::int64_t default_rate_kbps = compute_reserved_kbps(StageRecord{}.base_layer_cap_mbps);

ViewerKey get_viewer_key(const auto& reservation) {
  return {reservation.first.first, reservation.second.viewer_id};
}

std::uint32_t clamp_count(std::int64_t count) {
  return static_cast<std::uint32_t>(std::max<std::int64_t>(count, 0));
}

}  // namespace

AdmissionBudget::AdmissionBudget(AdmissionOptions options, NodeName relay_name)
    : options_(options),
      leases_(std::move(relay_name), get_limit(false), options.lease_duration),
      max_rate_kbps_(default_rate_kbps),
      min_rate_kbps_(default_rate_kbps) {}

void AdmissionBudget::set_stages(const std::vector<StageRecord>& stages) {
  if (stages.empty()) return;
  const auto [lowest, highest] =
      std::ranges::minmax_element(stages, {}, &StageRecord::base_layer_cap_mbps);
  const std::scoped_lock lock(mutex_);
  min_rate_kbps_ = compute_reserved_kbps(lowest->base_layer_cap_mbps);
  max_rate_kbps_ = compute_reserved_kbps(highest->base_layer_cap_mbps);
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

  if (previous.id != 0) superseded_ids_.insert(previous.id);
  superseded_ids_.erase(request.replaced_id);
  const Reservation reservation{
      .id = next_id_++,
      .viewer_id = request.viewer_id,
      .rate_kbps = request.is_standby ? 0 : compute_reserved_kbps(request.base_layer_cap_mbps)};
  if (!request.is_standby) {
    leases_.start_session(
        {.key = {request.ticket_id, request.viewer_id},
         .seat_count = get_seat_limit(request.seat_count),
         .claim_time = request.claim_time,
         .receive_time = request.cluster_now,
         .reservation_id = reservation.id,
         .state = request.is_trial && request.was_admitted ? SeatState::Trial : SeatState::Playing,
         .primary_time = request.cluster_now,
         .rate_kbps = clamp_count(reservation.rate_kbps),
         .home = request.home_relay},
        !request.was_admitted);
  }
  erase_reservation(request.now, previous.id, SessionEnd::Moved);
  erase_reservation(request.now, request.replaced_id, SessionEnd::Moved);
  reservations_by_id_[reservation.id] = reservations_.emplace(key, reservation);
  viewer_count_ += request.is_standby ? 0 : 1;
  reserved_kbps_ += reservation.rate_kbps;
  return {result, reservation.id};
}

void AdmissionBudget::release_session(TimePoint now, ReservationId id, SessionEnd end) {
  const std::scoped_lock lock(mutex_);
  superseded_ids_.erase(id);
  erase_reservation(now, id, end);
}

void AdmissionBudget::confirm_trial(ReservationId id, ClusterTime cluster_now) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = reservations_by_id_.find(id); entry != reservations_by_id_.end())
    leases_.confirm_trial(get_viewer_key(*entry->second), id, cluster_now);
}

void AdmissionBudget::record_activity(ReservationId id, ClusterTime receive_time,
                                      std::optional<ClusterTime> media_start_time) {
  const std::scoped_lock lock(mutex_);
  const auto entry = reservations_by_id_.find(id);
  if (entry != reservations_by_id_.end() && entry->second->second.rate_kbps > 0)
    leases_.record_activity(get_viewer_key(*entry->second), receive_time, media_start_time);
}

std::uint32_t AdmissionBudget::get_seat_limit(std::uint32_t seat_count) const {
  return std::max(seat_count, static_cast<std::uint32_t>(options_.max_sessions_per_ticket));
}

std::set<ReservationId> AdmissionBudget::get_superseded_ids() const {
  const std::scoped_lock lock(mutex_);
  return superseded_ids_;
}

Seat AdmissionBudget::get_seat(const ViewerKey& key) const {
  const std::scoped_lock lock(mutex_);
  return leases_.get_seat(key);
}

NodeName AdmissionBudget::get_home(const ViewerKey& key) const {
  const std::scoped_lock lock(mutex_);
  return leases_.get_home(key);
}

bool AdmissionBudget::has_seats() const {
  const std::scoped_lock lock(mutex_);
  return leases_.has_seats();
}

std::vector<ViewerKey> AdmissionBudget::list_viewers() const {
  const std::scoped_lock lock(mutex_);
  return leases_.list_viewers();
}

void AdmissionBudget::apply_verdict(TimePoint now, const SeatVerdict& verdict) {
  const std::scoped_lock lock(mutex_);
  leases_.apply_verdict(now, verdict);
}

void AdmissionBudget::record_complete_view(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  leases_.record_complete_view(now);
}

std::set<ViewerKey> AdmissionBudget::update_leases(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  leases_.update_leases(now, is_cut_off_);
  return leases_.take_changed_viewers();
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
  const double viewer_fraction =
      std::min(static_cast<double>(ids.size()) / static_cast<double>(viewer_count_), 1.0);
  return reserved_mbps * static_cast<double>(rate_kbps) / static_cast<double>(reserved_kbps_) +
         (options_.egress_mbps - reserved_mbps) * viewer_fraction;
}

bool AdmissionBudget::has_free_slot() const {
  const std::scoped_lock lock(mutex_);
  return get_capacity_for_new_viewers().count_viewers(min_rate_kbps_) > 0;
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

Capacity AdmissionBudget::get_limit(bool may_use_reserve) const {
  const double fraction =
      may_use_reserve ? failover_overcommit_factor : 1 - options_.failover_reserve_fraction;
  return {std::llround(fraction * static_cast<double>(options_.max_viewer_count)),
          std::llround(fraction * 1000 * options_.egress_mbps)};
}

Capacity AdmissionBudget::get_spare_capacity(bool may_use_reserve) const {
  return get_limit(may_use_reserve) -
         Capacity{static_cast<std::int64_t>(viewer_count_), reserved_kbps_};
}

Capacity AdmissionBudget::get_capacity_for_new_viewers() const {
  const Capacity spare = get_spare_capacity(false).limit_to(leases_.get_free_slots());
  return is_open_to_new_viewers_ ? spare : spare.limit_to({});
}

void AdmissionBudget::erase_reservation(TimePoint now, ReservationId id, SessionEnd end) {
  const auto entry = reservations_by_id_.extract(id);
  if (!entry) return;
  const std::int64_t rate_kbps = entry.mapped()->second.rate_kbps;
  viewer_count_ -= rate_kbps > 0 ? 1 : 0;
  reserved_kbps_ -= rate_kbps;
  leases_.end_session(now, get_viewer_key(*entry.mapped()), id, end);
  reservations_.erase(entry.mapped());
}

}  // namespace voxcast
