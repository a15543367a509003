#include "relay/seats/seat_exchange.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

constexpr ConnectionId own_relay = 0;
constexpr std::size_t list_header_size = 3;  // The message type and the element count.

// Returns one or more messages of at most one datagram each, whose only field lists elements.
template <typename Message, typename Element>
std::vector<Bytes> serialize_list(const std::vector<Element>& elements) {
  std::vector<Bytes> messages;
  auto first = elements.begin();
  std::size_t message_size = list_header_size;
  Bytes element_bytes;
  for (auto element = first; element != elements.end(); ++element) {
    element_bytes.clear();
    ByteWriter writer(element_bytes);
    FieldCodec<Element>::write_field(writer, *element);
    if (message_size + element_bytes.size() > max_datagram_message_size) {
      messages.push_back(serialize_message(Message{{std::exchange(first, element), element}}));
      message_size = list_header_size;
    }
    message_size += element_bytes.size();
  }
  messages.push_back(serialize_message(Message{{first, elements.end()}}));
  return messages;
}

}  // namespace

void SeatExchange::set_membership(const Membership& membership) {
  registrars_.set_membership(membership);
}

void SeatExchange::report_seats(TimePoint now, const std::vector<Seat>& seats) {
  if (seats.empty()) return;
  register_seats(now, own_relay, seats);
  const std::vector<Bytes> reports = serialize_list<SeatReport>(seats);
  for (const ConnectionId connection : registrars_.select_connections(now)) {
    for (const Bytes& report : reports) transport_.send_bytes(connection, report);
  }
}

bool SeatExchange::handle_connected(ConnectionId connection, const PeerInfo& peer) {
  if (peer.is_outgoing) return registrars_.handle_connected(connection, peer);
  if (peer.role == Role::Relay) incoming_relays_.insert(connection);
  return false;
}

bool SeatExchange::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  if (const auto report = parse_message<SeatReport>(message)) {
    if (incoming_relays_.contains(connection)) register_seats(now, connection, report->seats);
    return true;
  }
  const auto response = parse_message<SeatResponse>(message);
  if (response && registrars_.handle_response(connection) && !response->evictions.empty())
    evict_sessions_(now, response->evictions);
  return response.has_value();
}

bool SeatExchange::handle_closed(ConnectionId connection) {
  incoming_relays_.erase(connection);
  return registrars_.handle_closed(connection);
}

void SeatExchange::handle_timeout(TimePoint now) {
  if (now < response_time_) return;
  response_time_ = no_timeout;
  for (auto& [relay, evictions] : registry_.collect_evictions(now))
    std::ranges::move(evictions, std::back_inserter(pending_responses_[relay]));
  for (const auto& [relay, evictions] : std::exchange(pending_responses_, {})) {
    if (relay != own_relay) {
      for (const Bytes& response : serialize_list<SeatResponse>(evictions))
        transport_.send_bytes(relay, response);
    } else if (!evictions.empty()) {
      evict_sessions_(now, evictions);
    }
  }
}

void SeatExchange::register_seats(TimePoint now, ConnectionId relay,
                                  const std::vector<Seat>& seats) {
  response_time_ = std::min(response_time_, now + SeatReport::interval / 2);
  pending_responses_.try_emplace(relay);
  for (const Seat& seat : seats) registry_.add_seat(now, relay, seat);
}

}  // namespace voxcast
