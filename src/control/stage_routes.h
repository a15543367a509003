#pragma once

#include "control/log/stage_commands.h"

// The part of a control node's HTTPS interface that StageService serves.
namespace voxcast::stage_routes {

// For operators. Body: a stage name. Returns a StageReading.
inline constexpr const char* read_stage = "/control/stages/read";
// For operators. Body: a StageRequest. Returns the CommandId.
inline constexpr const char* change_state = "/control/stages/change";
// For operators. Body: an array of a StageRecord, and of the cluster time or null. Adds the stage
// in its state, or sets the settings of an existing one. Returns the CommandIds.
inline constexpr const char* put_stage = "/control/stages/put";
// For operators. Body: the name of a stage that has ended.
inline constexpr const char* remove_stage = "/control/stages/remove";
// For encoders. Body: the cluster time in microseconds.
inline constexpr const char* report_cluster_time = "/control/time/report";
inline constexpr Duration time_report_interval = 1s;

// A time on the clock of one run of one control node.
struct ControlTime {
  std::uint64_t run_id = 0;
  Duration time{};
  static auto get_fields(auto& self) { return std::tie(self.run_id, self.time); }
};

struct StageReading {
  std::vector<StageEntry> entries;  // Without their signatures.
  ControlTime now;
  static auto get_fields(auto& self) { return std::tie(self.entries, self.now); }
};

// Fails with Conflict unless parents has all heads. So does a request to go live after its
// deadline, or on another control node.
struct StageRequest {
  StageName stage;
  StageState state = StageState::Hold;
  std::vector<StageCommandId> parents;
  std::optional<ClusterTime> time;  // Absent if no node has the cluster time.
  ControlTime deadline;
  static auto get_fields(auto& self) {
    return std::tie(self.stage, self.state, self.parents, self.time, self.deadline);
  }
};

}  // namespace voxcast::stage_routes
