#pragma once

#include <compare>
#include <cstdint>

#include "core/time.h"

namespace voxcast {

// Whether a session can supply fresh frames, best first.
enum class SessionHealth : std::uint8_t {
  Fresh,     // It delivers them, or reports them.
  Overdue,   // The primary answers, but its next frame is late.
  Unproven,  // It answers, but has not shown frames that the primary lacks.
  Lost,      // It has stopped answering, or is cut off from the backbone.
};

// The one order of a viewer's sessions: it decides which is tried, which is the primary and which
// are kept. Lower is better, and the members are compared in this order.
struct SessionRank {
  SessionHealth health = SessionHealth::Lost;
  bool is_draining = false;
  // Set for a few seconds after a demotion, so that sessions take turns and do not alternate.
  TimePoint demotion_time = TimePoint::min();
  bool has_fallback_transport = false;
  Duration cost{};  // The round trip to the relay's region, plus a penalty for its load.

  auto operator<=>(const SessionRank&) const = default;
};

}  // namespace voxcast
