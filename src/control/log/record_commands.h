#pragma once

#include "cluster/membership.h"
#include "control/log/command_log.h"

// The commands that set a node's record or a stage's settings. Of several heads, the one with the
// latest wall time is in force.
namespace voxcast {

// The least wall time of a command of an operator or a node. A record from a configuration file has
// an earlier one, so that it yields to the commands of a store that was lost.
inline constexpr Duration min_command_time = 24h;
// Orders the configuration files of several stores.
constexpr Duration get_configuration_time(Duration wall_time) { return wall_time / 1'000'000; }

// Returns nullptr if there is no head.
const LogEntry* find_latest_head(std::span<const LogEntry> heads);

// Each supersedes the heads in log. Its wall time is wall_time, or else just after theirs.
Command make_node_command(const CommandLog& log, const NodeRecord& node, Duration wall_time);
Command make_settings_command(const CommandLog& log, const StageRecord& stage, Duration wall_time);
// The tombstone keeps a configuration file or an old copy from restoring the node or the stage.
Command make_removal_command(const CommandLog& log, const CommandKey& key, Duration wall_time);
// A checkpoint drops this tombstone, since the names of expired relays are unbounded.
Command make_node_expiry_command(const CommandLog& log, const NodeName& name, Duration wall_time);
bool is_expired_node(std::span<const LogEntry> heads);

// Both return nullopt if log has no head of name, or a tombstone.
std::optional<NodeRecord> find_node_record(const CommandLog& log, const NodeName& name);
// Only the name and the settings of the result are set, and the state before any state command.
std::optional<StageRecord> find_stage_settings(const CommandLog& log, const StageName& name);
// A tombstone keeps the settings, with which a recording of the stage is broadcast again.
std::optional<StageRecord> find_settings_or_tombstone(const CommandLog& log, const StageName& name);

}  // namespace voxcast
