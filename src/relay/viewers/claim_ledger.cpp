#include "relay/viewers/claim_ledger.h"

namespace voxcast {

bool ClaimLedger::redeem_claim(ClusterTime cluster_now, const ClaimFields& claim,
                               std::uint64_t client_hash) {
  if (std::chrono::abs(claim.send_time - cluster_now) > max_claim_skew) return false;
  const std::scoped_lock lock(mutex_);
  while (!first_uses_.empty() && first_uses_.front().first < cluster_now - 2 * max_claim_skew) {
    redemptions_.erase(first_uses_.front().second);
    first_uses_.pop_front();
  }
  const ClaimKey key(claim.pass_id, claim.send_time);
  if (const auto entry = redemptions_.find(key); entry != redemptions_.end())
    return entry->second.client_hash == client_hash && ++entry->second.use_count <= max_use_count;
  if (std::distance(redemptions_.lower_bound({claim.pass_id, ClusterTime::min()}),
                    redemptions_.upper_bound({claim.pass_id, ClusterTime::max()})) >=
      max_claim_count) {
    return false;
  }
  redemptions_.emplace(key, Redemption{client_hash});
  first_uses_.emplace_back(cluster_now, key);
  return true;
}

}  // namespace voxcast
