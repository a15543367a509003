#include "control/log/record_commands.h"

#include <algorithm>
#include <bit>

namespace voxcast {

template <>
struct FieldCodec<double> {
  static void write_field(ByteWriter& writer, double value) {
    writer.write_varint(std::bit_cast<std::uint64_t>(value));
  }
  static void read_field(ByteReader& reader, double& value) {
    value = std::bit_cast<double>(reader.read_varint<std::uint64_t>());
  }
};

namespace {

// The payload of a removal is empty.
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

struct SettingsPayload {
  StageRecord stage;
  std::uint8_t color_quality = 0;
  static auto get_fields(auto& self) {
    auto& stage = self.stage;
    return std::tie(stage.state, stage.frame_rate_hz, stage.volume_m[0], stage.volume_m[1], stage.volume_m[2],
                    stage.voxel_size_m, stage.base_layer_cap_mbps, self.color_quality);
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

template <typename Payload>
Result<Payload> parse_latest_payload(const CommandLog& log, const CommandKey& key) {
  const LogEntry* head = find_latest_head(log.get_heads(key));
  return parse_fields<Payload>(head != nullptr ? head->command.payload : "");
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
  return make_record_command(
      log, {CommandKind::StageSettings, stage.name},
      serialize_fields(SettingsPayload{stage, static_cast<std::uint8_t>(stage.color_quality)}),
      wall_time);
}

Command make_removal_command(const CommandLog& log, const CommandKey& key, Duration wall_time) {
  return make_record_command(log, key, "", wall_time);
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
  Result<NodePayload> payload = parse_latest_payload<NodePayload>(log, {CommandKind::Node, name});
  if (!payload || payload->role > static_cast<std::uint8_t>(Role::Operator)) return std::nullopt;
  payload->node.name = name;
  payload->node.role = static_cast<Role>(payload->role);
  return std::move(payload->node);
}

std::optional<StageRecord> find_stage_settings(const CommandLog& log, const StageName& name) {
  auto payload = parse_latest_payload<SettingsPayload>(log, {CommandKind::StageSettings, name});
  if (!payload) return std::nullopt;
  payload->stage.name = name;
  payload->stage.color_quality = payload->color_quality;
  return std::move(payload->stage);
}

}  // namespace voxcast
