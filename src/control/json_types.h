#pragma once

#include <stdexcept>

#include <nlohmann/json.hpp>

#include "core/address.h"
#include "core/identity.h"
#include "core/stage_state.h"
#include "core/time.h"

// JSON forms of core types. As nlohmann/json requires, from_json() throws on an invalid value;
// convert_json() turns that into an Error.
namespace voxcast {

inline void to_json(nlohmann::json& json, Role role) { json = get_role_name(role); }
inline void from_json(const nlohmann::json& json, Role& role) {
  role = parse_role(json.get<std::string>()).value();
}

inline void to_json(nlohmann::json& json, StageState state) { json = get_stage_state_name(state); }
inline void from_json(const nlohmann::json& json, StageState& state) {
  state = parse_stage_state(json.get<std::string>()).value();
}

inline void to_json(nlohmann::json& json, ClusterTime time) {
  json = time.time_since_epoch().count();
}
inline void from_json(const nlohmann::json& json, ClusterTime& time) {
  time = ClusterTime(Duration(json.get<Duration::rep>()));
}

inline void to_json(nlohmann::json& json, const Address& address) {
  json = format_address(address);
}
inline void from_json(const nlohmann::json& json, Address& address) {
  Result<Address> parsed = parse_address(json.get<std::string>());
  if (!parsed) throw std::invalid_argument(parsed.error().message);
  address = std::move(*parsed);
}

// Parses text and returns convert(document).
template <typename Converter>
auto convert_json(std::string_view text, Converter convert)
    -> Result<decltype(convert(nlohmann::json()))> {
  try {
    return convert(nlohmann::json::parse(text));
  } catch (const std::exception& error) {
    return make_error(ErrorCode::InvalidInput,
                      std::string("invalid JSON document: ") + error.what());
  }
}

template <typename Value>
Result<Value> parse_json_value(std::string_view text) {
  return convert_json(text, [](const nlohmann::json& json) { return json.get<Value>(); });
}

// Replaces invalid UTF-8, which may occur in a file name inside an error message.
inline std::string dump_json(const nlohmann::json& json, int indent = -1) {
  return json.dump(indent, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace voxcast
