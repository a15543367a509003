#include "relay/viewers/stage_proof.h"

#include "control/log/stage_log.h"

namespace voxcast {
namespace {

// A viewer cannot keep a command that the cluster has lost, and present it later.
constexpr Duration proof_lifetime = 3s;
// With the relay's token, a longer command would not fit a datagram.
constexpr std::size_t max_entry_size = 950;

struct ProofPayload {
  static constexpr MessageType type = MessageType::StageProof;
  StageName stage;
  StageCommandId command_id = 0;
  ClusterTime issue_time;
  static auto get_fields(auto& self) {
    return std::tie(self.stage, self.command_id, self.issue_time);
  }
};

// The format of StageProof::token. The command is too long to be encoded within relay_token.
struct ProofEnvelope {
  StageEntry entry;
  std::string relay_token;
  static auto get_fields(auto& self) { return std::tie(self.entry, self.relay_token); }
};

}  // namespace

StageProof issue_stage_proof(const AccessVerifier& verifier, ClusterTime cluster_now,
                             const ShardStage& stage) {
  const StageEntry* entry = get_stage_log(stage.state.log).find_command_in_force();
  if (entry == nullptr || serialize_fields(*entry).size() > max_entry_size) return {};
  const Bytes payload = serialize_message(ProofPayload{stage.name, entry->id, cluster_now});
  return {serialize_fields(ProofEnvelope{*entry, verifier.issue_stage_proof(payload)})};
}

std::optional<CommandBatch> read_unknown_command(const AccessVerifier& verifier,
                                                 ClusterTime cluster_now, const ShardStage& stage,
                                                 const StageProof& proof) {
  const auto envelope = parse_fields<ProofEnvelope>(proof.token);
  if (!envelope || get_stage_log(stage.state.log).find_entry(envelope->entry.id) != nullptr)
    return std::nullopt;
  const Result<std::string> bytes = verifier.verify_stage_proof(envelope->relay_token);
  if (!bytes) return std::nullopt;
  const auto payload = parse_message<ProofPayload>(as_byte_span(*bytes));
  if (!payload || payload->stage != stage.name || payload->command_id != envelope->entry.id ||
      std::chrono::abs(cluster_now - payload->issue_time) > proof_lifetime) {
    return std::nullopt;
  }
  return make_stage_batch(stage.name, envelope->entry);
}

}  // namespace voxcast
