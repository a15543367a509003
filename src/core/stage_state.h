#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

#include "core/time.h"

namespace voxcast {

// The audience receives media only while a stage is Live; the crew in every state but Ended.
enum class StageState : std::uint8_t { Rehearsal, Live, Hold, Ended };

// In ascending order of precedence, when two copies of a change merge.
enum class TimeAccuracy : std::uint8_t {
  Exact,
  Estimated,   // No node had the cluster time. The change occurred at or after its time.
  Superseded,  // Estimated, and the change occurred after the entry that follows it.
};

// One entry of a stage's history. A removal is recorded as Ended.
struct StageStateChange {
  ClusterTime time;
  StageState state = StageState::Ended;
  bool follows_gap = false;  // Changes that directly precede this one may be missing.
  TimeAccuracy accuracy = TimeAccuracy::Exact;
  std::int64_t command_id = 0;  // Distinguishes commands with the same estimated time.
  bool operator==(const StageStateChange&) const = default;
};

// The latest break between two shows of a stage. A hold is part of a show. If no node had the
// cluster time, both times are extrapolated with a wall clock, as the expiry of tickets is.
struct ShowBoundary {
  // When the stage last entered Rehearsal, or entered or left Ended.
  ClusterTime end_time;
  // When it first went Live from end_time on. Before end_time until then.
  ClusterTime start_time;
  bool operator==(const ShowBoundary&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.end_time, self.start_time); }

  void record_change(StageState previous_state, StageState state, ClusterTime change_time);
};

// A control node's signature of a stage's name, state, change time and show boundary. Each control
// node produces other bytes for the same state, so they take no part in comparisons.
struct StateSignature {
  std::string bytes;  // Empty if the state is unsigned.
  bool operator==(const StateSignature&) const { return true; }
};

std::string_view get_stage_state_name(StageState state);
std::optional<StageState> parse_stage_state(std::string_view name);

}  // namespace voxcast
