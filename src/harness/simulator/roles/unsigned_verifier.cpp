#include "harness/simulator/roles/unsigned_verifier.h"

#include "core/random.h"
#include "security/resume_grant_codec.h"

namespace voxcast::simulation {
namespace {

constexpr std::size_t token_size = 240;
constexpr std::chrono::days ticket_lifetime{365};

std::string write_token(std::string_view type, const ResumeGrant& grant) {
  std::string token = std::string(type).append(as_string_view(serialize_resume_grant(grant)));
  token.resize(token_size);
  return token;
}

Result<ResumeGrant> read_token(std::string_view type, std::string_view token) {
  if (!token.starts_with(type)) {
    return make_error(ErrorCode::PermissionDenied, "expected a " + std::string(type));
  }
  return parse_resume_grant(as_byte_span(token.substr(type.size())));
}

}  // namespace

std::string UnsignedVerifier::issue_ticket(const std::string& ticket_id) {
  return write_token("ticket", {.ticket = {.id = ticket_id, .stages = {StageName(any_stage)}}});
}

TicketVerdict UnsignedVerifier::verify_ticket(std::string_view token) const {
  const Result<ResumeGrant> grant = read_token("ticket", token);
  if (!grant) return TicketFault::Malformed;
  return ValidTicket{grant->ticket, ticket_lifetime};
}

std::string UnsignedVerifier::issue_resume_token(const ResumeGrant& grant) const {
  return write_token("resume token", grant);
}

Result<ResumeGrant> UnsignedVerifier::verify_resume_token(std::string_view token) const {
  return read_token("resume token", token);
}

std::string UnsignedVerifier::issue_stage_proof(ByteSpan payload) const {
  return std::string(as_string_view(payload));
}

Result<std::string> UnsignedVerifier::verify_stage_proof(std::string_view token) const {
  return std::string(token);
}

std::string UnsignedVerifier::derive_secret(std::string_view context) const {
  Random random = Random(0).derive_stream(context);
  std::string secret(derived_secret_size, 0);
  for (char& byte : secret) byte = static_cast<char>(random.draw_bits());
  return secret;
}

}  // namespace voxcast::simulation
