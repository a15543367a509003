#include "node/cache_files.h"

namespace voxcast {
namespace {

constexpr const char* membership_file_name = "membership.json";
constexpr const char* stages_file_name = "stages.json";
// Starts the contents of a membership.json that was saved together with stages.json. Release 0.2.0
// marked that with outer members instead, and the releases before it never update stages.json.
constexpr std::string_view paired_file_prefix = R"({"has_stages_file":true,)";

}  // namespace

bool has_state_file_member(std::string_view text) {
  return text.starts_with(R"({"checksum":)") ||
         text.find(R"("contents":)") != std::string_view::npos;
}

std::optional<LegacySnapshot> load_legacy_membership(const std::filesystem::path& data_directory) {
  auto file = load_cache_file(data_directory / membership_file_name, parse_legacy_snapshot);
  auto stage_file = load_cache_file(data_directory / stages_file_name, parse_legacy_snapshot);
  if (stage_file && !stage_file->second.has_checksum) stage_file.reset();
  if (!file && !stage_file) return std::nullopt;
  if (!file) return std::move(stage_file->first);
  const bool is_before_0_2_0 =
      !file->second.has_outer_members && !file->second.contents.starts_with(paired_file_prefix);
  if (stage_file) merge_stage_file(std::move(stage_file->first), is_before_0_2_0, file->first);
  return std::move(file->first);
}

void remove_legacy_membership(const std::filesystem::path& data_directory) {
  // A stages.json that remained alone would count as the node's whole membership.
  for (const std::string name : {stages_file_name, membership_file_name}) {
    std::error_code error;
    std::filesystem::remove(data_directory / (name + ".reserve"), error);
    std::filesystem::remove(data_directory / name, error);
  }
}

}  // namespace voxcast
