#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "protocol/handshake_claim.h"

namespace voxcast {

// Lets each handshake claim serve one client once, and limits the claims of each pass.
// Thread-safe: all shards of a relay share one.
class ClaimLedger {
 public:
  // Between a claim's send_time and the relay's cluster time. Exceeds a handshake's
  // retransmissions.
  static constexpr Duration max_claim_skew = 10s;
  // In 2 * max_claim_skew. A viewer opens at most one handshake with a relay in about 500 ms.
  static constexpr std::ptrdiff_t max_claim_count = 40;

  // A client repeats its hello after a loss, a cookie or a STUN request.
  static constexpr int max_use_count = 8;

  // Requires a claim with a verified signature.
  bool redeem_claim(ClusterTime cluster_now, const ClaimFields& claim, std::uint64_t client_hash);

 private:
  using ClaimKey = std::pair<std::uint64_t, ClusterTime>;  // pass_id and send_time.

  struct Redemption {
    std::uint64_t client_hash = 0;
    int use_count = 1;
  };

  std::mutex mutex_;
  std::map<ClaimKey, Redemption> redemptions_;
  std::deque<std::pair<ClusterTime, ClaimKey>> first_uses_;  // By time.
};

}  // namespace voxcast
