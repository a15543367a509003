#include "config/stage_settings_json.h"

#include <sstream>

#include <fmt/format.h>
#include <toml++/toml.h>

#include "config/config_file.h"
#include "control/json_types.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;

// The JSON form excludes this key, since it has no effect on a running stage.
constexpr const char* state_key = "initial_state";
constexpr int max_depth = 4;

// Converts value to TOML and passes it to add. Returns false for null, and beyond max_depth.
bool convert_value(const Json& value, int depth, const std::function<void(toml::node&&)>& add) {
  if (value.is_null() || depth > max_depth) return false;
  toml::table table;
  toml::array array;
  if (value.is_structured()) {
    for (const auto& member : value.items()) {
      const auto add_member = [&](toml::node&& node) {
        if (value.is_object())
          table.insert(member.key(), std::move(node));
        else
          array.push_back(std::move(node));
      };
      if (!convert_value(member.value(), depth + 1, add_member)) return false;
    }
  }
  if (value.is_object()) add(std::move(table));
  if (value.is_array()) add(std::move(array));
  if (value.is_string()) add(toml::value(value.get<std::string>()));
  if (value.is_boolean()) add(toml::value(value.get<bool>()));
  if (value.is_number()) add(toml::value(value.get<double>()));
  return true;
}

}  // namespace

std::string format_stage_settings_json(const StageRecord& stage) {
  toml::table root = toml::parse(format_config({.stages = {stage}}));
  toml::table& settings = *root["stages"][stage.name].as_table();
  settings.erase(state_key);
  settings.insert("priority_boxes", toml::array());
  std::ostringstream text;
  text << toml::json_formatter(settings);
  // toml++ prints 17 digits of each number, and nlohmann::json the fewest that identify it.
  return Json::parse(text.str()).dump();
}

Status apply_stage_settings_json(std::string_view text, StageRecord& stage) {
  const Result<Json> settings = parse_json_value<Json>(text);
  VOXCAST_RETURN_IF_ERROR(settings);
  std::ostringstream toml_text;
  const auto print_table = [&](toml::node&& node) { toml_text << *node.as_table(); };
  if (!settings->is_object() || settings->contains(state_key) ||
      !convert_value(*settings, 0, print_table)) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("the settings must be a JSON object of a stage's keys, without "
                                  "{} and without null",
                                  state_key));
  }
  if (settings->contains("priority_boxes")) stage.priority_boxes.clear();
  return apply_stage_settings_toml(toml_text.str(), stage);
}

}  // namespace voxcast
