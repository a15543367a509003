#include "control/signed_stage_state.h"

namespace voxcast {

StageStateVersion get_state_version(const StageRecord& stage) {
  return {stage.state, stage.state_change_time, stage.show, stage.state_signature};
}

void set_state_version(StageRecord& stage, const StageStateVersion& state) {
  stage.state = state.state;
  stage.state_change_time = state.change_time;
  stage.show = state.show;
  stage.state_signature = state.signature;
}

// The leading message type separates these bytes from a signed snapshot, which starts with '{'.
std::string format_signed_state(const StageName& name, const StageStateVersion& state) {
  return std::string(as_string_view(
      serialize_message(SignedStageState{name, {state.state, state.change_time, state.show}})));
}

void send_later_state(Transport& transport, ConnectionId connection, const StageName& name,
                      const StageStateVersion& state, ClusterTime peer_change_time) {
  if (state.change_time > peer_change_time && !state.signature.bytes.empty())
    send_control_message(transport, connection, SignedStageState{name, state});
}

bool is_authentic_update(const Transport& transport, const SignedStageState& update,
                         const StageName& name, const StageStateVersion& current) {
  return update.stage == name && update.state.change_time > current.change_time &&
         transport.verify_control_signature(format_signed_state(name, update.state),
                                            update.state.signature.bytes);
}

}  // namespace voxcast
