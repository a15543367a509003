#pragma once

#include <functional>
#include <memory>
#include <set>

#include "relay/seats/registrar_links.h"
#include "relay/seats/seat_registry.h"

namespace voxcast {

// Limits each ticket's viewers in the whole cluster, in the background. It reports this relay's
// seats to the registrars, and is a registrar for itself and for any relay that reports to it.
class SeatExchange : public StateMachine {
 public:
  using EvictionCallback =
      std::function<void(TimePoint now, const std::vector<Eviction>& evictions)>;

  SeatExchange(Transport& transport, const NodeName& own_name, EvictionCallback evict_sessions)
      : transport_(transport),
        evict_sessions_(std::move(evict_sessions)),
        registrars_(transport, own_name) {}

  void set_membership(const Membership& membership);
  // Call for each seat of this relay once per SeatReport::interval.
  void report_seats(TimePoint now, const std::vector<Seat>& seats);

  // Each returns true if the event concerns no other part of the relay.
  bool handle_connected(ConnectionId connection, const PeerInfo& peer);
  bool handle_message(TimePoint now, ConnectionId connection, ByteSpan message);
  bool handle_closed(ConnectionId connection);
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override { return response_time_; }

 private:
  void register_seats(TimePoint now, ConnectionId relay, const std::vector<Seat>& seats);

  Transport& transport_;
  EvictionCallback evict_sessions_;
  RegistrarLinks registrars_;
  SeatRegistry registry_;
  std::set<ConnectionId> incoming_relays_;
  SeatRegistry::EvictionsByRelay pending_responses_;
  TimePoint response_time_ = no_timeout;
};

}  // namespace voxcast
