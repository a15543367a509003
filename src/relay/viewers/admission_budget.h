#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "cluster/membership.h"
#include "protocol/seat_messages.h"
#include "protocol/viewer_messages.h"
#include "relay/relay_options.h"
#include "relay/relay_status.h"
#include "relay/seats/lease_table.h"
#include "relay/viewers/claim_ledger.h"

namespace voxcast {

// Unique within one AdmissionBudget; 0 means none.
using ReservationId = std::uint64_t;

struct AdmissionRequest {
  std::string ticket_id;
  std::uint64_t viewer_id = 0;
  bool is_standby = false;
  bool was_admitted = false;  // By this or another relay; permits use of the failover reserve.
  bool allows_redirect = false;
  double base_layer_cap_mbps = 0;
  ReservationId replaced_id = 0;  // The session's current reservation; released on success.
  std::uint32_t seat_count = 1;   // As in Ticket.
  bool resumes_stage = false;     // A refusal would leave the viewer without any stage.
  bool is_trial = false;          // As in JoinRequest.
  ClusterTime claim_time{};       // As in ResumeGrant, like the next.
  NodeName home_relay{};
  TimePoint now{};
  ClusterTime cluster_now{};
};

struct AdmissionDecision {
  JoinResult result = JoinResult::Full;
  ReservationId reservation_id = 0;
};

// A relay's capacity, its slots and its sessions per ticket. Each admitted viewer reserves the cap
// of its base layer and audio, so those always fit. Thread-safe: all shards of a relay share one.
class AdmissionBudget {
 public:
  // max_audio_payload_size and 80 bytes of headers, 50 times a second.
  static constexpr double audio_cap_mbps = 0.16;

  explicit AdmissionBudget(AdmissionOptions options, NodeName relay_name = "");

  void set_stages(const std::vector<StageRecord>& stages);

  // A viewer has at most one active and one standby session: a new one supersedes the old, so a
  // reconnecting viewer is never locked out and a copied resume token gains nothing.
  AdmissionDecision reserve_session(const AdmissionRequest& request);
  void release_session(TimePoint now, ReservationId id, SessionEnd end);
  // Call when a trial becomes the viewer's primary session.
  void confirm_trial(ReservationId id, ClusterTime cluster_now);
  // Call for each active session once per SeatReport::interval, and before its release.
  void record_activity(ReservationId id, ClusterTime receive_time,
                       std::optional<ClusterTime> media_start_time);
  // Returns how many viewers a ticket with seat_count may have under this relay's options.
  std::uint32_t get_seat_limit(std::uint32_t seat_count) const;
  // The owner of a superseded session closes and releases it.
  std::set<ReservationId> get_superseded_ids() const;

  // These are as in LeaseTable.
  Seat get_seat(const ViewerKey& key) const;
  NodeName get_home(const ViewerKey& key) const;
  bool has_seats() const;
  std::vector<ViewerKey> list_viewers() const;
  void apply_verdict(TimePoint now, const SeatVerdict& verdict);
  void record_complete_view(TimePoint now);
  // Returns the viewers whose seats have changed.
  std::set<ViewerKey> update_leases(TimePoint now);

  // The part of the relay's egress that belongs to a shard: its reservations, and an equal part of
  // the rest for each.
  double get_egress_share_mbps(std::span<const ReservationId> ids) const;
  void set_open_to_new_viewers(bool is_open) { is_open_to_new_viewers_ = is_open; }
  // As in LeaseTable::update_leases().
  void set_cut_off(bool is_cut_off) { is_cut_off_ = is_cut_off; }
  void set_cluster_full(bool is_full) { is_cluster_full_ = is_full; }
  bool is_cluster_full() const { return is_cluster_full_; }
  // For a viewer of the stage with the lowest base-layer cap.
  bool has_free_slot() const;
  // Counts spare viewers of the stage with the highest base-layer cap.
  AdmissionStatus get_status() const;
  ClaimLedger& get_claim_ledger() { return claim_ledger_; }

 private:
  struct Reservation {
    ReservationId id = 0;
    std::uint64_t viewer_id = 0;
    std::int64_t rate_kbps = 0;  // 0 for a standby.
  };
  using TicketKey = std::pair<std::string, bool>;  // ticket_id and is_standby.
  using ReservationMap = std::multimap<TicketKey, Reservation>;

  JoinResult check_capacity(const AdmissionRequest& request, const Reservation& released) const;
  Capacity get_limit(bool may_use_reserve) const;
  Capacity get_spare_capacity(bool may_use_reserve) const;
  // Both a slot and capacity outside the reserve, which other relays' viewers may occupy.
  Capacity get_capacity_for_new_viewers() const;
  void erase_reservation(TimePoint now, ReservationId id, SessionEnd end);

  const AdmissionOptions options_;
  std::atomic<bool> is_cluster_full_ = false, is_open_to_new_viewers_ = true, is_cut_off_ = false;
  ClaimLedger claim_ledger_;
  mutable std::mutex mutex_;
  ReservationMap reservations_;
  std::map<ReservationId, ReservationMap::iterator> reservations_by_id_;
  std::set<ReservationId> superseded_ids_;
  LeaseTable leases_;
  std::int64_t max_rate_kbps_;  // Of a viewer, over all stages.
  std::int64_t min_rate_kbps_;
  ReservationId next_id_ = 1;
  std::size_t viewer_count_ = 0;
  std::int64_t reserved_kbps_ = 0;
};

}  // namespace voxcast
