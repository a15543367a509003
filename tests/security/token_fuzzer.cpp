#include <cstdlib>

#include "security/join_token.h"
#include "security/resume_grant_codec.h"
#include "security/tickets.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  static const auto verifier =
      *create_access_verifier(create_ticket_key_pair()->public_key_pem, create_resume_secret());
  const std::string_view token = as_string_view({data, size});
  if (std::holds_alternative<ValidTicket>(verifier->verify_ticket(token)) ||
      verifier->verify_resume_token(token) || verifier->verify_stage_proof(token) ||
      read_ticket_id(token).value_or("").size() > size) {
    std::abort();
  }
  static const std::string issuer_key = create_ticket_key_pair()->public_key_pem;
  const Result<JoinToken> join_token = parse_join_token(std::string(token));
  if (verify_join_token(std::string(token), issuer_key) ||
      (join_token && join_token->region.size() > size))
    std::abort();
  const Result<ResumeGrant> grant = parse_resume_grant({data, size});
  if (grant && *parse_resume_grant(serialize_resume_grant(*grant)) != *grant) std::abort();
  return 0;
}
