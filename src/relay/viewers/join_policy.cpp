#include "relay/viewers/join_policy.h"

#include "control/log/revocation_set.h"

#include "core/display_timing.h"

namespace voxcast {
namespace {

// Bounds the signature checks that one handshake can cause.
constexpr int max_failed_verification_count = 4;
constexpr Duration mean_retry_delay = 1s;
// A retry costs about one more handshake, so a thread asks a crowd for at most 200 a second. The
// longest delay ends before the refused session expires.
constexpr Duration retry_spacing = 5ms;
constexpr Duration max_retry_delay = 8s;
// A starting relay is ready within a few round trips, and may be the only one alive.
constexpr Duration mean_startup_retry_delay = 100ms;
// A viewer that has not had the answer to a switch may return to its stage, as after a refusal.
constexpr Duration max_switch_duration = 15s;
// Keeps a resume token within max_token_size.
constexpr std::size_t max_show_id_count = 32;

JoinResult convert_fault(TicketFault fault) {
  switch (fault) {
    case TicketFault::Malformed:
      return JoinResult::TicketMalformed;
    case TicketFault::TooLong:
      return JoinResult::TicketTooLong;
    case TicketFault::WrongAudience:
      return JoinResult::WrongAudience;
    case TicketFault::NotYetValid:
      return JoinResult::TicketNotYetValid;
    case TicketFault::Expired:
      return JoinResult::TicketExpired;
    default:
      return JoinResult::InvalidTicket;
  }
}

bool is_revoked(const ShardConfiguration& configuration, const ResumeGrant& grant) {
  return configuration.revocations != nullptr &&
         configuration.revocations->refuses_ticket(grant.ticket.id, grant.ticket_expiry_unix_time);
}

// An expired ticket covers the show in which it expired, or the one that its viewer was waiting
// for.
bool has_access_expired(ClusterTime cluster_now, const ResumeGrant& grant,
                        const StageStateVersion& stage) {
  if (cluster_now < grant.ticket_expiry_time) return false;
  if (stage.state == StageState::Ended ||
      cluster_now >= grant.admission_time + JoinPolicy::resume_token_lifetime) {
    return true;
  }
  const ShowBoundary& show = stage.show;
  const bool was_valid_in_show =
      show.has_started() &&
      (show.start_wall_time ? *show.start_wall_time < grant.ticket_expiry_unix_time
                            : show.start_time < grant.ticket_expiry_time);
  const bool was_admitted_to_show =
      show.show_id != 0
          ? std::ranges::count(grant.show_ids, static_cast<std::uint32_t>(show.show_id)) > 0
          : show.end_time <= grant.admission_time;
  return !was_admitted_to_show && !was_valid_in_show;
}

std::vector<std::uint32_t> list_show_ids(const ShardConfiguration& configuration,
                                         const Ticket& ticket) {
  std::vector<std::uint32_t> ids;
  for (const ShardStage& stage : configuration.stages) {
    if (stage.state.show.show_id != 0 && ticket.allows_stage(stage.name) &&
        ids.size() < max_show_id_count)
      ids.push_back(static_cast<std::uint32_t>(stage.state.show.show_id));
  }
  return ids;
}

const ShardStage* find_requested_stage(ClusterTime cluster_now,
                                       const ShardConfiguration& configuration,
                                       const StageName& name, const ResumeGrant& grant) {
  const ShardStage* ended_stage = nullptr;
  for (const ShardStage& stage : configuration.stages) {
    if (name.empty() ? !grant.ticket.allows_stage(stage.name) : stage.name != name) continue;
    if (stage.state.state != StageState::Ended &&
        !has_access_expired(cluster_now, grant, stage.state))
      return &stage;
    if (ended_stage == nullptr) ended_stage = &stage;
  }
  return ended_stage;
}

}  // namespace

JoinDecision JoinPolicy::decide_join(TimePoint now, const ShardConfiguration& configuration,
                                     const JoinRequest& request, ViewerAccess& access,
                                     CpuRoom cpu_room) {
  // A draining relay still serves its own sessions, which may be returning to standby.
  if (!configuration.clock ||
      (configuration.is_draining && !(request.is_standby && access.reservation_id != 0))) {
    return {JoinResult::Unavailable};
  }
  const ClusterTime cluster_now = configuration.clock->get_cluster_time(now);
  const bool had_grant = access.grant.has_value();
  verify_credentials(cluster_now, request, access);
  // A revoked ticket does not authenticate the connection.
  if (!had_grant && access.grant && is_revoked(configuration, *access.grant)) {
    access = {.verification_failure = JoinResult::TicketRevoked,
              .failed_verification_count = access.failed_verification_count + 1};
  }
  if (!access.grant) return {access.verification_failure};
  ResumeGrant& grant = *access.grant;
  if (!access.was_admitted && cluster_now >= grant.ticket_expiry_time)
    return {JoinResult::TicketExpired};
  const Ticket& ticket = grant.ticket;
  if (!request.stage.empty() && !ticket.allows_stage(request.stage)) {
    return {JoinResult::StageNotAllowed};
  }
  const ShardStage* stage = find_requested_stage(cluster_now, configuration, request.stage, grant);
  if (const auto cause = find_denial_cause(now, configuration, grant, stage)) return {*cause};
  if (stage == nullptr) return {JoinResult::UnknownStage};
  const Duration frame_age = configuration.get_provable_frame_age(*stage);
  if (!access.was_admitted && !request.is_standby && !request.is_time_shifted &&
      stage->state.state != StageState::Ended &&
      frame_age > get_max_ready_age(request.round_trip_time)) {
    return {JoinResult::TooFar, stage->id};
  }

  if (!access.was_admitted && !request.is_standby) {
    if (cpu_room == CpuRoom::None) return {JoinResult::Full};
    if (cpu_room == CpuRoom::Scarce && request.allows_redirect) return {JoinResult::Redirected};
  }

  std::erase_if(access.stage_end_times,
                [&](const auto& entry) { return entry.second < now - max_switch_duration; });
  const bool resumes_stage =
      access.stage_end_times.empty() || access.stage_end_times.contains(stage->id);
  const AdmissionDecision decision =
      budget_.reserve_session({.ticket_id = ticket.id,
                               .viewer_id = grant.viewer_id,
                               .is_standby = request.is_standby,
                               .was_admitted = access.was_admitted,
                               .allows_redirect = request.allows_redirect,
                               .base_layer_cap_mbps = stage->base_layer_cap_mbps,
                               .replaced_id = access.reservation_id,
                               .seat_count = ticket.seat_count,
                               .resumes_stage = resumes_stage,
                               .is_trial = request.is_trial,
                               .claim_time = access.was_admitted ? grant.claim_time : cluster_now,
                               .home_relay = grant.home_relay,
                               .now = now,
                               .cluster_now = cluster_now});
  if (is_refusal(decision.result)) return {decision.result};
  access.reservation_id = decision.reservation_id;
  for (auto& [stage_id, end_time] : access.stage_end_times) end_time = std::min(end_time, now);
  if (!request.is_standby) access.stage_end_times[stage->id] = no_timeout;
  if (decision.result == JoinResult::Admitted && !access.was_admitted) {
    access.was_admitted = true;
    grant.admission_time = grant.claim_time = cluster_now;
    grant.home_relay = budget_.get_home({ticket.id, grant.viewer_id});
    grant.show_ids = list_show_ids(configuration, ticket);
  }
  return {decision.result, stage->id};
}

std::optional<JoinResult> JoinPolicy::find_denial_cause(TimePoint now,
                                                        const ShardConfiguration& configuration,
                                                        const ResumeGrant& grant,
                                                        const ShardStage* stage) const {
  if (is_revoked(configuration, grant)) return JoinResult::TicketRevoked;
  if (stage != nullptr &&
      has_access_expired(configuration.clock->get_cluster_time(now), grant, stage->state)) {
    return JoinResult::TicketExpired;
  }
  return std::nullopt;
}

std::string JoinPolicy::issue_resume_token(const ViewerAccess& access) const {
  ResumeGrant grant = *access.grant;
  grant.home_relay = budget_.get_home({grant.ticket.id, grant.viewer_id});
  return verifier_.issue_resume_token(grant);
}

Duration JoinPolicy::draw_retry_delay(TimePoint now, const ShardConfiguration& configuration) {
  Duration mean_delay = mean_startup_retry_delay;
  if (configuration.clock) {
    last_retry_time_ =
        std::min(std::max(last_retry_time_, now) + retry_spacing, now + max_retry_delay);
    mean_delay = std::max(last_retry_time_ - now, mean_retry_delay);
  }
  return from_seconds(to_seconds(mean_delay) * random_.draw_uniform(0.75, 1.25));
}

bool JoinPolicy::should_redirect(JoinResult result, const JoinRequest& request,
                                 const ViewerAccess& access) const {
  // A viewer that is failing over tries several relays at once. A redirect, which may name a dead
  // relay, would make it wait for one.
  if (access.was_admitted || !request.resume_token.empty()) return false;
  // UnknownStage may only reflect this relay's stale membership.
  return result == JoinResult::Redirected || result == JoinResult::Unavailable ||
         result == JoinResult::UnknownStage ||
         (result == JoinResult::Full && !budget_.is_cluster_full());
}

void JoinPolicy::verify_credentials(ClusterTime cluster_now, const JoinRequest& request,
                                    ViewerAccess& access) {
  if (access.was_admitted || access.failed_verification_count >= max_failed_verification_count)
    return;
  if (!request.resume_token.empty()) {
    Result<ResumeGrant> grant = verifier_.verify_resume_token(request.resume_token);
    if (grant && cluster_now < grant->admission_time + resume_token_lifetime) {
      // Another run of the client, as after a reload or in a duplicated tab, is the newest viewer.
      if (request.viewer_id != 0 && request.viewer_id != grant->viewer_id) {
        grant->viewer_id = request.viewer_id;
        grant->claim_time = cluster_now;
      }
      access.grant = *std::move(grant);
      access.was_admitted = true;
      return;
    }
    if (grant) access.expired_grant = *std::move(grant);
    access.verification_failure = JoinResult::InvalidTicket;
    ++access.failed_verification_count;
  }
  if (access.grant || request.ticket.empty()) return;
  TicketVerdict verdict = verifier_.verify_ticket(request.ticket);
  if (auto* valid = std::get_if<ValidTicket>(&verdict)) {
    access.grant = {.ticket = std::move(valid->ticket),
                    .viewer_id = request.viewer_id != 0 ? request.viewer_id : random_.draw_bits(),
                    .admission_time = cluster_now,
                    .ticket_expiry_time = cluster_now + valid->remaining_lifetime,
                    .ticket_expiry_unix_time = valid->expiry_unix_time};
    const std::optional<ResumeGrant>& expired = access.expired_grant;
    if (expired && expired->ticket.id == access.grant->ticket.id &&
        expired->viewer_id == request.viewer_id) {
      access.grant->claim_time = expired->claim_time;
      access.grant->home_relay = expired->home_relay;
      access.was_admitted = true;
    }
  } else {
    access.verification_failure = convert_fault(std::get<TicketFault>(verdict));
    ++access.failed_verification_count;
  }
}

}  // namespace voxcast
