#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "node/cache_files.h"
#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

// Commit 6c8a6fd ignores a file that lacks one of these members, and starts from initial_state.
bool has_first_release_members(const nlohmann::json& file) {
  return file.contains("store_id") && file.contains("revision") && file.contains("membership");
}

TEST(Downgrade, TheFirstReleaseReadsTheMembershipFile) {
  const TemporaryDirectory directory;
  const MembershipSnapshot cache{
      "store",
      1,
      {.stages = {{.name = "main", .state = StageState::Hold}}, .revoked_tickets = {"a"}}};
  {
    StateFileWriter writer;
    save_membership(writer, directory.get_path(), cache);
  }
  const std::string text = *read_text_file(directory / "membership.json");
  const auto file = nlohmann::json::parse(text);
  EXPECT_TRUE(has_first_release_members(file.at("contents")));
  ASSERT_TRUE(has_first_release_members(file));
  EXPECT_EQ(*parse_membership_json<MembershipSnapshot>(text), cache);
}

}  // namespace
}  // namespace voxcast
