#include "relay/viewers/join_policy.h"

namespace voxcast {
namespace {

// Bounds the signature checks that one handshake can cause.
constexpr int max_failed_verification_count = 4;
constexpr Duration mean_retry_delay = 1s;
// A starting relay is ready within a few round trips, and may be the only one alive.
constexpr Duration mean_startup_retry_delay = 100ms;

const ShardStage* find_requested_stage(const ShardConfiguration& configuration,
                                       const StageName& name, const Ticket& ticket) {
  const ShardStage* ended_stage = nullptr;
  for (const ShardStage& stage : configuration.stages) {
    if (name.empty() ? !ticket.allows_stage(stage.name) : stage.name != name) continue;
    if (stage.state.state != StageState::Ended) return &stage;
    if (ended_stage == nullptr) ended_stage = &stage;
  }
  return ended_stage;
}

}  // namespace

JoinDecision JoinPolicy::decide_join(TimePoint now, const ShardConfiguration& configuration,
                                     const JoinRequest& request, ViewerAccess& access) {
  // A draining relay still serves its own sessions, which may be returning to standby.
  if (!configuration.clock ||
      (configuration.is_draining && !(request.is_standby && access.reservation_id != 0))) {
    return {JoinResult::Unavailable};
  }
  if (!verify_credentials(configuration.clock->get_cluster_time(now), request, access)) {
    return {JoinResult::InvalidTicket};
  }
  const Ticket& ticket = *access.ticket;
  if (!request.stage.empty() && !ticket.allows_stage(request.stage)) {
    return {JoinResult::StageNotAllowed};
  }
  const ShardStage* stage = find_requested_stage(configuration, request.stage, ticket);
  if (stage == nullptr) return {JoinResult::UnknownStage};

  const AdmissionDecision decision =
      budget_.reserve_session({.ticket_id = ticket.id,
                               .viewer_id = access.viewer_id,
                               .is_standby = request.is_standby,
                               .was_admitted = access.was_admitted,
                               .allows_redirect = request.allows_redirect,
                               .base_layer_cap_mbps = stage->base_layer_cap_mbps,
                               .replaced_id = access.reservation_id});
  if (is_refusal(decision.result)) return {decision.result};
  access.reservation_id = decision.reservation_id;
  if (decision.result == JoinResult::Admitted && !access.was_admitted) {
    access.was_admitted = true;
    access.grant_expiry_time = configuration.clock->get_cluster_time(now) + resume_token_lifetime;
  }
  return {decision.result, stage->id};
}

std::string JoinPolicy::issue_resume_token(const ViewerAccess& access) const {
  return verifier_.issue_resume_token({*access.ticket, access.viewer_id, access.grant_expiry_time});
}

Duration JoinPolicy::draw_retry_delay(const ShardConfiguration& configuration) {
  const Duration mean_delay = configuration.clock ? mean_retry_delay : mean_startup_retry_delay;
  return from_seconds(to_seconds(mean_delay) * random_.draw_uniform(0.75, 1.25));
}

bool JoinPolicy::should_redirect(JoinResult result, const JoinRequest& request,
                                 const ViewerAccess& access) const {
  // A viewer that is failing over tries several relays at once. A redirect, which may name a dead
  // relay, would make it wait for one.
  if (access.was_admitted || !request.resume_token.empty()) return false;
  return result == JoinResult::Redirected || result == JoinResult::Unavailable ||
         (result == JoinResult::Full && !budget_.is_cluster_full());
}

bool JoinPolicy::verify_credentials(ClusterTime cluster_now, const JoinRequest& request,
                                    ViewerAccess& access) {
  if (access.was_admitted || access.failed_verification_count >= max_failed_verification_count) {
    return access.ticket.has_value();
  }
  if (!request.resume_token.empty()) {
    Result<ResumeGrant> grant = verifier_.verify_resume_token(request.resume_token);
    if (grant && cluster_now < grant->expiry_time) {
      access.ticket = std::move(grant->ticket);
      access.viewer_id = grant->viewer_id;
      access.was_admitted = true;
      access.grant_expiry_time = grant->expiry_time;
      return true;
    }
    ++access.failed_verification_count;
  }
  if (!access.ticket && !request.ticket.empty()) {
    if (Result<Ticket> ticket = verifier_.verify_ticket(request.ticket)) {
      access.ticket = *std::move(ticket);
      access.viewer_id = random_.draw_bits();
    } else {
      ++access.failed_verification_count;
    }
  }
  return access.ticket.has_value();
}

}  // namespace voxcast
