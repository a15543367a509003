#include "relay/viewers/stage_proof.h"

namespace voxcast {
namespace {

// Maximum age of a proof's issue_time. A relay that restarted with an empty disk has no change_time
// by which to reject an old proof.
constexpr Duration proof_lifetime = 3s;

struct ProofPayload {
  static constexpr MessageType type = MessageType::StageProof;
  StageName stage;
  StageStateVersion state;
  ClusterTime issue_time;
  static auto get_fields(auto& self) { return std::tie(self.stage, self.state, self.issue_time); }
};

// The format of StageProof::token. The signature is too long to be encoded within relay_token.
struct ProofEnvelope {
  static constexpr MessageType type = MessageType::StageProof;
  std::string signature;
  std::string relay_token;
  static auto get_fields(auto& self) { return std::tie(self.signature, self.relay_token); }
};

}  // namespace

StageProof issue_stage_proof(const AccessVerifier& verifier, ClusterTime cluster_now,
                             const ShardStage& stage) {
  const ProofEnvelope envelope{stage.state.signature.bytes,
                               verifier.issue_stage_proof(serialize_message(
                                   ProofPayload{stage.name, stage.state, cluster_now}))};
  return {std::string(as_string_view(serialize_message(envelope)))};
}

std::optional<StageStateVersion> read_later_state(const AccessVerifier& verifier,
                                                  ClusterTime cluster_now, const ShardStage& stage,
                                                  const StageProof& proof) {
  const auto envelope = parse_message<ProofEnvelope>(as_byte_span(proof.token));
  if (!envelope) return std::nullopt;
  const Result<std::string> bytes = verifier.verify_stage_proof(envelope->relay_token);
  if (!bytes) return std::nullopt;
  auto payload = parse_message<ProofPayload>(as_byte_span(*bytes));
  if (!payload || payload->stage != stage.name ||
      std::chrono::abs(cluster_now - payload->issue_time) > proof_lifetime ||
      payload->state.change_time <= stage.state.change_time) {
    return std::nullopt;
  }
  payload->state.signature = {envelope->signature};
  return payload->state;
}

}  // namespace voxcast
