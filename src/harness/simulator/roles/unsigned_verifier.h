#pragma once

#include "security/access_verifier.h"

namespace voxcast::simulation {

// Tickets and resume tokens of the real sizes, without signatures. A ticket allows every stage.
class UnsignedVerifier : public AccessVerifier {
 public:
  static std::string issue_ticket(const std::string& ticket_id);

  TicketVerdict verify_ticket(std::string_view token) const override;
  std::string issue_resume_token(const ResumeGrant& grant) const override;
  Result<ResumeGrant> verify_resume_token(std::string_view token) const override;
  std::string issue_stage_proof(ByteSpan payload) const override;
  Result<std::string> verify_stage_proof(std::string_view token) const override;
  std::string derive_secret(std::string_view context) const override;
};

}  // namespace voxcast::simulation
