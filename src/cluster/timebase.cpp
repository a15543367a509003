#include "cluster/timebase.h"

#include <span>

#include "cluster/timebase_order.h"

namespace voxcast {
namespace {

constexpr Duration poll_interval = 500ms;  // A drift of 500 ppm adds 0.25 ms between samples.
constexpr Duration search_poll_interval = 50ms;
constexpr int search_backoff_divisor = 16;
constexpr Duration response_timeout = 1600ms;  // Three polls.
// Each time that this passes without a usable answer, twice as many sources are polled.
constexpr Duration search_step_duration = 200ms;
constexpr std::size_t initial_search_width = 3;
// A search polls two groups of this many unresponsive sources of each role: the first group, and
// each of the others in turn. Without this limit, overloaded nodes would all handshake with each
// other.
constexpr std::size_t search_group_size = 3;
// The best-ranked responsive encoder starts a timebase if it finds none: after start_delay if every
// listed node has answered, otherwise after unresponsive_node_delay, which covers a new handshake.
constexpr Duration start_delay = 100ms;
constexpr Duration unresponsive_node_delay = 2500ms;
// A smaller lead is slewed away by the node that is ahead. Above the error between nodes, so that
// they cannot push each other forward.
constexpr Duration step_threshold = 10ms;
constexpr Duration persist_margin = 2 * Timebase::persist_interval;
// For this long after its start, a second node can corroborate a node's persisted time.
constexpr Duration claim_lifetime = 60s;
constexpr ClusterTime max_persisted_time(Duration(FieldCodec<Duration>::max_magnitude_us / 2));
// Round trips this close to each other show the path's own delay. Those that waited in a queue or
// for a busy CPU differ by more.
constexpr Duration max_round_trip_spread = 2ms;
constexpr int initial_sample_count = 5;
// Exceeds that spread, so samples that wait for the same stall do not agree.
constexpr Duration initial_sample_interval = 10ms;
// A starting node waits for an estimate this good, which cannot make other nodes step. After about
// a second it starts from the earliest possible time instead, and is stepped forward by its peers.
constexpr Duration max_start_uncertainty = step_threshold / 2;
constexpr int max_start_sample_count = 24;
// A node looks beyond this many sources whose samples are too uncertain. If more are, the slow link
// is probably its own.
constexpr int max_imprecise_source_count = 2;
// A rig waits this long for its disk before it stamps images anyway.
constexpr Duration max_write_wait = 1s;

// index and count refer to the sources of one role.
bool is_in_search_group(TimePoint now, std::size_t index, std::size_t count) {
  if (index < search_group_size) return true;
  const auto step = static_cast<std::size_t>(now.time_since_epoch() / response_timeout);
  return index / search_group_size == 1 + step % ((count - 1) / search_group_size);
}

}  // namespace

void Timebase::Source::add_sample(TimePoint now, const TimebaseResponse& response) {
  ++sample_count;
  estimator.add_sample(now, {response.request_send_time, response.reading.time});
  shortest_round_trips.back() =
      std::min(shortest_round_trips.back(), now - response.request_send_time);
  std::ranges::sort(shortest_round_trips);
  // After a one-way delay has changed direction, two samples together show the path's own delay.
  const Duration combined_time = 2 * estimator.get_error_bound(now);
  if (get_bias() != 0us && shortest_round_trips.front() - combined_time > max_round_trip_spread)
    shortest_round_trips.fill(combined_time);
  // Either direction may have become faster, so the bias is estimated again.
  if (asymmetry &&
      asymmetry->round_trip_time - shortest_round_trips.front() > max_round_trip_spread)
    asymmetry.reset();
}

bool Timebase::Source::is_path_delay_known() const {
  return shortest_round_trips.back() - shortest_round_trips.front() <= max_round_trip_spread;
}

Duration Timebase::Source::get_bias() const {
  if (!asymmetry) return 0us;
  const Duration decrease = (asymmetry->round_trip_time - shortest_round_trips.front()) / 2;
  return asymmetry->bias - std::clamp(asymmetry->bias, -decrease, decrease);
}

// The path's own delay is taken to be symmetric. Any delay beyond it is a queue in an unknown
// direction.
Duration Timebase::Source::get_uncertainty(TimePoint now) const {
  const Duration path_delay = is_path_delay_known() ? shortest_round_trips.front() / 2 : 0us;
  return std::max(estimator.get_error_bound(now) - path_delay, 0us);
}

bool Timebase::Source::is_responsive(TimePoint now) const {
  return response_time && now - *response_time < response_timeout;
}

bool Timebase::Source::is_precise(TimePoint now) const {
  return estimator.has_estimate() && get_uncertainty(now) <= max_start_uncertainty;
}

Timebase::Timebase(Transport& transport, NodeName node_name, TimebaseOptions options)
    : transport_(transport),
      node_name_(std::move(node_name)),
      options_(std::move(options)),
      time_service_(transport, options_.time_service) {
  // Other nodes would reject every message that carries such a time.
  if (options_.persisted_time < ClusterTime() || options_.persisted_time > max_persisted_time)
    options_.persisted_time = ClusterTime();
  saved_time_ = options_.persisted_time;
}

void Timebase::set_membership(TimePoint now, const Membership& membership) {
  const std::vector<const NodeRecord*> nodes = rank_timebase_nodes(membership);
  const auto self = std::ranges::find(nodes, node_name_, &NodeRecord::name);
  if (self == nodes.end()) return;
  const auto own_index = static_cast<std::size_t>(self - nodes.begin());
  is_encoder_ = (*self)->role == Role::Encoder;
  is_rig_ = (*self)->role == Role::Rig;
  time_service_.set_membership(now, membership, **self);

  std::vector<Source> old_sources = std::exchange(sources_, {});
  std::erase_if(old_sources, [](const Source& source) { return !source.first_poll_time; });
  for (const std::size_t index : order_timebase_sources(nodes, own_index)) {
    const auto old = std::ranges::find(old_sources, *nodes[index], &Source::node);
    sources_.push_back(old == old_sources.end() ? Source{.node = *nodes[index]}
                                                : std::exchange(*old, {}));
    sources_.back().is_above = index < own_index;
  }
  for (Source& source : old_sources) stop_polling(source);
  if (next_poll_time_ == no_timeout) {
    first_search_time_ = search_start_time_ = now;
    next_poll_time_ = now;
  }
}

bool Timebase::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  if (time_service_.handle_connected(now, connection, peer)) return true;
  if (Source* source = find_source(connection)) {
    if (!transport_.verify_peer_name(connection, peer, source->node.name))
      return handle_closed(now, connection);
    source->is_connected = true;
    send_request(now, *source);
    initial_samples_end_time_ = now + (initial_sample_count - 1) * initial_sample_interval;
    next_poll_time_ = std::min(next_poll_time_, now + get_poll_interval(now));
    return true;
  }
  if (peer.role == Role::Encoder || peer.role == Role::Rig || peer.role == Role::Archive ||
      peer.role == Role::Relay) {
    node_connections_[connection] = peer.name;
  }
  return false;
}

bool Timebase::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  if (const auto request = parse_message<TimebaseRequest>(message)) {
    if (node_connections_.contains(connection)) {
      apply_reading(now, node_connections_[connection], request->reading);
      send_control_message(transport_, connection,
                           TimebaseResponse{request->send_time, get_reading(now)});
    }
    return true;
  }
  if (const auto response = parse_message<TimebaseResponse>(message)) {
    if (Source* source = find_source(connection)) handle_response(now, *source, *response);
    return true;
  }
  if (const auto request = parse_message<TimeServiceRequest>(message)) {
    if (node_connections_.contains(connection))
      send_control_message(transport_, connection, time_service_.answer_request(now, *request));
    return true;
  }
  return time_service_.handle_response(now, connection, message);
}

bool Timebase::handle_closed(TimePoint, ConnectionId connection) {
  node_connections_.erase(connection);
  Source* source = find_source(connection);
  if (source == nullptr) return time_service_.handle_closed(connection);
  source->connection = 0;
  source->is_connected = false;
  return true;
}

void Timebase::handle_timeout(TimePoint now) {
  time_service_.handle_timeout(now);
  if (now < next_poll_time_) return;
  if (!clock_) {
    // While a node is paused or isolated, the others' silence does not show that they are down.
    const auto is_responsive = [&](const Source& source) { return source.is_responsive(now); };
    const bool is_isolated = !sources_.empty() && std::ranges::none_of(sources_, is_responsive);
    if (is_isolated || now - next_poll_time_ > poll_interval) search_start_time_ = now;
  }
  if (should_start_timebase(now)) {
    run_start_time_ = compute_start_time(now);
    start_clock(now, run_start_time_);
  }
  persist_time(now);
  poll_sources(now);
  next_poll_time_ = now + get_poll_interval(now);
}

Duration Timebase::get_poll_interval(TimePoint now) const {
  if (clock_) return poll_interval;
  // Hundreds of nodes may be waiting for the first encoder, and competing with it for CPU time.
  const Duration backoff =
      std::min((now - first_search_time_) / search_backoff_divisor, poll_interval);
  const auto is_usable = [&](const Source& source) { return source.is_usable(now); };
  if (!is_encoder_ && backoff > search_poll_interval && std::ranges::none_of(sources_, is_usable))
    return backoff;
  return now < initial_samples_end_time_ ? initial_sample_interval : search_poll_interval;
}

ClusterTime Timebase::get_time_to_persist(TimePoint now) const {
  if (!clock_) return options_.persisted_time;
  return std::max(options_.persisted_time, get_cluster_time(now) + persist_margin);
}

void Timebase::persist_time(TimePoint now) {
  const ClusterTime time = get_time_to_persist(now);
  if (options_.store == nullptr || !clock_ ||
      std::chrono::abs(time - saved_time_) < persist_interval) {
    return;
  }
  saved_time_ = time;
  options_.store->save_time(time);
}

// Returns true once the clock may start at time. A rig's file must cover its first timestamps, or
// they could repeat after a crash of all nodes.
bool Timebase::reserve_time(TimePoint now, ClusterTime time) {
  if (options_.store == nullptr || !is_rig_) return true;
  if (saved_time_ < time + persist_interval) {
    saved_time_ = time + persist_margin;
    options_.store->save_time(saved_time_);
    write_deadline_ = now + max_write_wait;
  }
  return now >= write_deadline_ || !options_.store->is_write_pending();
}

Timebase::Source* Timebase::find_source(ConnectionId connection) {
  const auto match = std::ranges::find(sources_, connection, &Source::connection);
  return match == sources_.end() ? nullptr : &*match;
}

// Polls sources in order up to the first precise one, with a bounded number of new attempts.
void Timebase::poll_sources(TimePoint now) {
  // A starting rig asks the other rigs at once, and nodes outside the venue later. A one-way delay
  // of the venue's uplink then cannot separate the rigs' clocks.
  const bool polls_rigs = is_rig_ && !clock_ && now - first_search_time_ < search_step_duration;
  const auto is_eligible = [&](const Source& source) {
    return source.is_above || (polls_rigs ? source.node.role == Role::Rig : !clock_);
  };
  int imprecise_count = 0;
  const auto usable = std::ranges::find_if(sources_, [&](const Source& source) {
    return is_eligible(source) && source.is_usable(now) &&
           (source.is_precise(now) || source.sample_count < initial_sample_count ||
            ++imprecise_count > max_imprecise_source_count);
  });
  std::size_t attempt_count = clock_ ? 1 : initial_search_width;
  // An encoder must ask every node before it starts a timebase.
  const bool polls_all =
      is_encoder_ && !clock_ && std::ranges::none_of(sources_, [&](const Source& source) {
        return source.is_above && source.is_responsive(now);
      });
  std::map<Role, std::size_t> role_counts, role_indices;
  for (const Source& source : std::span(sources_.begin(), usable))
    role_counts[source.node.role] += is_eligible(source);
  for (auto source = sources_.begin(); source != sources_.end(); ++source) {
    const Role role = source->node.role;
    const bool has_attempt = attempt_count > 0 || (polls_rigs && role == Role::Rig);
    const bool is_searched = source < usable && has_attempt && is_eligible(*source) &&
                             (is_in_search_group(now, role_indices[role]++, role_counts[role]) ||
                              polls_all || source->is_responsive(now));
    if (source != usable && !is_searched) {
      stop_polling(*source);
      continue;
    }
    poll_source(now, *source);
    // A responsive node above is searching too, so only the best-ranked node polls them all.
    const bool is_pending = source->is_responsive(now)
                                ? source->is_above && !source->is_synchronized
                                : now - *source->first_poll_time < search_step_duration;
    if (attempt_count > 0) attempt_count = is_pending ? attempt_count - 1 : attempt_count + 1;
  }
}

void Timebase::poll_source(TimePoint now, Source& source) {
  if (!source.first_poll_time) source.first_poll_time = now;
  // response_timeout covers a handshake and a request on any backbone path. A starting encoder has
  // its rigs nearby, and retries sooner because the show waits for it.
  const Duration timeout = is_encoder_ && !clock_ ? response_timeout / 2 : response_timeout;
  if (source.connection == 0 || (!source.is_responsive(now) && now - source.open_time >= timeout)) {
    transport_.close_connection(source.connection);
    source.connection = transport_.open_connection(now, source.node.address,
                                                   TransportKind::Datagram, source.node.role);
    source.is_connected = false;
    source.open_time = now;
  }
  if (source.is_connected) send_request(now, source);
}

void Timebase::stop_polling(Source& source) {
  if (!source.first_poll_time) return;
  transport_.close_connection(source.connection);
  source = {.node = source.node, .is_above = source.is_above};
}

void Timebase::send_request(TimePoint now, const Source& source) {
  send_control_message(transport_, source.connection, TimebaseRequest{now, get_reading(now)});
}

void Timebase::handle_response(TimePoint now, Source& source, const TimebaseResponse& response) {
  source.response_time = now;
  source.is_synchronized = response.reading.is_synchronized;
  apply_reading(now, source.node.name, response.reading);
  const Duration round_trip_time = now - response.request_send_time;
  if (!source.is_synchronized || round_trip_time < 0us || round_trip_time > response_timeout)
    return;

  source.add_sample(now, response);
  if (source.sample_count < initial_sample_count) send_request(now, source);
  if (!clock_) {
    next_poll_time_ = std::min(next_poll_time_, now + search_poll_interval);
    const Duration excess = std::max(source.get_uncertainty(now) - max_start_uncertainty, 0us);
    if (excess > 0us && source.sample_count < max_start_sample_count) return;
    start_clock(now, source.estimator.get_cluster_time(now) - excess);
    // The other rig may be polled too briefly for its path's delay to become known.
    if (clock_ && is_rig_ && source.node.role == Role::Rig && excess == 0us)
      reference_path_ = {now, source.shortest_round_trips.front(), source.node.region};
  }
  if (clock_ && select_reference(now) == &source) slew_clock(now, source);
}

// Returns the first precise source, or else the least uncertain one. A delay on this node's own
// link looks like path delay to a source that is first polled during it. A later source therefore
// counts only if its whole round trip is below the uncertainty of the earlier one.
const Timebase::Source* Timebase::select_reference(TimePoint now) const {
  const Source* best = nullptr;
  for (const Source& source : sources_) {
    if (!source.is_usable(now) || !source.estimator.has_estimate()) continue;
    if (best != nullptr && source.shortest_round_trips.front() >= best->get_uncertainty(now))
      continue;
    if (source.is_precise(now)) return &source;
    if (best == nullptr || source.get_uncertainty(now) < best->get_uncertainty(now)) best = &source;
  }
  return best;
}

// The offset moves only as far as the samples require.
void Timebase::slew_clock(TimePoint now, Source& source) {
  Duration midpoint =
      source.estimator.get_cluster_time(now).time_since_epoch() - now.time_since_epoch();
  if (source.is_path_delay_known()) {
    const Duration round_trip_time = source.shortest_round_trips.front();
    if (!source.asymmetry) {
      source.asymmetry = {estimate_bias(now, source, midpoint - clock_->target_offset),
                          round_trip_time};
    }
    Duration symmetric_time = round_trip_time - 2 * std::chrono::abs(source.get_bias());
    if (reference_path_)
      symmetric_time = std::min(symmetric_time, reference_path_->symmetric_round_trip_time);
    reference_path_ = {now, symmetric_time, source.node.region};
  }
  midpoint -= source.get_bias();
  const Duration uncertainty = source.get_uncertainty(now);
  const Duration target_offset =
      std::clamp(clock_->target_offset, midpoint - uncertainty, midpoint + uncertainty);
  clock_ = {.slew_start_time = now,
            .start_offset = clock_->get_offset(now),
            .target_offset = target_offset};
}

// Returns the part of a new source's lead that a one-way delay explains. All sources have the same
// time, so that is the part beyond the clock's drift, up to half of the round trip's increase.
Duration Timebase::estimate_bias(TimePoint now, const Source& source, Duration lead) const {
  if (!reference_path_) return 0us;
  // A region's relays can share an error, which only another region's source corrects.
  if (!is_rig_ && !is_encoder_ && reference_path_->region != source.node.region) return 0us;
  const Duration round_trip_time = source.shortest_round_trips.front();
  const Duration drift = compute_max_drift(now - reference_path_->sample_time);
  const Duration bias = lead - std::clamp(lead, -drift, drift);
  const bool is_clock_wrong = std::chrono::abs(lead) > round_trip_time / 2 + step_threshold;
  if (is_clock_wrong || std::chrono::abs(bias) <= max_round_trip_spread) return 0us;
  const Duration max_bias =
      std::max(round_trip_time - reference_path_->symmetric_round_trip_time, 0us) / 2;
  return std::clamp(bias, -max_bias, max_bias);
}

void Timebase::apply_reading(TimePoint now, const NodeName& sender_name,
                             const TimebaseReading& reading) {
  if (reading.is_synchronized) {
    // The sender's clock has only advanced since the reading, however long that was in transit.
    apply_lower_bound(now, reading.time);
    run_start_time_ = std::max(run_start_time_, reading.run_start_time);
  } else if (!clock_) {
    const auto [entry, is_new] = unsynchronized_peers_.try_emplace(sender_name);
    UnsynchronizedPeer& peer = entry->second;
    if (std::exchange(peer.persisted_time, reading.time) != reading.time || is_new)
      peer.first_reading_time = now;
    peer.wall_clock_offset = reading.wall_time.time_since_epoch() - now.time_since_epoch();
  }
  if (!clock_ || !reading.claim) return;
  if (const auto time = claim_tracker_.add_claim(get_cluster_time(now), *reading.claim))
    apply_lower_bound(now, *time);
}

void Timebase::apply_lower_bound(TimePoint now, ClusterTime time) {
  if (!clock_) {
    min_start_time_ = std::max(min_start_time_, time);
  } else if (time > get_cluster_time(now) + step_threshold) {
    step_clock(now, time);
    next_poll_time_ = now;  // Passes the step up the tree.
  }
}

bool Timebase::should_start_timebase(TimePoint now) const {
  // A membership without other nodes may be only the configuration file of a new encoder.
  if (clock_ || !is_encoder_ || sources_.empty()) return false;
  std::size_t responsive_count = 0;
  for (const Source& source : sources_) {
    if (!source.is_responsive(now)) continue;
    if (source.is_above || source.is_synchronized) return false;
    ++responsive_count;
  }
  if (responsive_count == sources_.size()) return now - search_start_time_ >= start_delay;
  return now - search_start_time_ >= unresponsive_node_delay &&
         (has_quorum(now) || !is_persisted_time_ahead(now));
}

// False if the show may be running elsewhere: most rigs are silent, or without rigs, most nodes.
bool Timebase::has_quorum(TimePoint now) const {
  const auto is_rig = [](const Source& source) { return source.node.role == Role::Rig; };
  const bool has_rigs = std::ranges::any_of(sources_, is_rig);
  int balance = 0;
  for (const Source& source : sources_) {
    if (!has_rigs || is_rig(source)) balance += source.is_responsive(now) ? 1 : -1;
  }
  // The other half of the rigs may have a running timebase. Without rigs, this node breaks a tie.
  return has_rigs ? balance > 0 : balance >= 0;
}

// True while a start from the persisted times could overtake a timebase that is still running.
bool Timebase::is_persisted_time_ahead(TimePoint now) const {
  const ClusterTime start_time = compute_start_time(now);
  const auto is_ahead = [&](ClusterTime persisted_time, TimePoint first_reading_time) {
    return persisted_time >= start_time && now < first_reading_time + persist_margin;
  };
  return is_ahead(options_.persisted_time, first_search_time_) ||
         std::ranges::any_of(unsynchronized_peers_, [&](const auto& entry) {
           return is_ahead(entry.second.persisted_time, entry.second.first_reading_time);
         });
}

ClusterTime Timebase::compute_start_time(TimePoint now) const {
  std::vector<TimeEvidence> peers;
  for (const auto& [name, peer] : unsynchronized_peers_) {
    peers.push_back(
        {peer.persisted_time, ClusterTime(now.time_since_epoch() + peer.wall_clock_offset)});
  }
  TimeEvidence own{options_.persisted_time, get_reading(now).wall_time};
  // Of two wall clocks, either may be wrong. Only the later one could move a running timebase.
  if (peers.size() == 1 && !has_quorum(now) &&
      peers[0].wall_time > own.persisted_time - persist_margin)
    own.wall_time = std::min(own.wall_time, peers[0].wall_time);
  return std::max(min_start_time_, choose_start_time(own, peers));
}

void Timebase::start_clock(TimePoint now, ClusterTime time) {
  const bool needs_corroboration = options_.persisted_time > time + max_uncorroborated_lead;
  const ClusterTime previous_run_time = options_.persisted_time - persist_margin;
  if (!needs_corroboration && time + step_threshold < previous_run_time)
    time = options_.persisted_time;
  if (!reserve_time(now, time)) return;
  if (needs_corroboration) {
    claim_tracker_.add_claim(
        time, {node_name_, std::exchange(options_.persisted_time, {}), time + claim_lifetime});
  }
  step_clock(now, time);
}

void Timebase::step_clock(TimePoint now, ClusterTime time) {
  const Duration offset = time.time_since_epoch() - now.time_since_epoch();
  clock_ = {.slew_start_time = now, .start_offset = offset, .target_offset = offset};
  reference_path_.reset();
  persist_time(now);
}

TimebaseReading Timebase::get_reading(TimePoint now) const {
  if (!clock_) {
    return {.time = options_.persisted_time,
            .wall_time = ClusterTime(now.time_since_epoch() + options_.wall_clock_offset)};
  }
  return {.is_synchronized = true,
          .time = get_cluster_time(now),
          .claim = claim_tracker_.get_claim(get_cluster_time(now)),
          .run_start_time = run_start_time_};
}

}  // namespace voxcast
