#include "control/revocations.h"

#include <set>

#include <fmt/core.h>
#include <boost/locale/encoding_utf.hpp>

#include "control/json_types.h"

namespace voxcast {

Status validate_ticket_ids(std::span<const std::string> ids) {
  if (ids.empty() || ids.size() > max_revocation_batch_size) {
    return make_error(ErrorCode::InvalidInput, fmt::format("{} tickets are given; expected 1 to {}",
                                                           ids.size(), max_revocation_batch_size));
  }
  for (const std::string& id : ids) {
    if (!id.empty() && id.size() <= max_name_size &&
        boost::locale::conv::utf_to_utf<char>(id) == id)
      continue;
    // The text may be a damaged ticket, so it is not quoted.
    return make_error(
        ErrorCode::InvalidInput,
        fmt::format(
            "argument {} has {} bytes; expected a whole ticket, or an id of 1 to {} bytes of UTF-8",
            &id - ids.data() + 1, id.size(), max_name_size));
  }
  return {};
}

std::string format_ticket_ids(std::span<const std::string> ids) {
  return dump_json(std::vector(ids.begin(), ids.end()));
}

Result<std::vector<std::string>> parse_ticket_ids(std::string_view text) {
  const auto unique_ids = convert_json(
      text, [](const nlohmann::json& json) { return json.get<std::set<std::string>>(); });
  VOXCAST_RETURN_IF_ERROR(unique_ids);
  std::vector ids(unique_ids->begin(), unique_ids->end());
  VOXCAST_RETURN_IF_ERROR(validate_ticket_ids(ids));
  return ids;
}

}  // namespace voxcast
