#include "relay/viewers/handshake_policy.h"

#include <gtest/gtest.h>

#include "client/session/claim_writer.h"
#include "relay/viewers/join_policy.h"
#include "security/handshake_proof.h"
#include "security/tickets.h"

namespace voxcast {
namespace {

using enum HandshakePriority;

struct HandshakePolicyTest : testing::Test, Transport {
  HandshakePolicyTest() { writer.set_pass(policy.issue_pass(grant)); }

  static std::unique_ptr<AccessVerifier> create_verifier() {
    return *create_access_verifier(create_ticket_key_pair()->public_key_pem,
                                   create_resume_secret());
  }

  Bytes make_proof(bool is_urgent = true, std::uint64_t name_hash = hash_relay_name("relay")) {
    writer.update_state(now, configuration.clock->get_cluster_time(now), is_urgent);
    const HandshakeClaim claim = writer.make_claim(now, name_hash);
    return make_handshake_proof(claim.text, claim.key);
  }
  std::optional<HandshakePriority> classify_proof(ByteSpan proof, std::uint64_t client_hash = 1) {
    return policy.classify_handshake(now, proof, client_hash);
  }

  ConnectionId open_connection(TimePoint, const Address&, TransportKind, Role) override {
    return 0;
  }
  void send_message(ConnectionId, std::span<const ByteSpan>) override {}
  void close_connection(ConnectionId) override {}
  std::size_t get_queued_size(ConnectionId) const override { return 0; }

  TimePoint now{500'000h};
  std::unique_ptr<AccessVerifier> verifier = create_verifier();
  ClaimLedger ledger;
  CpuGovernor cpu;
  ShardConfiguration configuration{.clock = TimebaseClock()};
  HandshakePolicy policy{*this, *verifier, ledger, cpu, configuration, "relay"};
  ResumeGrant grant{.ticket = {.id = "ticket"},
                    .viewer_id = 5,
                    .admission_time = configuration.clock->get_cluster_time(now)};
  ClaimWriter writer;
};

TEST_F(HandshakePolicyTest, SaturatedThreadServesOnlyUrgentProofs) {
  EXPECT_LE(make_proof().size(), max_handshake_proof_size);
  EXPECT_EQ(classify_proof(make_proof(false)), Standby);
  EXPECT_EQ(classify_proof({}), Ordinary);
  for (Duration busy_time = 0ms; busy_time <= 150ms; busy_time += 50ms)
    cpu.add_sample(now += 50ms, {.busy_time = busy_time, .cpu_time = busy_time});
  EXPECT_EQ(classify_proof(make_proof()), Urgent);
  EXPECT_EQ(classify_proof(make_proof(true, 0)), Urgent);
  EXPECT_EQ(classify_proof(make_proof(false)), std::nullopt);
  EXPECT_EQ(classify_proof({}), std::nullopt);
}

TEST_F(HandshakePolicyTest, ReplayGainsNothingAndCostsTheOwnerNothing) {
  const Bytes proof = make_proof();
  EXPECT_EQ(classify_proof(proof), Urgent);
  HandshakePolicy other_thread(*this, *verifier, ledger, cpu, configuration, "relay");
  for (int count = 0; count < 100; ++count)
    EXPECT_EQ(other_thread.classify_handshake(now, proof, 2), Ordinary);
  EXPECT_EQ(classify_proof(proof), Urgent);
  EXPECT_EQ(classify_proof(make_proof(), 3), Urgent);

  ClaimLedger other_ledger;
  HandshakePolicy other_relay(*this, *verifier, other_ledger, cpu, configuration, "other");
  EXPECT_EQ(other_relay.classify_handshake(now, proof, 2), Ordinary);
  for (int count = 0; count < 30; ++count) {
    now += 1s;
    EXPECT_EQ(classify_proof(make_proof(), 3), Urgent);  // Also expires the ledger's entries.
    EXPECT_EQ(classify_proof(proof, 2), Ordinary);
  }
}

TEST_F(HandshakePolicyTest, RejectsEveryChangedBitAndEveryTruncation) {
  const Bytes proof = make_proof(false);
  for (std::size_t bit_index = 0; bit_index < 8 * proof.size(); ++bit_index) {
    Bytes changed = proof;
    changed[bit_index / 8] ^= 1 << bit_index % 8;
    EXPECT_EQ(classify_proof(changed), Ordinary) << bit_index;
    EXPECT_EQ(classify_proof(Bytes(proof.begin(), proof.begin() + bit_index / 8)), Ordinary);
  }
  EXPECT_EQ(classify_proof(proof), Standby);
}

TEST_F(HandshakePolicyTest, RejectsAnExpiredPassAndOneOfAnotherCluster) {
  const auto other_verifier = create_verifier();
  HandshakePolicy other_cluster(*this, *other_verifier, ledger, cpu, configuration, "relay");
  EXPECT_EQ(other_cluster.classify_handshake(now, make_proof(), 1), Ordinary);
  now += JoinPolicy::resume_token_lifetime;
  EXPECT_EQ(classify_proof(make_proof()), Ordinary);
}

TEST_F(HandshakePolicyTest, LimitsTheUsesOfAProofAndTheProofsOfAPass) {
  const Bytes proof = make_proof();
  int use_count = 0;
  while (use_count < 1000 && classify_proof(proof) == Urgent) ++use_count;
  EXPECT_EQ(use_count, ClaimLedger::max_use_count);
  int proof_count = 1;
  while (proof_count < 1000 && classify_proof(make_proof()) == Urgent) ++proof_count;
  EXPECT_EQ(proof_count, ClaimLedger::max_claim_count);
  ++grant.viewer_id;
  writer.set_pass(policy.issue_pass(grant));
  EXPECT_EQ(classify_proof(make_proof()), Urgent);
}

}  // namespace
}  // namespace voxcast
