#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/field_serialization.h"

// The records of the command log. See journal/command-log.md.
namespace voxcast {

// Random, and new at each start of an author, so that no author has to persist a counter.
using RunId = std::uint64_t;

struct CommandId {
  RunId run = 0;
  std::uint64_t sequence = 0;  // Starts at 1 in each run.
  auto operator<=>(const CommandId&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.run, self.sequence); }
};

// A StageState command is the only one of its run, so that it can be verified and carried alone.
// Revocations share no run with other kinds, so that a long list delays nothing else.
enum class CommandKind : std::uint8_t {
  StageState,
  StageSettings,
  Node,
  Revocation,
  Checkpoint,            // Covers runs without revocations.
  RevocationCheckpoint,  // Covers runs of revocations. Its run first repeats those still in force.
};
constexpr CommandKind get_max_value(CommandKind) { return CommandKind::RevocationCheckpoint; }

constexpr bool is_revocation_kind(CommandKind kind) {
  return kind == CommandKind::Revocation || kind == CommandKind::RevocationCheckpoint;
}

// What a command sets.
struct CommandKey {
  CommandKind kind = CommandKind::StageState;
  std::string subject;  // A stage or node name. Empty for the other kinds.
  auto operator<=>(const CommandKey&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.kind, self.subject); }
};

struct Command {
  CommandKey key;
  // The commands of the same key that this one supersedes. Nothing else orders two commands.
  std::vector<CommandId> parents;
  Duration wall_time{};  // The author's Unix time, which may be wrong.
  std::string payload;   // Its format depends on key.kind.
  bool operator==(const Command&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.key, self.parents, self.wall_time, self.payload);
  }
};

struct LogEntry {
  CommandId id;
  Command command;
  bool operator==(const LogEntry&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.id, self.command); }
};

// Consecutive commands of one run. Each run is a hash chain, so one signature covers them all.
struct CommandBatch {
  CommandId first_id;
  std::vector<Command> commands;
  std::string signature;  // Of the RunPrefix that ends with the last command.
  bool operator==(const CommandBatch&) const = default;

  CommandId get_last_id() const { return {first_id.run, first_id.sequence + commands.size() - 1}; }
  static auto get_fields(auto& self) {
    return std::tie(self.first_id, self.commands, self.signature);
  }
};

// The commands of last_id.run up to last_id.
struct RunPrefix {
  CommandId last_id;
  std::string hash;  // SHA-256 of the previous prefix's hash and the last command.
  static auto get_fields(auto& self) { return std::tie(self.last_id, self.hash); }
};

// A parent that has not arrived. It is superseded only if it has the key of its child.
struct MissingParent {
  CommandId id;
  CommandKey key;
  auto operator<=>(const MissingParent&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.id, self.key); }
};

// The payload of both kinds of checkpoint, which replace the commands that they cover.
struct Checkpoint {
  std::vector<RunPrefix> covered_runs;
  std::vector<LogEntry> retained_entries;      // The covered heads, and recent stage states.
  std::vector<MissingParent> missing_parents;  // Of the covered commands, if not covered.
  // The latest expiry time of a revocation that was dropped, in this or an earlier checkpoint.
  Duration expiry_horizon{};
  static auto get_fields(auto& self) {
    return std::tie(self.covered_runs, self.retained_entries, self.missing_parents,
                    self.expiry_horizon);
  }
};

// The payload of CommandKind::Revocation is a vector of these.
struct Revocation {
  std::string ticket_id;
  // The Unix time from which neither the ticket nor any resume token of it admits a viewer. Absent
  // if it is unknown, which makes the revocation permanent.
  std::optional<Duration> expiry_time;
  bool operator==(const Revocation&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.ticket_id, self.expiry_time); }
};

}  // namespace voxcast
