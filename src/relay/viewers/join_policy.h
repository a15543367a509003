#pragma once

#include "core/random.h"
#include "relay/shard_messages.h"
#include "relay/viewers/admission_budget.h"
#include "security/access_verifier.h"

namespace voxcast {

// What a thread's CPU permits for a new viewer.
enum class CpuRoom : std::uint8_t {
  Ample,
  Scarce,  // Another relay probably has more, so the viewer is redirected if it allows that.
  None,
};

// What one connection has proved and holds.
struct ViewerAccess {
  std::optional<ResumeGrant> grant;  // From a valid ticket or resume token.
  bool was_admitted = false;         // By this relay, or by another according to a resume token.
  std::optional<ResumeGrant> expired_grant;  // From a resume token; a valid ticket renews it.
  JoinResult verification_failure = JoinResult::TicketMalformed;  // Why there is no grant.
  int failed_verification_count = 0;
  ReservationId reservation_id = 0;
  // The stages whose media the connection has had, and until when; no_timeout for the current one.
  std::map<StageId, TimePoint> stage_end_times;
};

struct JoinDecision {
  JoinResult result = JoinResult::InvalidTicket;
  StageId stage_id = 0;  // 0 in a refusal.
};

// Decides JoinRequests: credentials, then the stage, then capacity.
class JoinPolicy {
 public:
  // Outlasts any show. After it, a viewer must also present its ticket.
  static constexpr Duration resume_token_lifetime = 12h;

  JoinPolicy(const AccessVerifier& verifier, AdmissionBudget& budget, Random random)
      : verifier_(verifier), budget_(budget), random_(random) {}

  // A refusal leaves access.reservation_id as it was.
  JoinDecision decide_join(TimePoint now, const ShardConfiguration& configuration,
                           const JoinRequest& request, ViewerAccess& access,
                           CpuRoom cpu_room = CpuRoom::Ample);
  // Returns why the holder of grant may no longer watch stage, which is nullptr if unknown.
  std::optional<JoinResult> find_denial_cause(TimePoint now,
                                              const ShardConfiguration& configuration,
                                              const ResumeGrant& grant,
                                              const ShardStage* stage) const;
  // Requires access.was_admitted.
  std::string issue_resume_token(const ViewerAccess& access) const;
  // Random, so that refused viewers do not return together, and longer for a crowd.
  Duration draw_retry_delay(TimePoint now, const ShardConfiguration& configuration);
  // True if a temporary refusal should name another relay.
  bool should_redirect(JoinResult result, const JoinRequest& request,
                       const ViewerAccess& access) const;

 private:
  void verify_credentials(ClusterTime cluster_now, const JoinRequest& request,
                          ViewerAccess& access);

  const AccessVerifier& verifier_;
  AdmissionBudget& budget_;
  Random random_;
  TimePoint last_retry_time_ = TimePoint::min();  // Of all refused viewers, at retry_spacing.
};

}  // namespace voxcast
