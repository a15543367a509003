#include "cluster/time_service.h"

#include "cluster/topology.h"

namespace voxcast {
namespace {

constexpr Duration poll_interval = 500ms;
constexpr Duration response_timeout = 1600ms;  // Three polls.
// With two peers, the node keeps its bound whichever of the three clocks is wrong.
constexpr int needed_peer_count = 2;
constexpr std::size_t max_peer_count = 6;
// A peer's claim is uncertain by its round trip, so a distant one confirms nothing of use.
constexpr Duration max_peer_round_trip_time = 50ms;
// A wider range is no better than the round trip of any viewer that has a picture.
constexpr Duration max_range_width = max_frame_age;

// The nearest nodes come first, as far as the regions' names show, and of those the node's own
// role. Nodes at its own address probably share its clock.
std::vector<const NodeRecord*> select_peers(const Membership& membership, const NodeRecord& self) {
  std::vector<std::tuple<bool, bool, bool, bool, std::uint64_t, const NodeRecord*>> candidates;
  for (const NodeRecord& node : membership.nodes) {
    // A rig may accept no connection from outside the venue.
    const bool is_reachable = node.role != Role::Rig || self.role != Role::Relay;
    if (node.name == self.name || node.role == Role::Control || !is_reachable) continue;
    candidates.emplace_back(get_top_region(node.region) != get_top_region(self.region),
                            node.address.host == self.address.host, node.region != self.region,
                            node.role != self.role, compute_rank(self.name, node.name), &node);
  }
  const std::span selected =
      std::span(candidates).first(std::min(candidates.size(), max_peer_count));
  std::ranges::partial_sort(candidates, candidates.begin() + std::ssize(selected));
  std::vector<const NodeRecord*> nodes;
  for (const auto& candidate : selected) nodes.push_back(std::get<const NodeRecord*>(candidate));
  return nodes;
}

void drop_if_too_wide(TimePoint now, std::optional<OffsetSample>& sample) {
  if (sample && extrapolate_range(sample, now)->get_width() > max_range_width) sample.reset();
}

}  // namespace

// If either of two claims is right, the true offset is in their union.
std::optional<OffsetRange> confirm_utc_offset(std::span<const ClockClaim> claims) {
  std::optional<OffsetRange> confirmed;
  for (std::size_t index = 0; index < claims.size(); ++index) {
    const auto& [clock_id, range] = claims[index];
    for (const auto& [other_id, other] : claims.first(index)) {
      if (clock_id == other_id || !intersect_ranges(range, other)) continue;
      const OffsetRange united{std::min(range.min, other.min), std::max(range.max, other.max)};
      confirmed = intersect_ranges(confirmed.value_or(united), united);
      if (!confirmed) return std::nullopt;  // One of two pairs is wrong.
    }
  }
  return confirmed;
}

std::string_view get_time_service_state_name(TimeServiceState state) {
  constexpr std::string_view names[] = {"absent", "unconfirmed", "in_use", "faulty"};
  return names[static_cast<int>(state)];
}

void TimeService::set_membership(TimePoint now, const Membership& membership,
                                 const NodeRecord& self) {
  if (!options_.read_utc_offset) return;
  next_poll_time_ = std::min(next_poll_time_, now);
  std::vector<Peer> old_peers = std::exchange(peers_, {});
  for (const NodeRecord* node : select_peers(membership, self)) {
    const auto old = std::ranges::find(old_peers, *node, &Peer::node);
    peers_.push_back(old == old_peers.end() ? Peer{.node = *node} : std::exchange(*old, {}));
  }
  for (const Peer& peer : old_peers) {
    if (peer.connection != 0) transport_.close_connection(peer.connection);
  }
}

bool TimeService::handle_connected(TimePoint now, ConnectionId connection,
                                   const PeerInfo& peer_info) {
  Peer* peer = find_peer(connection);
  if (peer == nullptr) return false;
  if (!transport_.verify_peer_name(connection, peer_info, peer->node.name))
    return handle_closed(connection);
  peer->is_connected = true;
  send_control_message(transport_, connection, TimeServiceRequest{now});
  return true;
}

bool TimeService::handle_response(TimePoint now, ConnectionId connection, ByteSpan message) {
  const auto response = parse_message<TimeServiceResponse>(message);
  if (!response) return false;
  Peer* peer = find_peer(connection);
  if (peer == nullptr || response->request_send_time > now) return true;
  peer->response_time = now;
  if (!peer->monotonic_clock.add_monotonic_sample(now, response->request_send_time,
                                                  response->monotonic_time)) {
    // The local monotonic clock may have stopped, as in a paused VM, which voids earlier claims.
    for (Peer& other : peers_) other.utc_offset.reset();
  }
  const OffsetRange peer_offset = peer->monotonic_clock.get_offset_range(now);
  if (response->utc_offset && response->clock_id != options_.clock_id) {
    peer->candidate_end_time = now + response_timeout;
    if (peer_offset.get_width() <= max_peer_round_trip_time) {
      peer->clock_id = response->clock_id;
      peer->utc_offset = {
          response->utc_offset->add_drift(now - response->request_send_time) + peer_offset, now};
    }
  }
  update_confirmed_offset(now);
  return true;
}

bool TimeService::handle_closed(ConnectionId connection) {
  Peer* peer = find_peer(connection);
  if (peer == nullptr) return false;
  peer->connection = 0;
  peer->is_connected = false;
  return true;
}

// Polls peers in order, until enough of them answer with a clock of their own or are new.
void TimeService::handle_timeout(TimePoint now) {
  if (now < next_poll_time_) return;
  next_poll_time_ = now + poll_interval;
  read_own_clock(now);
  int missing_count = own_offset_ ? needed_peer_count : 0;
  for (Peer& peer : peers_) {
    if (missing_count > 0) {
      poll_peer(now, peer);
      if (now < peer.candidate_end_time) --missing_count;
    } else if (peer.candidate_end_time != no_timeout) {
      transport_.close_connection(peer.connection);
      peer = {.node = peer.node};
    }
  }
  update_confirmed_offset(now);
}

TimeServiceResponse TimeService::answer_request(TimePoint now,
                                                const TimeServiceRequest& request) const {
  return {request.send_time, now, options_.clock_id, extrapolate_range(own_offset_, now)};
}

TimeServiceState TimeService::get_state(TimePoint now) const {
  if (!has_reading_ || !own_offset_) return TimeServiceState::Absent;
  if (has_stepped_) return TimeServiceState::Faulty;
  if (!confirmed_offset_) return TimeServiceState::Unconfirmed;
  return intersect_ranges(*find_utc_offset(now), *extrapolate_range(own_offset_, now))
             ? TimeServiceState::InUse
             : TimeServiceState::Faulty;
}

TimeService::Peer* TimeService::find_peer(ConnectionId connection) {
  const auto match = std::ranges::find(peers_, connection, &Peer::connection);
  return match == peers_.end() ? nullptr : &*match;
}

// A reading that contradicts the last one is ignored until drift explains the difference, so the
// same step on all nearby servers confirms nothing.
void TimeService::read_own_clock(TimePoint now) {
  drop_if_too_wide(now, own_offset_);
  const std::optional<OffsetRange> reading = options_.read_utc_offset();
  has_reading_ = reading && reading->get_width() <= max_range_width;
  has_stepped_ = has_reading_ && own_offset_ &&
                 !intersect_ranges(*reading, *extrapolate_range(own_offset_, now));
  if (has_reading_ && !has_stepped_) own_offset_ = {*reading, now};
}

void TimeService::poll_peer(TimePoint now, Peer& peer) {
  if (peer.candidate_end_time == no_timeout) peer.candidate_end_time = now + poll_interval;
  if (peer.connection == 0 ||
      now >= std::max(peer.open_time, peer.response_time) + response_timeout) {
    transport_.close_connection(peer.connection);
    peer.connection =
        transport_.open_connection(now, peer.node.address, TransportKind::Datagram, peer.node.role);
    peer.is_connected = false;
    peer.open_time = now;
  }
  if (peer.is_connected) send_control_message(transport_, peer.connection, TimeServiceRequest{now});
}

// The claim of a peer that has failed still counts, and widens with the drift.
void TimeService::update_confirmed_offset(TimePoint now) {
  std::vector<ClockClaim> claims;
  if (own_offset_) claims.push_back({options_.clock_id, *extrapolate_range(own_offset_, now)});
  for (Peer& peer : peers_) {
    drop_if_too_wide(now, peer.utc_offset);
    if (peer.utc_offset)
      claims.push_back({peer.clock_id, *extrapolate_range(peer.utc_offset, now)});
  }
  const std::optional<OffsetRange> range = confirm_utc_offset(claims);
  confirmed_offset_ = range ? std::optional(OffsetSample{*range, now}) : std::nullopt;
}

}  // namespace voxcast
