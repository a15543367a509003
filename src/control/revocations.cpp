#include "control/revocations.h"

#include <fmt/core.h>
#include <boost/locale/encoding_utf.hpp>

namespace voxcast {

Status validate_revocations(std::span<const Revocation> revocations) {
  if (revocations.empty() || revocations.size() > max_revocation_batch_size) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("{} tickets are given; expected 1 to {}", revocations.size(),
                                  max_revocation_batch_size));
  }
  for (const Revocation& revocation : revocations) {
    const std::string& id = revocation.ticket_id;
    if (!id.empty() && id.size() <= max_name_size &&
        boost::locale::conv::utf_to_utf<char>(id) == id)
      continue;
    // The text may be a damaged ticket, so it is not quoted.
    return make_error(
        ErrorCode::InvalidInput,
        fmt::format(
            "argument {} has {} bytes; expected a whole ticket, or an id of 1 to {} bytes of UTF-8",
            &revocation - revocations.data() + 1, id.size(), max_name_size));
  }
  return {};
}

}  // namespace voxcast
