#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "cluster/control/membership_json.h"
#include "runtime/state_file.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

// Commit 6c8a6fd ignores a file that lacks one of these members, and starts from initial_state.
bool has_first_release_members(const nlohmann::json& file) {
  return file.contains("store_id") && file.contains("revision") && file.contains("membership");
}

TEST(Downgrade, TheFirstReleaseReadsTheMembershipFile) {
  const auto file =
      nlohmann::json::parse(format_state_file(format_membership_json(MembershipSnapshot{})));
  EXPECT_TRUE(has_first_release_members(file.at("contents")));  // The documented conversion.
  VOXCAST_EXPECT_FAILURE("OPERATOR-8", [&] { EXPECT_TRUE(has_first_release_members(file)); });
}

}  // namespace
}  // namespace voxcast
