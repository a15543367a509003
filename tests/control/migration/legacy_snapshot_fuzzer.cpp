#include "control/migration/legacy_snapshot.h"

#include <cstdlib>

#include "core/bytes.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  const std::string_view text = as_string_view({data, size});
  std::ignore = verify_signed_copy(text, {});
  const Result<LegacySnapshot> snapshot = parse_legacy_snapshot(text);
  if (!snapshot) return 0;
  const Result<LegacySnapshot> copy = parse_legacy_snapshot(format_legacy_snapshot(*snapshot));
  if (!copy || copy->revoked_tickets != snapshot->revoked_tickets) std::abort();
  return 0;
}
