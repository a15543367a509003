#include "client/session/standby_manager.h"

#include <algorithm>

#include "core/random.h"

namespace voxcast {
namespace {

constexpr int standby_count = 2;
constexpr std::array standby_groups = {RegionClass::Home, RegionClass::Fallback,
                                       RegionClass::Other};
// Measured to the primary's last answer, so that a suspension or a link outage does not count.
constexpr Duration handshake_timeout = 1500ms;
// Between two attempts to make the same relay a standby. A search does not wait for it.
constexpr Duration handshake_retry_interval = 1s;
// A viewer that fell back to WebSocket checks this often whether UDP has started to work.
constexpr Duration datagram_probe_interval = 15s;

constexpr int join_round_trip_count = 2;
// A redirect, or 100 ms in a relay's queue, spreads a crowd's standby handshakes over about 4 s.
constexpr int deferral_factor = 40;
constexpr Duration max_deferral = 10s;

}  // namespace

void StandbyManager::defer_handshakes(TimePoint now, Duration join_duration,
                                      Duration round_trip_time) {
  if (round_trip_time > distant_round_trip_time) return;  // A standby may be in a nearer region.
  const Duration excess = join_duration - join_round_trip_count * round_trip_time;
  const Duration window = std::clamp(deferral_factor * excess, Duration{}, max_deferral);
  const double fraction = Random(options_.seed).derive_stream("standbys").draw_uniform();
  first_handshake_time_ = now + from_seconds(to_seconds(window) * fraction);
}

void StandbyManager::replace_failed_standbys(TimePoint now) {
  if (!is_primary_answering(now)) return;
  const RelayConnection& primary = *pool_.get_primary();
  pool_.close_connections_if([&](const RelayConnection& connection) {
    if (connection.is_active()) return false;
    if (!connection.is_connected()) {
      return primary.get_answered_ping_time() >= connection.get_open_time() + handshake_timeout;
    }
    return connection.is_unreachable(primary) || connection.get_status().is_draining ||
           connection.get_retry_time() > now + max_startup_retry_delay;
  });
  if (now < first_handshake_time_) return;
  for (const RegionClass group : standby_groups) {
    for (int count = count_missing_standbys(group); count > 0; --count) {
      open_standby(now, group);
    }
  }
  if (primary.get_kind() != options_.transport_kind) probe_datagram_path(now);
}

void StandbyManager::close_surplus_standbys(TimePoint now) {
  if (!is_primary_answering(now)) return;
  const RelayConnection& primary = *pool_.get_primary();
  pool_.close_connections_if([&](const RelayConnection& connection) {
    if (connection.is_active()) return false;
    if (connection.get_kind() != primary.get_kind()) {
      return connection.get_kind() != options_.transport_kind;
    }
    return connection.get_relay().address == primary.get_relay().address ||
           connection.get_relay().name == primary.get_relay().name;
  });
  for (const RegionClass group : standby_groups) {
    while (count_missing_standbys(group) < 0) {
      const RelayConnection* surplus = pool_.select_connection(
          [&](const RelayConnection& connection) {
            return !connection.is_active() && is_in_group(connection, group);
          },
          [&](const RelayConnection& connection) {
            const bool is_dead = connection.is_connected() && connection.is_silent(now);
            return std::pair(!is_dead, connection.is_accepted());
          });
      if (!surplus) break;
      pool_.close_connection(*surplus);
    }
  }
}

// Otherwise a standby's silence may be the fault of the access link. The RelayList that names the
// primary also names the other relays.
bool StandbyManager::is_primary_answering(TimePoint now) const {
  const RelayConnection& primary = *pool_.get_primary();
  return !primary.get_relay().name.empty() && primary.is_responsive(now) && !primary.is_silent(now);
}

bool StandbyManager::is_in_group(const KnownRelay& relay, RegionClass group) const {
  return pool_.get_directory().classify_region(relay) == group &&
         relay.name != pool_.get_primary()->get_relay().name;
}

bool StandbyManager::is_in_group(const RelayConnection& connection, RegionClass group) const {
  return connection.get_kind() == pool_.get_primary()->get_kind() &&
         is_in_group(connection.get_relay(), group);
}

int StandbyManager::get_target_count(RegionClass group) const {
  const int remote_count = pool_.get_directory().has_remote_relay() ? 1 : 0;
  if (group == RegionClass::Home) return standby_count - remote_count;
  if (group == RegionClass::Fallback) return remote_count;
  // A farther standby stays until the nearest other region is known and has answered.
  const bool has_fallback =
      std::ranges::any_of(pool_.get_connections(), [&](const auto& connection) {
        return connection->get_pong_count() > 0 &&
               is_in_group(*connection, RegionClass::Fallback) &&
               pool_.get_directory().has_fallback_region();
      });
  return has_fallback ? 0 : remote_count;
}

int StandbyManager::count_missing_standbys(RegionClass group) const {
  return get_target_count(group) - pool_.count_connections([&](const RelayConnection& connection) {
    return is_in_group(connection, group);
  });
}

void StandbyManager::open_standby(TimePoint now, RegionClass group) {
  const TransportKind kind = pool_.get_primary()->get_kind();
  KnownRelay* relay = pool_.get_directory().select_relay(now, kind, [&](const KnownRelay& known) {
    return !known.name.empty() && is_in_group(known, group) &&
           known.attempt_times[static_cast<std::size_t>(kind)] <= now - handshake_retry_interval &&
           std::ranges::none_of(pool_.get_connections(), [&](const auto& connection) {
             return connection->get_relay().address == known.address;
           });
  });
  if (relay) pool_.open_connection(now, *relay, kind);
}

void StandbyManager::probe_datagram_path(TimePoint now) {
  if (now < next_datagram_probe_time_) return;
  next_datagram_probe_time_ = now + datagram_probe_interval;
  KnownRelay relay = pool_.get_primary()->get_relay();
  pool_.open_connection(now, relay, options_.transport_kind);
}

}  // namespace voxcast
