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
};

struct AdmissionDecision {
  JoinResult result = JoinResult::Full;
  ReservationId reservation_id = 0;
};

// A relay's capacity and its sessions per ticket. Each admitted viewer reserves the cap of its base
// layer and audio, so those always fit. Thread-safe: all shards of a relay share one.
class AdmissionBudget {
 public:
  // max_audio_payload_size and 80 bytes of headers, 50 times a second.
  static constexpr double audio_cap_mbps = 0.16;

  explicit AdmissionBudget(AdmissionOptions options);

  // Loads and withheld counts are in viewers of the stage with the lowest base-layer cap.
  void set_stages(const std::vector<StageRecord>& stages);

  // A viewer has at most one active and one standby session: a new one supersedes the old, so a
  // reconnecting viewer is never locked out and a copied resume token gains nothing.
  AdmissionDecision reserve_session(const AdmissionRequest& request);
  void release_session(ReservationId id);
  // Returns how many viewers a ticket with seat_count may have under this relay's options.
  std::uint32_t get_seat_limit(std::uint32_t seat_count) const;
  // The owner of a superseded session closes and releases it.
  std::set<ReservationId> get_superseded_ids() const;

  // Call when an active session expires. Its viewer may only be suspended, and return with its
  // resume token after its capacity has gone to another.
  void add_expired_session(TimePoint now, const Seat& seat) { add_absent_viewer(now, seat, false); }
  // Call when a viewer moves to another relay, which may be beyond a partition, where no sum counts
  // it. Its session counts as an expired one, but none of its capacity is reused.
  void add_moved_session(TimePoint now, const Seat& seat) { add_absent_viewer(now, seat, true); }
  // Call while the sums include the viewers that moved before end_time.
  void remove_moved_sessions(TimePoint end_time);
  std::vector<Seat> get_expired_seats() const;
  // An evicted viewer plays elsewhere or has lost its seat, so it will not return.
  void remove_expired_sessions(const std::vector<Eviction>& evictions);
  // Returns for how many such viewers capacity must be withheld from new ones.
  std::size_t count_withheld_for_expired_sessions(TimePoint now);

  // The part of the relay's egress that belongs to a shard: its reservations, and an equal part of
  // the rest for each.
  double get_egress_share_mbps(std::span<const ReservationId> ids) const;
  // Keeps capacity for this many viewers from new ones, in addition to the reserve. Each viewer
  // that leaves raises the count until the next call.
  void set_withheld_count(std::size_t count);
  void set_cluster_full(bool is_full) { is_cluster_full_ = is_full; }
  bool is_cluster_full() const { return is_cluster_full_; }
  // With includes_moved, the viewers of add_moved_session() count as if they had stayed.
  AdmissionLoad get_load(bool includes_moved = false) const;
  // Counts spare viewers of the stage with the highest base-layer cap.
  AdmissionStatus get_status() const;
  ClaimLedger& get_claim_ledger() { return claim_ledger_; }

 private:
  struct Reservation {
    ReservationId id = 0;
    std::uint64_t viewer_id = 0;
    std::int64_t rate_kbps = 0;  // 0 for a standby.
  };
  struct ExpiredSession {
    TimePoint expiry_time;
    Seat seat;
    std::int64_t rate_kbps = 0;
    bool has_moved = false;
  };
  // An amount of both limited resources. Spare capacity is negative beyond a limit.
  struct Capacity {
    std::int64_t viewer_count = 0;
    std::int64_t rate_kbps = 0;
    Capacity operator-(const Capacity& other) const {
      return {viewer_count - other.viewer_count, rate_kbps - other.rate_kbps};
    }
    std::int64_t count_viewers(std::int64_t viewer_rate_kbps) const;
  };
  using TicketKey = std::pair<std::string, bool>;  // ticket_id and is_standby.
  using ReservationMap = std::multimap<TicketKey, Reservation>;

  JoinResult check_capacity(const AdmissionRequest& request, const Reservation& released) const;
  Capacity get_limit(bool may_use_reserve) const;
  Capacity get_spare_capacity(bool may_use_reserve) const;
  // Excludes the reserve and what is withheld.
  Capacity get_capacity_for_new_viewers() const;
  // Outside the reserve, at min_rate_kbps_.
  std::int64_t count_spare_viewers() const;
  std::int64_t count_spare_viewers_before_moves() const;
  void add_absent_viewer(TimePoint now, const Seat& seat, bool has_moved);
  // Erases the expired session of viewer_id, and the ticket's oldest ones beyond max_count.
  void trim_expired_sessions(const std::string& ticket_id, std::uint64_t viewer_id,
                             std::int64_t max_count);
  void erase_reservation(ReservationId id);

  const AdmissionOptions options_;
  std::atomic<bool> is_cluster_full_ = false;
  ClaimLedger claim_ledger_;
  mutable std::mutex mutex_;
  ReservationMap reservations_;
  std::map<ReservationId, ReservationMap::iterator> reservations_by_id_;
  std::set<ReservationId> superseded_ids_;
  // By ticket, oldest first, until the viewer returns or another takes its seat.
  std::multimap<std::string, ExpiredSession> expired_sessions_;
  std::int64_t min_rate_kbps_;  // Of a viewer, over all stages.
  std::int64_t max_rate_kbps_;
  ReservationId next_id_ = 1;
  std::size_t viewer_count_ = 0;
  std::int64_t reserved_kbps_ = 0;
  std::int64_t withheld_count_ = 0;
};

}  // namespace voxcast
