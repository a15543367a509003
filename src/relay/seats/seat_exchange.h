#pragma once

#include <array>
#include <functional>
#include <map>

#include "relay/seats/registrar_links.h"
#include "relay/seats/seat_feed.h"
#include "relay/seats/seat_registry.h"
#include "relay/viewers/admission_budget.h"

namespace voxcast {

// Limits each ticket's viewers in the whole cluster, and renews and releases slots, in the
// background. It reports the changes of this relay's seats to the registrars of their tickets, and
// is a registrar for itself and for any relay that reports to it.
class SeatExchange : public StateMachine {
 public:
  // Takes verdicts that evict.
  using EvictionCallback = std::function<void(TimePoint now, std::vector<SeatVerdict> evictions)>;

  SeatExchange(Transport& transport, NodeName own_name, AdmissionBudget& budget, bool is_restart,
               EvictionCallback evict_sessions)
      : transport_(transport),
        own_name_(std::move(own_name)),
        budget_(budget),
        is_restart_(is_restart),
        evict_sessions_(std::move(evict_sessions)) {}

  void set_membership(TimePoint now, const Membership& membership);
  // False until the registrars have had time to return the leases of an earlier run.
  bool knows_leases(TimePoint now) const { return now >= startup_end_time_; }

  // Each returns true if the event concerns no other part of the relay.
  bool handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer);
  bool handle_message(TimePoint now, ConnectionId connection, ByteSpan message);
  bool handle_closed(ConnectionId connection);
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct Shard {
    RegistrarLinks registrars;
    TimePoint ready_time = no_timeout;  // When it has returned this relay's leases.
  };

  std::uint8_t find_shard_index(const ViewerKey& key) const;
  void select_registrars(TimePoint now);
  void start_feed(ConnectionId connection, std::uint8_t shard_index);
  void report_viewers(const auto& keys);
  void send_reports(TimePoint now);
  void handle_report(TimePoint now, ConnectionId connection, const SeatReport& report);
  void handle_response(TimePoint now, ConnectionId connection, const SeatResponse& response);
  // Acknowledges sequence_number to relay.
  void send_verdicts(TimePoint now, std::size_t shard_index, ConnectionId relay = 0,
                     std::uint64_t sequence_number = 0);
  void apply_verdicts(TimePoint now, SeatFeed& feed, const std::vector<SeatVerdict>& verdicts);

  Transport& transport_;
  NodeName own_name_;
  AdmissionBudget& budget_;
  bool is_restart_;
  EvictionCallback evict_sessions_;
  // Empty with several shards, since a relay without seats reports only to the first.
  std::vector<NodeName> relay_names_;
  bool hears_all_relays_ = false;  // As a registrar.
  std::vector<Shard> shards_;
  std::map<ConnectionId, SeatFeed> feeds_;
  std::vector<SeatFeed> own_feeds_;  // By shard.
  std::array<SeatRegistry, SeatReport::max_shard_count> registries_;
  std::map<ConnectionId, NodeName> incoming_relays_;
  TimePoint report_time_ = no_timeout, selection_time_ = no_timeout, startup_end_time_ = no_timeout;
};

}  // namespace voxcast
