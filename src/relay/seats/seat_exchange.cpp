#include "relay/seats/seat_exchange.h"

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

#include "cluster/topology.h"
#include "core/random.h"

namespace voxcast {
namespace {

constexpr ConnectionId own_relay = 0;
constexpr Duration report_interval = 100ms;
constexpr std::size_t relays_per_shard = 128;
// A relay that has heard no registrar by then admits on its own leases alone. After a restart it
// always waits this long, since its viewers may still be failing over.
constexpr Duration startup_timeout = 2s;
// A registrar checks every viewer without a slot within this time.
constexpr Duration lease_return_delay = 600ms;

}  // namespace

void SeatExchange::set_membership(TimePoint now, const Membership& membership) {
  const std::vector<const NodeRecord*> relays =
      rank_nodes(membership, Role::Relay, RegistrarLinks::rank_key);
  const std::size_t shard_count = std::bit_floor(
      std::clamp<std::size_t>(relays.size() / relays_per_shard, 1, SeatReport::max_shard_count));
  relay_names_.clear();
  if (shard_count == 1) {
    for (const NodeRecord* relay : relays) relay_names_.push_back(relay->name);
  }
  if (startup_end_time_ == no_timeout)
    startup_end_time_ = now + (relays.size() > 1 || is_restart_ ? startup_timeout : 0us);
  if (shard_count != shards_.size()) {
    for (Shard& shard : shards_) shard.registrars.close_connections();
    for (SeatRegistry& registry : registries_) registry.remove_relay(own_relay);
    shards_.clear();
    own_feeds_.clear();
    feeds_.clear();
    for (std::uint8_t index = 0; index < shard_count; ++index) {
      shards_.push_back({RegistrarLinks(transport_, own_name_)});
      own_feeds_.emplace_back(index);
    }
    report_viewers(budget_.list_viewers());
  }
  for (std::size_t index = 0; index < shard_count; ++index)
    shards_[index].registrars.set_relays(relays, index * RegistrarLinks::registrar_count);
  if (selection_time_ == no_timeout) report_time_ = selection_time_ = now;
}

std::uint8_t SeatExchange::find_shard_index(const ViewerKey& key) const {
  return Random(0).derive_stream(key.ticket_id).draw_index(shards_.size());
}

// A relay without seats reports only to the first shard, which tells whether the cluster is full.
void SeatExchange::select_registrars(TimePoint now) {
  const bool needs_all_shards = budget_.has_seats() || !knows_leases(now);
  std::set<ConnectionId> selected;
  for (std::uint8_t index = 0; index < shards_.size(); ++index) {
    RegistrarLinks& registrars = shards_[index].registrars;
    if (index > 0 && !needs_all_shards) {
      registrars.close_connections();
      continue;
    }
    for (const ConnectionId connection : registrars.select_connections(now))
      selected.insert(connection);
  }
  std::erase_if(feeds_, [&](const auto& entry) { return !selected.contains(entry.first); });
}

void SeatExchange::start_feed(ConnectionId connection, std::uint8_t shard_index) {
  SeatFeed& feed = feeds_.insert_or_assign(connection, SeatFeed(shard_index)).first->second;
  for (const ViewerKey& key : budget_.list_viewers()) {
    if (find_shard_index(key) == shard_index) feed.add_viewer(key);
  }
}

void SeatExchange::report_viewers(const auto& keys) {
  for (const ViewerKey& key : keys) {
    const std::uint8_t shard_index = find_shard_index(key);
    own_feeds_[shard_index].add_viewer(key);
    for (auto& [connection, feed] : feeds_) {
      if (feed.get_shard_index() == shard_index) feed.add_viewer(key);
    }
  }
}

void SeatExchange::send_reports(TimePoint now) {
  hears_all_relays_ =
      !relay_names_.empty() && std::ranges::all_of(relay_names_, [&](const NodeName& name) {
        return registries_[0].has_live_relay(now, name);
      });
  if (hears_all_relays_) budget_.record_complete_view(now);
  report_viewers(budget_.update_leases(now));
  const bool has_free_slot = budget_.has_free_slot() || !knows_leases(now);
  const auto poll_reports = [&](SeatFeed& feed) {
    std::vector<SeatReport> reports =
        feed.poll_reports(now, [&](const ViewerKey& key) { return budget_.get_seat(key); });
    for (SeatReport& report : reports) report.has_free_slot = has_free_slot;
    return reports;
  };
  for (auto& [connection, feed] : feeds_) {
    for (const SeatReport& report : poll_reports(feed))
      send_control_message(transport_, connection, report);
  }
  for (SeatFeed& feed : own_feeds_) {
    const std::uint8_t index = feed.get_shard_index();
    const bool is_registrar = shards_[index].registrars.includes_own_relay();
    for (const SeatReport& report : poll_reports(feed)) {
      registries_[index].add_report(now, own_relay, own_name_, report, is_registrar);
      feed.handle_acknowledgment(report.sequence_number);
    }
    send_verdicts(now, index);
    if (index == 0 && is_registrar) budget_.set_cluster_full(registries_[0].is_cluster_full(now));
  }
}

bool SeatExchange::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  if (!peer.is_outgoing) {
    if (peer.role == Role::Relay) incoming_relays_[connection] = peer.name;
    return false;
  }
  for (std::uint8_t index = 0; index < shards_.size(); ++index) {
    if (!shards_[index].registrars.handle_connected(connection, peer)) continue;
    start_feed(connection, index);
    report_time_ = now;
    return true;
  }
  return false;
}

bool SeatExchange::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  if (const auto report = parse_message<SeatReport>(message)) {
    handle_report(now, connection, *report);
    return true;
  }
  const auto response = parse_message<SeatResponse>(message);
  if (response) handle_response(now, connection, *response);
  return response.has_value();
}

void SeatExchange::handle_report(TimePoint now, ConnectionId connection, const SeatReport& report) {
  const auto relay = incoming_relays_.find(connection);
  if (relay != incoming_relays_.end() && report.shard_index < registries_.size() &&
      registries_[report.shard_index].add_report(now, connection, relay->second, report))
    send_verdicts(now, report.shard_index, connection, report.sequence_number);
}

void SeatExchange::handle_response(TimePoint now, ConnectionId connection,
                                   const SeatResponse& response) {
  const auto entry = feeds_.find(connection);
  if (entry == feeds_.end()) return;
  SeatFeed& feed = entry->second;
  Shard& shard = shards_[feed.get_shard_index()];
  shard.registrars.handle_response(connection);
  if (shard.ready_time == no_timeout)
    shard.ready_time = now + (response.has_leases ? lease_return_delay : 0us);
  if (!is_restart_) {
    TimePoint ready_time = now;
    for (const Shard& other : shards_) ready_time = std::max(ready_time, other.ready_time);
    startup_end_time_ = std::min(startup_end_time_, ready_time);
  }
  if (feed.get_shard_index() == 0) budget_.set_cluster_full(response.is_cluster_full);
  if (response.hears_all_relays) budget_.record_complete_view(now);
  feed.handle_acknowledgment(response.sequence_number);
  apply_verdicts(now, feed, response.verdicts);
}

bool SeatExchange::handle_closed(ConnectionId connection) {
  if (incoming_relays_.erase(connection) > 0) {
    for (SeatRegistry& registry : registries_) registry.remove_relay(connection);
  }
  feeds_.erase(connection);
  return std::ranges::any_of(
      shards_, [&](Shard& shard) { return shard.registrars.handle_closed(connection); });
}

void SeatExchange::handle_timeout(TimePoint now) {
  if (now >= selection_time_) {
    selection_time_ = now + SeatReport::interval;
    select_registrars(now);
  }
  for (std::size_t index = 0; index < registries_.size(); ++index) {
    registries_[index].handle_timeout(now);
    send_verdicts(now, index);
  }
  if (now >= report_time_) {
    report_time_ = now + report_interval;
    send_reports(now);
  }
}

TimePoint SeatExchange::get_next_timeout() const {
  TimePoint timeout = std::min(report_time_, selection_time_);
  for (const SeatRegistry& registry : registries_)
    timeout = std::min(timeout, registry.get_next_timeout());
  return timeout;
}

void SeatExchange::send_verdicts(TimePoint now, std::size_t shard_index, ConnectionId relay,
                                 std::uint64_t sequence_number) {
  SeatRegistry& registry = registries_[shard_index];
  SeatRegistry::VerdictsByRelay verdicts_by_relay = registry.take_verdicts();
  if (relay != own_relay) verdicts_by_relay.try_emplace(relay);
  for (const auto& [connection, verdicts] : verdicts_by_relay) {
    if (connection == own_relay) {
      apply_verdicts(now, own_feeds_.at(shard_index), verdicts);
      continue;
    }
    auto verdict = verdicts.begin();
    do {
      SeatResponse response{{},
                            connection == relay ? sequence_number : 0,
                            registry.is_cluster_full(now),
                            connection == relay && registry.has_leases(incoming_relays_.at(relay)),
                            hears_all_relays_};
      for (DatagramBudget budget; verdict != verdicts.end() && budget.add_element(*verdict);)
        response.verdicts.push_back(*verdict++);
      send_control_message(transport_, connection, response);
    } while (verdict != verdicts.end());
  }
}

void SeatExchange::apply_verdicts(TimePoint now, SeatFeed& feed,
                                  const std::vector<SeatVerdict>& verdicts) {
  std::vector<SeatVerdict> evictions;
  for (const SeatVerdict& verdict : verdicts) {
    if (verdict.action == SeatAction::Refresh) {
      feed.add_viewer(verdict.seat.key);
      continue;
    }
    budget_.apply_verdict(now, verdict);
    if (verdict.action == SeatAction::EvictMoved || verdict.action == SeatAction::EvictDisplaced)
      evictions.push_back(verdict);
  }
  if (!evictions.empty()) evict_sessions_(now, std::move(evictions));
}

}  // namespace voxcast
