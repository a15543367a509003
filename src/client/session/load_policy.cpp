#include "client/session/load_policy.h"

namespace voxcast {
namespace {

// An overloaded relay has usually shed enough detail by then.
constexpr Duration hold_duration = 900ms;
// A relay that is starved of CPU sends in bursts, with shorter gaps than this.
constexpr Duration silence_timeout = 550ms;
// Exceeds the usual error of two estimates of capacity.
constexpr double min_load_ratio = 1.04;

bool is_overloaded(const RelayConnection& connection) {
  return connection.get_status().is_overloaded;
}

}  // namespace

bool has_lower_load(const RelayConnection& standby, const RelayConnection& primary) {
  return min_load_ratio * standby.get_load().value_or(EgressLoad{}).arrival_percent <
         primary.get_load().value_or(EgressLoad{}).departure_percent;
}

int LoadPolicy::get_rank(const RelayConnection& standby) const {
  return is_overloaded(standby) ? 1 : 0;
}

// A move between two overloaded relays only adds to their load.
bool LoadPolicy::should_hold(const RelayConnection& standby, Duration stall_duration) const {
  return is_overloaded(standby) && is_overloaded(*pool_.get_primary()) &&
         stall_duration < hold_duration && !has_lower_load(standby, *pool_.get_primary());
}

// If several relays report overload, probes and handshakes add to it.
std::optional<Duration> LoadPolicy::get_silence_timeout() const {
  if (pool_.count_connections(is_overloaded) < 2) return std::nullopt;
  return silence_timeout;
}

}  // namespace voxcast
