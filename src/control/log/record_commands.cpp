#include "control/log/record_commands.h"

#include <algorithm>

#include "control/membership_json.h"
#include "control/stage_record.h"

namespace voxcast {
namespace {

// The payload of a node's removal is empty.
constexpr std::string_view expiry_payload = "expired";

struct NodePayload {
  NodeRecord node;
  std::uint8_t role = 0;
  static auto get_fields(auto& self) {
    auto& node = self.node;
    return std::tie(self.role, node.region, node.address, node.web_url, node.stage, node.has_images,
                    node.has_audio);
  }
};

Command make_record_command(const CommandLog& log, const CommandKey& key, std::string payload,
                            Duration wall_time) {
  Command command{key, {}, wall_time, std::move(payload)};
  for (const LogEntry& head : log.get_heads(key)) {
    command.parents.push_back(head.id);
    command.wall_time = std::max(command.wall_time, head.command.wall_time + 1us);
  }
  return command;
}

std::string get_latest_payload(const CommandLog& log, const CommandKey& key) {
  const LogEntry* head = find_latest_head(log.get_heads(key));
  return head != nullptr ? head->command.payload : "";
}

}  // namespace

const LogEntry* find_latest_head(std::span<const LogEntry> heads) {
  const auto head = std::ranges::max_element(
      heads, {}, [](const LogEntry& entry) { return entry.command.wall_time; });
  return head == heads.end() ? nullptr : &*head;
}

Command make_node_command(const CommandLog& log, const NodeRecord& node, Duration wall_time) {
  return make_record_command(
      log, {CommandKind::Node, node.name},
      serialize_fields(NodePayload{node, static_cast<std::uint8_t>(node.role)}), wall_time);
}

Command make_settings_command(const CommandLog& log, const StageRecord& stage, Duration wall_time) {
  StageRecord settings{.name = stage.name, .state = stage.state};
  settings.is_removed = stage.is_removed;
  copy_stage_settings(stage, settings);
  // JSON, so that a later release can add a setting.
  return make_record_command(log, {CommandKind::StageSettings, stage.name},
                             format_membership_json(settings), wall_time);
}

Command make_removal_command(const CommandLog& log, const CommandKey& key, Duration wall_time) {
  if (key.kind != CommandKind::StageSettings) return make_record_command(log, key, "", wall_time);
  StageRecord stage = find_stage_settings(log, key.subject).value_or(StageRecord{key.subject});
  stage.is_removed = true;
  return make_settings_command(log, stage, wall_time);
}

Command make_node_expiry_command(const CommandLog& log, const NodeName& name, Duration wall_time) {
  return make_record_command(log, {CommandKind::Node, name}, std::string(expiry_payload),
                             wall_time);
}

bool is_expired_node(std::span<const LogEntry> heads) {
  const LogEntry* head = find_latest_head(heads);
  return head != nullptr && head->command.payload == expiry_payload;
}

std::optional<NodeRecord> find_node_record(const CommandLog& log, const NodeName& name) {
  Result<NodePayload> payload =
      parse_fields<NodePayload>(get_latest_payload(log, {CommandKind::Node, name}));
  if (!payload || payload->role > static_cast<std::uint8_t>(Role::Operator)) return std::nullopt;
  payload->node.name = name;
  payload->node.role = static_cast<Role>(payload->role);
  return std::move(payload->node);
}

std::optional<StageRecord> find_settings_or_tombstone(const CommandLog& log,
                                                      const StageName& name) {
  Result<StageRecord> stage = parse_membership_json<StageRecord>(
      get_latest_payload(log, {CommandKind::StageSettings, name}));
  if (!stage || stage->name != name) return std::nullopt;
  return *std::move(stage);
}

std::optional<StageRecord> find_stage_settings(const CommandLog& log, const StageName& name) {
  std::optional<StageRecord> stage = find_settings_or_tombstone(log, name);
  return stage && stage->is_removed ? std::nullopt : stage;
}

}  // namespace voxcast
