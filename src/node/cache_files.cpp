#include "node/cache_files.h"

#include "control/revocations.h"
#include "control/stage_cache.h"

namespace voxcast {
namespace {

constexpr const char* membership_file_name = "membership.json";
constexpr const char* stages_file_name = "stages.json";
// The file has each ticket id twice, with quotes, their escapes and a comma.
constexpr std::size_t max_revocation_size = 2 * (max_name_size + 4);
// Starts the contents of a membership.json that was saved together with stages.json. Release 0.2.0
// marked that with outer members instead, and the releases before it never update stages.json.
constexpr std::string_view paired_file_prefix = R"({"has_stages_file":true,)";

}  // namespace

bool has_state_file_member(std::string_view text) {
  return text.starts_with(R"({"checksum":)") ||
         text.find(R"("contents":)") != std::string_view::npos;
}

CachedMembership load_membership(const std::filesystem::path& data_directory,
                                 Membership initial_membership) {
  const auto load_snapshot = [&](const char* file_name) {
    return load_cache_file(data_directory / file_name, parse_membership_json<MembershipSnapshot>);
  };
  CachedMembership cache{{.membership = std::move(initial_membership)}};
  bool is_from_earlier_release = false;
  if (auto file = load_snapshot(membership_file_name)) {
    cache = {std::move(file->first), file->second.has_checksum};
    is_from_earlier_release =
        !file->second.has_outer_members && !file->second.contents.starts_with(paired_file_prefix);
  }
  if (auto file = load_snapshot(stages_file_name); file && file->second.has_checksum) {
    if (is_from_earlier_release) replace_stale_records(file->first, cache.snapshot);
    merge_stage_cache(file->first, cache.snapshot);
  }
  return cache;
}

void save_membership(StateFileWriter& writer, const std::filesystem::path& data_directory,
                     const MembershipSnapshot& cache) {
  writer.save_file(data_directory / stages_file_name,
                   format_membership_json(extract_stage_cache(cache)), /*uses_reserve=*/true);
  const std::size_t revoked_count =
      std::min(cache.membership.revoked_tickets.size(), max_revoked_ticket_count);
  writer.save_file(data_directory / membership_file_name,
                   format_membership_json(cache).replace(0, 1, paired_file_prefix),
                   /*uses_reserve=*/true,
                   (max_revoked_ticket_count - revoked_count) * max_revocation_size);
}

}  // namespace voxcast
