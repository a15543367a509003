#pragma once

#include "control/cluster_time_record.h"
#include "control/log/log_store.h"
#include "control/log/stage_log.h"
#include "control/stage_routes.h"
#include "transport/http.h"

namespace voxcast {

// Serves stage_routes.h on a control node.
class StageService {
 public:
  // seed must differ for each start of each control node.
  StageService(LogStore& log_store, KeyValueStore& store, std::function<Duration()> get_wall_time,
               std::uint64_t seed);

  static bool handles_target(std::string_view target);
  Task<Result<std::string>> serve_request(HttpRequest request);
  // Repeats this node's last command of a stage if an earlier store's command blocks it, or removes
  // the stage.
  void handle_change(const std::set<CommandKey>& keys);

 private:
  struct OwnCommand {
    StageCommandId id = 0;
    std::uint64_t quorum_epoch = 0;
    std::optional<StageRecord> settings;  // When it was stored.
  };

  Task<Result<std::string>> read_stage(StageName name);
  Task<Result<std::string>> change_state(std::string body);
  Task<Result<std::string>> put_stage(std::string body);
  Task<Result<std::string>> remove_stage(StageName name);
  std::vector<Command> list_repetitions(const CommandLog& log, const StageName& name) const;
  // Remembers a stage's command, which make_commands must return first, for its repetition.
  Task<Result<std::vector<CommandId>>> append_commands(StageName name,
                                                       LogStore::CommandFactory make_commands);
  Task<Result<CommandTime>> get_command_time(std::optional<ClusterTime> exact_time);
  // stage is the result of find_stage_record().
  StageEntry make_entry(const StageRecord& stage, StageState state, CommandTime time) const;
  Duration get_record_time() const;

  LogStore& log_store_;
  std::function<Duration()> get_wall_time_;
  ClusterTimeRecord time_record_;
  std::uint64_t run_id_;
  std::map<StageName, OwnCommand> own_commands_;
  TaskGroup tasks_;
};

}  // namespace voxcast
