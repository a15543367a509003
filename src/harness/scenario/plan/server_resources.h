#pragma once

#include "harness/scenario/plan/plan.h"

namespace voxcast {

// Returns nothing if the nodes of role may use any number of cores.
inline std::optional<int> find_core_count(const ScaleSpec& scale, Role role) {
  if (role == Role::Encoder) return scale.encoder_core_count;
  return role == Role::Relay ? scale.relay_core_count : std::nullopt;
}

// Returns how far the node's wall clock is ahead of the true time, before any clock_step. The draw
// has its own random stream.
inline Duration draw_wall_clock_error(const Scenario& scenario, const NodePlan& node) {
  // A machine without a time service reads its hardware clock, which counts whole seconds, at boot.
  constexpr double unsynchronized_error_ms = 1000;
  const double bound_ms = std::isinf(scenario.time_service_error_ms)
                              ? unsynchronized_error_ms
                              : scenario.time_service_error_ms;
  Random random = Random(node.seed).derive_stream("wall_clock");
  return from_milliseconds(random.draw_uniform(-bound_ms, bound_ms));
}

}  // namespace voxcast
