#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <utility>
#include <vector>

#include "protocol/seat_messages.h"
#include "transport/transport.h"

namespace voxcast {

// One shard of the cluster's seats, as the relays have reported them. A viewer with one seat and
// its slot costs nothing until it changes. The others are checked twice a second, a few in each
// call.
class SeatRegistry : public StateMachine {
 public:
  using VerdictsByRelay = std::map<ConnectionId, std::vector<SeatVerdict>>;

  // Returns false, and ignores it, for a report that a later one has overtaken. Without
  // sees_other_relays, the relay does not expect the others to report here.
  bool add_report(TimePoint now, ConnectionId relay, const NodeName& name, const SeatReport& report,
                  bool sees_other_relays = true);
  void remove_relay(ConnectionId relay);
  VerdictsByRelay take_verdicts() { return std::exchange(verdicts_, {}); }
  bool is_cluster_full(TimePoint now) const;
  bool has_live_relay(TimePoint now, const NodeName& name) const;
  // As in SeatResponse.
  bool has_leases(const NodeName& home) const { return guest_counts_.contains(home); }

  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct Relay {
    NodeName name;
    TimePoint report_time;
    std::uint64_t sequence_number = 0;
    bool sees_other_relays = true;
    std::set<ViewerKey> viewers;
  };
  struct Entry {
    ConnectionId relay = 0;
    Seat seat;
    TimePoint report_time;
  };
  struct Viewer {
    std::vector<Entry> entries;
    // The primary_time of the session that it closed last. Other relays may still hold its slot.
    std::optional<ClusterTime> departed_primary_time;
    TimePoint departure_time, renewal_time = TimePoint::min();
    bool is_queued = false;
  };
  struct Ticket {
    std::map<std::uint64_t, Viewer> viewers;
    std::uint32_t seated_count = 0;  // Viewers with an entry.
    std::uint32_t min_seat_count = UINT32_MAX;
    bool is_queued = false;
  };
  using TicketMap = std::unordered_map<std::string, Ticket>;
  struct Check {
    TimePoint time;
    ViewerKey key;
    bool is_of_ticket = false;
  };

  TicketMap& get_ticket_map(const std::string& ticket_id);
  void update_seat(TimePoint now, ConnectionId relay, const Seat& seat);
  // Replaces the viewer's entries for which is_replaced(entry) is true.
  void replace_entries(Ticket& ticket, Viewer& viewer, const auto& is_replaced,
                       std::optional<Entry> replacement);
  // Both return true if the check must be repeated.
  bool check_viewer(TimePoint now, Viewer& viewer);
  bool check_ticket(TimePoint now, const Ticket& ticket);
  void check_slots(TimePoint now, Viewer& viewer);
  void renew_lease(TimePoint now, const Entry& guest, Viewer& viewer,
                   const std::vector<const Entry*>& entries);
  std::optional<ConnectionId> find_free_relay(TimePoint now, const ViewerKey& key);
  void run_check(TimePoint now, const Check& check);
  bool is_live(TimePoint now, ConnectionId relay) const;
  // Also asks for the next report.
  bool is_recent(TimePoint now, const Entry& entry);
  void add_verdict(SeatAction action, const Entry& entry) {
    verdicts_[entry.relay].push_back({action, entry.seat});
  }

  std::map<ConnectionId, Relay> relays_;
  std::map<NodeName, ConnectionId> newest_connections_;
  // Those whose last report had a free slot, by a hash of the name that all registrars share.
  std::map<std::uint64_t, ConnectionId> free_relays_;
  // By the ticket's hash. One large table would stall the thread when it grows.
  std::vector<TicketMap> ticket_maps_;
  std::map<NodeName, std::size_t> guest_counts_;  // Seats that play without a slot, by home.
  std::deque<Check> checks_;                      // By time.
  VerdictsByRelay verdicts_;
  TimePoint free_slot_time_ = TimePoint::min();  // When a relay last reported one.
  TimePoint next_batch_time_ = TimePoint::min();
};

}  // namespace voxcast
