#include "control/membership_json.h"

#include <algorithm>

#include <fmt/format.h>
#include <boost/algorithm/hex.hpp>
#include <boost/locale/encoding_utf.hpp>

#include "control/json_types.h"
#include "control/log/stage_log.h"

namespace voxcast {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeRecord, name, role, region, address, web_url, stage,
                                   has_images, has_audio)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShowBoundary, end_time, start_time)

// Without the signatures, which only the log itself needs.
static void to_json(nlohmann::json& json, const SharedStageLog& log) {
  json = boost::algorithm::hex(serialize_fields(get_stage_log(log).list_unsigned_entries()));
}
static void from_json(const nlohmann::json& json, SharedStageLog& log) {
  auto entries =
      parse_fields<std::vector<StageEntry>>(boost::algorithm::unhex(json.get<std::string>()));
  if (!entries) throw std::invalid_argument(entries.error().message);
  log = make_stage_log(*std::move(entries));
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StagePriorityBox, from_m, to_m, priority)

static void visit_stage_fields(auto& stage, const auto& visit) {
  visit("name", stage.name);
  visit("state", stage.state);
  visit("state_change_time", stage.state_change_time);
  visit("frame_rate_hz", stage.frame_rate_hz);
  visit("volume_m", stage.volume_m);
  visit("voxel_size_m", stage.voxel_size_m);
  visit("base_layer_cap_mbps", stage.base_layer_cap_mbps);
  visit("is_removed", stage.is_removed);
  visit("show", stage.show);
  visit("color_quality", stage.color_quality);
  visit("priority_boxes", stage.priority_boxes);
  visit("rewind", stage.allows_rewind);
  visit("max_viewer_mbps", stage.max_viewer_mbps);
  visit("commands", stage.log);
}
static void to_json(nlohmann::json& json, const StageRecord& stage) {
  visit_stage_fields(stage, [&](const char* key, const auto& value) { json[key] = value; });
  if (stage.priority_boxes.empty()) json.erase("priority_boxes");
  if (!stage.allows_rewind) json.erase("rewind");
  if (stage.max_viewer_mbps == 0) json.erase("max_viewer_mbps");
  if (!stage.log.pointer) json.erase("commands");
}
// Records that earlier releases stored lack the later fields.
static void from_json(const nlohmann::json& json, StageRecord& stage) {
  visit_stage_fields(stage, [&](const char* key, auto& value) { value = json.value(key, value); });
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Membership, nodes, stages)

static void to_json(nlohmann::json& json, const MembershipSnapshot& snapshot) {
  json = {{"store_id", snapshot.store_id},
          {"revision", snapshot.revision},
          {"membership", snapshot.membership}};
  if (!snapshot.node_versions.empty()) json["node_versions"] = snapshot.node_versions;
}
static void from_json(const nlohmann::json& json, MembershipSnapshot& snapshot) {
  json.at("store_id").get_to(snapshot.store_id);
  json.at("revision").get_to(snapshot.revision);
  json.at("membership").get_to(snapshot.membership);
  if (json.contains("node_versions")) json["node_versions"].get_to(snapshot.node_versions);
}

Membership MembershipSnapshot::get_current_membership() const {
  Membership current = membership;
  std::ranges::copy_if(membership.stages, std::back_inserter(current.removed_stages),
                       &StageRecord::is_removed);
  std::erase_if(current.stages, [](const StageRecord& stage) { return stage.is_removed; });
  return current;
}

std::string quote_text(std::string_view text) {
  return fmt::format("{:?}", boost::locale::conv::utf_to_utf<char>(std::string(text)));
}

Status validate_node_name(std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) || character == '-' || character == '_';
  };
  if (!name.empty() && name.size() <= max_name_size && std::ranges::all_of(name, is_allowed))
    return {};
  return make_error(ErrorCode::InvalidInput,
                    fmt::format("node name {} must be 1 to {} ASCII letters, digits, '-' or '_'",
                                quote_text(name), max_name_size));
}

Status validate_stage_name(std::string_view name) {
  const bool is_utf8 = boost::locale::conv::utf_to_utf<char>(std::string(name)) == name;
  const bool has_control_character =
      std::ranges::any_of(name, [](unsigned char character) { return std::iscntrl(character); });
  if (!name.empty() && name.size() <= max_name_size && is_utf8 && !has_control_character &&
      name != "*")
    return {};
  return make_error(
      ErrorCode::InvalidInput,
      fmt::format("stage name {} must be 1 to {} bytes of printable UTF-8, and not \"*\"",
                  quote_text(name), max_name_size));
}

template <typename Record>
std::string format_membership_json(const Record& record) {
  return dump_json(record);
}

template <typename Record>
Result<Record> parse_membership_json(std::string_view text) {
  return convert_json(text, [](const nlohmann::json& json) { return json.get<Record>(); });
}

template std::string format_membership_json(const NodeRecord&);
template std::string format_membership_json(const StageRecord&);
template std::string format_membership_json(const MembershipSnapshot&);
template Result<NodeRecord> parse_membership_json(std::string_view);
template Result<StageRecord> parse_membership_json(std::string_view);
template Result<MembershipSnapshot> parse_membership_json(std::string_view);

}  // namespace voxcast
