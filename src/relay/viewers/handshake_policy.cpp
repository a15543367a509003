#include "relay/viewers/handshake_policy.h"

#include "relay/viewers/join_policy.h"
#include "security/handshake_proof.h"

namespace voxcast {

HandshakePolicy::HandshakePolicy(Transport& transport, const AccessVerifier& verifier,
                                 ClaimLedger& ledger, CpuGovernor& cpu,
                                 const ShardConfiguration& configuration,
                                 const NodeName& relay_name)
    : verifier_(verifier),
      ledger_(ledger),
      cpu_(cpu),
      configuration_(configuration),
      relay_name_hash_(hash_relay_name(relay_name)) {
  transport.set_handshake_classifier(*this);
}

// The id travels unencrypted. As a keyed hash, it reveals no ticket, and no viewer can choose it.
HandshakePass HandshakePolicy::issue_pass(const ResumeGrant& grant) const {
  const std::string hash =
      verifier_.derive_secret("pass-id:" + std::to_string(grant.viewer_id) + ":" + grant.ticket.id);
  const auto id = ByteReader(as_byte_span(hash)).read<std::uint64_t>();
  const ClusterTime expiry_time = grant.admission_time + JoinPolicy::resume_token_lifetime;
  return {id, expiry_time, derive_key(id, expiry_time)};
}

std::optional<HandshakePriority> HandshakePolicy::classify_handshake(TimePoint now, ByteSpan proof,
                                                                     std::uint64_t client_hash) {
  const HandshakePriority priority = verify_proof(now, proof, client_hash);
  if (priority != HandshakePriority::Urgent && !cpu_.admit_hello(now)) return std::nullopt;
  return priority;
}

std::string HandshakePolicy::derive_key(std::uint64_t pass_id, ClusterTime expiry_time) const {
  return verifier_.derive_secret("pass-key:" + std::to_string(pass_id) + ":" +
                                 std::to_string(expiry_time.time_since_epoch().count()));
}

HandshakePriority HandshakePolicy::verify_proof(TimePoint now, ByteSpan proof,
                                                std::uint64_t client_hash) {
  const std::optional<ClaimFields> claim = parse_claim(get_handshake_claim(proof));
  if (!claim || !configuration_.clock) return HandshakePriority::Ordinary;
  const ClusterTime cluster_now = configuration_.clock->get_cluster_time(now);
  if (cluster_now >= claim->pass_expiry_time ||
      (claim->relay_name_hash != 0 && claim->relay_name_hash != relay_name_hash_) ||
      !verify_handshake_proof(proof, derive_key(claim->pass_id, claim->pass_expiry_time)) ||
      !ledger_.redeem_claim(cluster_now, *claim, client_hash)) {
    return HandshakePriority::Ordinary;
  }
  ++proven_hello_count_;
  return claim->is_urgent ? HandshakePriority::Urgent : HandshakePriority::Standby;
}

}  // namespace voxcast
