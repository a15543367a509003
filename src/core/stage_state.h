#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <tuple>

#include "core/time.h"

namespace voxcast {

// The audience receives media only while a stage is Live; the crew in every state but Ended.
enum class StageState : std::uint8_t { Rehearsal, Live, Hold, Ended };

// Random, and never 0. Each stage command is the only command of the log's run with this id.
using StageCommandId = std::uint64_t;

// A command's time can exceed a node's cluster time by the error between two nodes' clocks. One
// that is further ahead is from another timebase.
inline constexpr Duration max_command_lead = 2s;

// A recorder's evidence that a command had taken effect when something was captured at time.
struct StageStamp {
  StageCommandId command_id = 0;
  ClusterTime time;
  bool operator==(const StageStamp&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.command_id, self.time); }
};

// The latest break between two shows of a stage. A hold is part of a show.
struct ShowBoundary {
  // When the stage last entered Rehearsal, or entered or left Ended.
  ClusterTime end_time;
  // When it first went Live from end_time on. Before end_time until then.
  ClusterTime start_time;
  // If the command at end_time had no exact time, its id, which then identifies the show.
  StageCommandId show_id = 0;
  // If the command at start_time had no exact time, its Unix time.
  std::optional<Duration> start_wall_time;
  bool operator==(const ShowBoundary&) const = default;

  bool has_started() const { return start_time >= end_time; }
  void record_change(StageState previous_state, StageState state, ClusterTime change_time);
};

// Whether the change ends one show, and begins the preparation of the next.
bool is_show_break(StageState previous_state, StageState state);

class StageLog;

// The commands of one stage that a node knows. Copies and comparisons take constant time.
struct SharedStageLog {
  std::shared_ptr<const StageLog> pointer;  // Null if there is none.
  std::uint64_t digest = 0;                 // The sum of their ids.
  bool operator==(const SharedStageLog& other) const { return digest == other.digest; }
};

std::string_view get_stage_state_name(StageState state);
std::optional<StageState> parse_stage_state(std::string_view name);

}  // namespace voxcast
