#include "node/cache_files.h"

#include "control/revocations.h"
#include "control/stage_cache.h"

namespace voxcast {
namespace {

constexpr const char* membership_file_name = "membership.json";
constexpr const char* stages_file_name = "stages.json";
// The file has each ticket id three times, with quotes, their escapes and a comma.
constexpr std::size_t max_revocation_size = 3 * (max_name_size + 4);

// Commit 6c8a6fd reads these members at the top level. Without them, a downgrade would put a held
// stage on air. 0.1.0 then reads them too, as a file without a checksum.
std::string format_outer_members(const MembershipSnapshot& cache) {
  std::string text =
      format_membership_json(MembershipSnapshot{cache.store_id, cache.revision, cache.membership});
  text.back() = ',';
  return text.substr(1);
}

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
    is_from_earlier_release = !file->second.has_outer_members;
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
  writer.save_file(data_directory / membership_file_name, format_membership_json(cache),
                   /*uses_reserve=*/true,
                   (max_revoked_ticket_count - revoked_count) * max_revocation_size,
                   format_outer_members(cache));
}

}  // namespace voxcast
