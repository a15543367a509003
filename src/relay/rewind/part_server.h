#pragma once

#include <cstdint>

#include "relay/rewind/part_cache.h"
#include "transport/transport.h"

namespace voxcast {

// What a thread of a relay has to spare for time-shifted viewers.
struct SpareCapacity {
  std::size_t viewer_count = 0;      // Time-shifted.
  double cpu_load = 0;               // Of the whole thread, on the scale of RelayLoad.
  double egress_mbps = 0;            // The thread's share, less what live viewers can use.
  bool is_shedding = false;          // Live viewers get less than they can use.
  double machine_rate_cap_mbps = 0;  // Of each live viewer, on a saturated machine; 0 for none.
};

// What a PartServer keeps for one session.
struct PartAllowance {
  double rate_cap_mbps = 0;                 // Of the stage or the ticket; 0 for none.
  TimePoint limit_time = TimePoint::min();  // Until then, earlier answers use up the rate.
  std::uint64_t sent_size = 0;              // On the wire, since the connection was opened.
};

// Answers the PartRequests of one thread's viewers. They get detail only from the CPU and the
// egress that live viewers leave. Heads fit the rate that admission reserves, and always flow (P5).
class PartServer {
 public:
  static constexpr double max_rate_mbps = 200;  // Of one viewer.

  // Without a cache, every request is refused as Disabled.
  PartServer(Transport& transport, PartCache* cache) : transport_(transport), cache_(cache) {}

  // A viewer that is not time-shifted gets only the timeline.
  void serve_request(TimePoint now, ConnectionId connection, const PartRequest& request,
                     const std::shared_ptr<const Membership>& membership, const StageName& stage,
                     bool is_time_shifted, PartAllowance& allowance);
  // Call about every 100 ms. Returns the bytes that were sent since the last call.
  std::uint64_t update_rate_limit(TimePoint now, const SpareCapacity& capacity);

  double get_rate_limit_mbps() const { return rate_limit_mbps_; }
  double get_egress_mbps() const { return egress_mbps_; }

 private:
  std::size_t send_fragments(ConnectionId connection, const PartRequest& request,
                             const CachedPart& part);

  Transport& transport_;
  PartCache* cache_;
  double rate_limit_mbps_ = max_rate_mbps;  // For each viewer.
  double egress_mbps_ = 0;                  // Smoothed.
  std::uint64_t sent_size_ = 0;
  TimePoint update_time_;
  Bytes header_;
};

}  // namespace voxcast
