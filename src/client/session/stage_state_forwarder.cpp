#include "client/session/stage_state_forwarder.h"

namespace voxcast {
namespace {

constexpr Duration min_request_interval = 250ms;

bool has_different_state(const RelaySession& source, const RelaySession& other) {
  return source.is_confirmed() && other.is_confirmed() &&
         source.get_status().stage_state != other.get_status().stage_state;
}

}  // namespace

void StageStateForwarder::request_proof(TimePoint now, const RelaySession& source) {
  const auto is_recipient = [&](const RelaySession& other) {
    return has_different_state(source, other);
  };
  if (pool_.count_sessions(is_recipient) == 0) return;
  std::erase_if(recent_request_times_,
                [&](const auto& entry) { return now - entry.second >= min_request_interval; });
  if (recent_request_times_.emplace(source.get_id(), now).second)
    send_control_message(transport_, source.get_id(), StageProofRequest{});
}

void StageStateForwarder::forward_proof(const RelaySession& source, const StageProof& proof) {
  for (const auto& other : pool_.get_sessions()) {
    if (has_different_state(source, *other))
      send_control_message(transport_, other->get_id(), proof);
  }
}

}  // namespace voxcast
