#include "security/tickets.h"

#include <gmock/gmock.h>

#include <jwt/jwt.hpp>

#include "security/resume_grant_codec.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

struct TicketsTest : testing::Test {
  Result<std::string> issue_for(const Ticket& claims, Duration lifetime = 1h) const {
    return issue_ticket(keys.private_key_pem, claims, std::chrono::system_clock::now() + lifetime);
  }

  // Signs like a shop would: valid claims, changed by a JSON merge patch.
  static std::string sign_claims(const char* patch, const char* algorithm, const std::string& key) {
    auto claims =
        nlohmann::json::parse(R"({"jti": "order-7", "exp": 9e9, "stages": ["*"], "iss": "shop"})");
    claims.merge_patch(nlohmann::json::parse(patch));
    jwt::jwt_object object{jwt::params::algorithm(algorithm), jwt::params::secret(key)};
    for (const auto& [name, value] : claims.items()) object.add_claim(name, value);
    return object.signature();
  }

  std::string sign_patched_claims(const std::string& patch) const {
    return sign_claims(patch.c_str(), "ES256", keys.private_key_pem);
  }

  Ticket read_claims(const std::string& token) const {
    return std::get<ValidTicket>(verifier->verify_ticket(token)).ticket;
  }

  std::optional<TicketFault> find_fault(const std::string& token) const {
    const TicketVerdict verdict = verifier->verify_ticket(token);
    if (const auto* fault = std::get_if<TicketFault>(&verdict)) return *fault;
    return std::nullopt;
  }

  TicketKeyPair keys = *create_ticket_key_pair();
  std::string secret = create_resume_secret();
  std::unique_ptr<AccessVerifier> verifier = *create_access_verifier(keys.public_key_pem, secret);
  Ticket ticket{"order-7", {"main", "Bühne \"2\""}, true, 3, 2345};
  ResumeGrant grant{ticket, 42, ClusterTime(123s), ClusterTime(124s), ClusterTime(125s)};
};

TEST_F(TicketsTest, KeepsItsClaims) {
  EXPECT_EQ(read_claims(*issue_for(ticket)), ticket);
  EXPECT_EQ(read_ticket_id(*issue_for(ticket)), ticket.id);
  EXPECT_FALSE(read_ticket_id("order.7.a"));
  EXPECT_TRUE(ticket.allows_stage("main"));
  EXPECT_FALSE(ticket.allows_stage("side"));
  EXPECT_TRUE(read_claims(sign_patched_claims("{}")).allows_stage("side"));
  EXPECT_EQ(read_claims(sign_patched_claims(R"({"exp": 1e300})")),
            (Ticket{"order-7", {"*"}, false, 1}));
  const auto valid = std::get<ValidTicket>(verifier->verify_ticket(*issue_for(ticket)));
  EXPECT_NEAR(to_seconds(valid.remaining_lifetime), 3600, 60);
}

TEST_F(TicketsTest, TicketsWithoutAnIdGetDistinctOnes) {
  ticket.id.clear();
  EXPECT_NE(read_claims(*issue_for(ticket)).id, read_claims(*issue_for(ticket)).id);
}

TEST_F(TicketsTest, NamesTheFaultOfATicket) {
  EXPECT_EQ(find_fault(*issue_for(ticket, -1s)), TicketFault::Expired);
  EXPECT_EQ(find_fault(sign_patched_claims(R"({"exp": -1})")), TicketFault::Expired);
  EXPECT_EQ(find_fault(std::string(1236, 'a')), TicketFault::TooLong);
  for (const char* token : {"", "not.a.ticket"})
    EXPECT_EQ(find_fault(token), TicketFault::Malformed);
  for (const char* patch :
       {R"({"exp": null})", R"({"exp": "never"})", R"({"jti": null})", R"({"jti": ""})",
        R"({"stages": []})", R"({"stages": "main"})", R"({"crew": "false"})", R"({"seats": 0})",
        R"({"seats": 1.5})", R"({"seats": 1e10})", R"({"aud": 1})", R"({"max_mbps": 0})",
        R"({"max_mbps": "5"})", R"({"max_mbps": true})"}) {
    EXPECT_EQ(find_fault(sign_patched_claims(patch)), TicketFault::Malformed) << patch;
  }
}

TEST_F(TicketsTest, ToleratesAShopClockThatIsAhead) {
  const auto find_fault_with_skew = [&](int skew_s) {
    return find_fault(
        sign_patched_claims(nlohmann::json{{"nbf", std::time(nullptr) + skew_s}}.dump()));
  };
  EXPECT_EQ(find_fault_with_skew(55), std::nullopt);
  EXPECT_EQ(find_fault_with_skew(600), TicketFault::NotYetValid);
}

TEST_F(TicketsTest, ChecksTheAudienceIfPresent) {
  EXPECT_EQ(find_fault(sign_patched_claims(R"({"aud": "north"})")), TicketFault::WrongAudience);
  verifier = *create_access_verifier(keys.public_key_pem, secret, "north");
  for (const char* patch : {"{}", R"({"aud": "north"})", R"({"aud": ["south", "north"]})"})
    EXPECT_EQ(find_fault(sign_patched_claims(patch)), std::nullopt) << patch;
  for (const char* patch : {R"({"aud": "North"})", R"({"aud": ["south"]})", R"({"aud": []})"})
    EXPECT_EQ(find_fault(sign_patched_claims(patch)), TicketFault::WrongAudience) << patch;
}

TEST_F(TicketsTest, AcceptsEveryKeyOfTheFile) {
  const TicketKeyPair next_keys = *create_ticket_key_pair();
  const std::string both_keys =
      "\xEF\xBB\xBF" + keys.public_key_pem + "# Next season\r\n" + next_keys.public_key_pem;
  verifier = *create_access_verifier(both_keys, secret);
  for (const std::string& key : {keys.private_key_pem, next_keys.private_key_pem})
    EXPECT_EQ(find_fault(sign_claims("{}", "ES256", key)), std::nullopt);
  EXPECT_THAT(
      create_access_verifier(both_keys.substr(0, both_keys.size() - 40), secret).error().message,
      HasSubstr("ticket public key 2"));
}

TEST_F(TicketsTest, RefusesAnotherKeyOrAlgorithm) {
  EXPECT_EQ(find_fault(sign_claims("{}", "ES256", create_ticket_key_pair()->private_key_pem)),
            TicketFault::InvalidSignature);
  EXPECT_TRUE(find_fault(sign_claims("{}", "HS256", keys.public_key_pem)));
  EXPECT_TRUE(find_fault(sign_claims("{}", "none", "")));
  EXPECT_FALSE(create_access_verifier(keys.private_key_pem, secret));
}

TEST_F(TicketsTest, StageProofCannotBeAlteredOrExchangedWithAResumeToken) {
  std::string proof = verifier->issue_stage_proof(serialize_resume_grant(grant));
  EXPECT_EQ(*verifier->verify_stage_proof(proof), as_string_view(serialize_resume_grant(grant)));
  EXPECT_FALSE(verifier->verify_resume_token(proof));
  EXPECT_FALSE(verifier->verify_stage_proof(verifier->issue_resume_token(grant)));
  ++proof[0];
  EXPECT_FALSE(verifier->verify_stage_proof(proof));
}

TEST_F(TicketsTest, RefusesEveryAlteredOrTruncatedTokenWithoutQuotingIt) {
  for (const std::string& token : {*issue_for(ticket), verifier->issue_resume_token(grant)}) {
    // The last character is skipped, because base64 ignores its low bits.
    for (std::size_t index = 0; index + 1 < token.size(); ++index) {
      std::string altered = token, non_ascii = token;
      altered[index] = token[index] == 'A' ? 'B' : 'A';
      non_ascii[index] = '\x80';
      for (const std::string& invalid : {altered, non_ascii, token.substr(0, index)}) {
        ASSERT_FALSE(verifier->verify_resume_token(invalid));
        ASSERT_TRUE(find_fault(invalid));
        ASSERT_THAT(verifier->verify_resume_token(invalid).error().message,
                    Not(HasSubstr(token.substr(20, 12))));
      }
    }
  }
}

TEST_F(TicketsTest, ResumeTokenIsValidOnlyOnRelaysWithTheSameSecret) {
  const std::string token = verifier->issue_resume_token(grant);
  const auto sibling =
      *create_access_verifier(keys.public_key_pem, "\xEF\xBB\xBF" + secret + "\r\n");
  EXPECT_EQ(*sibling->verify_resume_token(token), grant);
  EXPECT_FALSE((*create_access_verifier(keys.public_key_pem, create_resume_secret()))
                   ->verify_resume_token(token));
  EXPECT_TRUE(find_fault(token));
  EXPECT_FALSE(verifier->verify_resume_token(*issue_for(ticket)));
  EXPECT_FALSE(create_access_verifier(keys.public_key_pem, "short"));
}

TEST_F(TicketsTest, LargestTicketAndItsResumeTokenFitTheSizeLimit) {
  for (; issue_for(ticket); ticket.stages.emplace_back(20, 'a')) {
    EXPECT_LE(verifier->issue_resume_token({ticket}).size(), max_token_size);
  }
  EXPECT_EQ(issue_for(ticket).error().code, ErrorCode::LimitExceeded);
}

}  // namespace
}  // namespace voxcast
