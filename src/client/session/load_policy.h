#pragma once

#include "client/session/relay_pool.h"

namespace voxcast {

// True if the primary's egress barely carries the base layers, and standby has more room.
bool has_lower_load(const RelayConnection& standby, const RelayConnection& primary);

// Says how the load that relays report changes a failover. Every method but get_rank() requires a
// primary.
class LoadPolicy {
 public:
  explicit LoadPolicy(const RelayPool& pool) : pool_(pool) {}

  // Of two standbys that could end a stall, the one with the lower rank is tried first.
  int get_rank(const RelayConnection& standby) const;
  // True if a stall of stall_duration on a primary that answers is no reason to probe or try
  // standby.
  bool should_hold(const RelayConnection& standby, Duration stall_duration) const;
  // Returns how long the primary may be silent if it is more likely late than dead.
  std::optional<Duration> get_silence_timeout() const;

 private:
  const RelayPool& pool_;
};

}  // namespace voxcast
