#include <cstdlib>

#include "control/log/checkpoints.h"
#include "control/membership_view.h"

// Every signature passes, so that the input reaches the checkpoints and the heads.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  const auto batches =
      parse_fields<std::vector<CommandBatch>>(std::string(as_string_view({data, size})));
  if (!batches) return 0;
  CommandLog log({.verify_text = [](std::string_view, std::string_view) {
    return Result<CertificateIdentity>(CertificateIdentity{Role::Control, "control-1"});
  }});
  for (const CommandBatch& batch : *batches) std::ignore = log.merge_batch(batch);
  if (!log.list_missing_batches(log.get_summary()).empty()) std::abort();
  std::ignore = log.list_missing_batches({});
  std::ignore = plan_record_checkpoint(log);
  std::ignore = plan_revocation_checkpoint(log, 1s);
  std::ignore = make_membership_snapshot(log, MembershipView(log, {}).get_membership());
  return 0;
}
