#pragma once

#include <map>
#include <optional>

#include "cluster/outbound/signaling_targets.h"
#include "protocol/outbound_messages.h"
#include "transport/transport.h"

namespace voxcast {

// Runs between an outbound-only encoder's Transport and its handler. It keeps a signaling
// connection to each of its SignalingTargets, and opens the connections that their ReverseAcceptors
// request. The handler sees those as accepted connections.
class ReverseConnector : public ConnectionHandler {
 public:
  ReverseConnector(Transport& transport, ConnectionHandler& handler, Address advertised_address);

  // An empty membership ends the signaling. Established connections stay open.
  void set_membership(TimePoint now, const Membership& membership);

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  // A signaling connection, or a requested one on which no message has arrived yet.
  struct Offer {
    NodeRecord node;
    ConnectionId signaling_connection = 0;  // On which the request arrived.
    std::uint64_t request_id = 0;           // As in ReverseOffer.
    TimePoint deadline;
    std::optional<PeerInfo> peer;  // Set once connected.
  };

  void update_signaling_connections(TimePoint now);
  void open_offer(TimePoint now, Offer offer);
  void send_offer(ConnectionId connection, const Offer& offer);
  void handle_request(TimePoint now, ConnectionId connection, const ReverseRequest& request);
  void repeat_offers(TimePoint now);

  Transport& transport_;
  ConnectionHandler& handler_;
  Address advertised_address_;
  SignalingTargets targets_;
  std::map<ConnectionId, Offer> offers_;
  TimePoint next_offer_time_ = no_timeout;
};

}  // namespace voxcast
