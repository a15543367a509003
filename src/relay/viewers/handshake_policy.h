#pragma once

#include "relay/shard_messages.h"
#include "relay/viewers/claim_ledger.h"
#include "relay/viewers/cpu_governor.h"
#include "security/access_verifier.h"

namespace voxcast {

// Issues admitted viewers their passes, and ranks the handshakes of one thread by the proofs that
// viewers make with them. A proof costs two HMACs to verify.
class HandshakePolicy : public HandshakeClassifier {
 public:
  // Becomes the classifier of transport. Reads the current clock from configuration.
  HandshakePolicy(Transport& transport, const AccessVerifier& verifier, ClaimLedger& ledger,
                  CpuGovernor& cpu, const ShardConfiguration& configuration,
                  const NodeName& relay_name);

  // The pass expires with the resume token of grant.
  HandshakePass issue_pass(const ResumeGrant& grant) const;
  std::optional<HandshakePriority> classify_handshake(TimePoint now, ByteSpan proof,
                                                      std::uint64_t client_hash) override;
  std::uint64_t get_proven_hello_count() const { return proven_hello_count_; }

 private:
  std::string derive_key(std::uint64_t pass_id, ClusterTime expiry_time) const;
  HandshakePriority verify_proof(TimePoint now, ByteSpan proof, std::uint64_t client_hash);

  const AccessVerifier& verifier_;
  ClaimLedger& ledger_;
  CpuGovernor& cpu_;
  const ShardConfiguration& configuration_;
  std::uint64_t relay_name_hash_;
  std::uint64_t proven_hello_count_ = 0;
};

}  // namespace voxcast
