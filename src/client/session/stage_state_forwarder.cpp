#include "client/session/stage_state_forwarder.h"

namespace voxcast {
namespace {

constexpr Duration min_request_interval = 250ms;
// A command reaches the relays at different times. Without this delay, each would cost every viewer
// several proofs.
constexpr Duration first_request_delay = 200ms;

bool has_different_state(const RelaySession& source, const RelaySession& other) {
  return source.is_confirmed() && other.is_confirmed() &&
         source.get_status().stage_state != other.get_status().stage_state;
}

}  // namespace

void StageStateForwarder::request_proof(TimePoint now, const RelaySession& source) {
  const auto is_recipient = [&](const RelaySession& other) {
    return has_different_state(source, other);
  };
  if (pool_.count_sessions(is_recipient) == 0) {
    if (source.is_confirmed()) first_request_time_.reset();
    return;
  }
  if (!first_request_time_) first_request_time_ = timeout_ = now + first_request_delay;
  if (now < *first_request_time_) return;
  std::erase_if(recent_request_times_,
                [&](const auto& entry) { return now - entry.second >= min_request_interval; });
  if (recent_request_times_.emplace(source.get_id(), now).second)
    send_control_message(transport_, source.get_id(), StageProofRequest{});
}

void StageStateForwarder::handle_timeout(TimePoint now) {
  if (now < timeout_) return;
  timeout_ = no_timeout;
  for (const auto& session : pool_.get_sessions()) request_proof(now, *session);
}

void StageStateForwarder::forward_proof(const RelaySession& source, const StageProof& proof) {
  for (const auto& other : pool_.get_sessions()) {
    if (has_different_state(source, *other))
      send_control_message(transport_, other->get_id(), proof);
  }
}

}  // namespace voxcast
