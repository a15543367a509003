#include "control/log/stage_commands.h"

#include <algorithm>
#include <set>

#include <fmt/core.h>

namespace voxcast {
namespace {

bool is_live(const LogEntry& entry) {
  return parse_stage_command(entry.command).state == StageState::Live;
}

// Returns ids, and the ids of all commands that links reach from them.
std::set<CommandId> collect_linked_ids(const std::multimap<CommandId, CommandId>& links,
                                       std::vector<CommandId> ids) {
  std::set<CommandId> linked_ids;
  while (!ids.empty()) {
    const CommandId id = ids.back();
    ids.pop_back();
    if (!linked_ids.insert(id).second) continue;
    for (auto [link, end] = links.equal_range(id); link != end; ++link) ids.push_back(link->second);
  }
  return linked_ids;
}

}  // namespace

StageCommand parse_stage_command(const Command& command) {
  const Result<StageCommand> stage_command = parse_fields<StageCommand>(command.payload);
  return stage_command ? *stage_command : StageCommand();
}

const LogEntry* find_command_in_force(std::span<const LogEntry> heads) {
  const auto head = std::ranges::max_element(heads, {}, [](const LogEntry& entry) {
    return std::tuple(!is_live(entry), entry.command.wall_time, entry.id);
  });
  return head == heads.end() ? nullptr : &*head;
}

Status validate_stage_command(std::span<const LogEntry> heads, const Command& command) {
  if (parse_stage_command(command).state != StageState::Live) return {};
  for (const LogEntry& head : heads) {
    if (is_live(head) || std::ranges::count(command.parents, head.id) > 0) continue;
    return make_error(ErrorCode::Conflict,
                      fmt::format("stage {} is off air by command {} of run {}, which is no parent "
                                  "of this live command",
                                  command.key.subject, head.id.sequence, head.id.run));
  }
  return {};
}

std::optional<Command> make_repeated_command(std::span<const LogEntry> heads, RunId own_run) {
  const auto own_head =
      std::ranges::find(heads, own_run, [](const LogEntry& head) { return head.id.run; });
  if (own_head == heads.end() || !is_live(*own_head) || is_live(*find_command_in_force(heads)))
    return std::nullopt;
  // The unbroken quorum implies this order unless two stores ran at once, so that a wrong order
  // takes both a second store and a wrong clock.
  const auto is_later = [&](const LogEntry& head) {
    return !is_live(head) && head.command.wall_time >= own_head->command.wall_time;
  };
  if (std::ranges::any_of(heads, is_later)) return std::nullopt;
  const CommandId original_id =
      parse_stage_command(own_head->command).repeated_id.value_or(own_head->id);
  Command command{.key = own_head->command.key,
                  .wall_time = own_head->command.wall_time,
                  .payload = serialize_fields(
                      StageCommand{.state = StageState::Live, .repeated_id = original_id})};
  for (const LogEntry& head : heads) command.parents.push_back(head.id);
  return command;
}

ClusterTime compute_off_air_time(std::span<const LogEntry> history, CommandId stamp) {
  const auto stamped = std::ranges::find(history, stamp, &LogEntry::id);
  if (stamped == history.end() || !is_live(*stamped)) return ClusterTime::min();
  const CommandId original_id = parse_stage_command(stamped->command).repeated_id.value_or(stamp);

  std::multimap<CommandId, CommandId> parents, live_children;
  std::vector<CommandId> equivalent_ids{original_id};
  for (const LogEntry& entry : history) {
    const StageCommand command = parse_stage_command(entry.command);
    if (command.repeated_id == original_id) equivalent_ids.push_back(entry.id);
    for (const CommandId parent : entry.command.parents) {
      parents.emplace(entry.id, parent);
      if (command.state == StageState::Live) live_children.emplace(parent, entry.id);
    }
  }
  const std::set<CommandId> earlier_ids = collect_linked_ids(parents, equivalent_ids);
  // The stage stayed on air through these, so the next off-air command is a child of one of them.
  const std::set<CommandId> continuing_ids = collect_linked_ids(live_children, equivalent_ids);

  ClusterTime off_air_time = ClusterTime::max();
  for (const LogEntry& entry : history) {
    const StageCommand command = parse_stage_command(entry.command);
    if (command.state == StageState::Live || !command.cutoff_time || earlier_ids.contains(entry.id))
      continue;
    const bool is_next = std::ranges::any_of(
        entry.command.parents, [&](CommandId parent) { return continuing_ids.contains(parent); });
    if (command.is_cutoff_exact || is_next)
      off_air_time = std::min(off_air_time, *command.cutoff_time);
  }
  return off_air_time;
}

}  // namespace voxcast
