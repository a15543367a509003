#pragma once

#include "cluster/control/signed_snapshot.h"
#include "cluster/signed_stage_state.h"

namespace voxcast {

// Replaces a control node's signature, and has its maximum size.
inline std::string compute_test_signature(std::string_view text) {
  std::string signature = std::to_string(std::hash<std::string_view>()(text));
  signature.resize(max_state_signature_size, '-');
  return signature;
}

inline SnapshotSigner make_test_signer() {
  return {compute_test_signature, [](std::string_view text, std::string_view signature) {
            return signature == compute_test_signature(text);
          }};
}

inline void sign_stage_state(StageRecord& stage) {
  stage.state_signature = {
      compute_test_signature(format_signed_state(stage.name, get_state_version(stage)))};
}

}  // namespace voxcast
