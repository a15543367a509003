#include "node/cache_files.h"

#include <fstream>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

// Starts a membership.json that was saved together with stages.json.
constexpr const char* paired_member = R"("has_stages_file":true,)";

class CacheFilesTest : public testing::Test {
 protected:
  void write_snapshot(const char* file_name, const char* store_id, int revision, const char* state,
                      int change_time_s, const std::string& first_members = "") {
    ASSERT_TRUE(write_state_file(
        directory / file_name,
        fmt::format(R"({{{}"store_id":"{}","revision":{},"membership":{{"stages":[{{"name":"main",)"
                    R"("state":"{}","state_change_time":{}000000}}]}}}})",
                    first_members, store_id, revision, state, change_time_s)));
  }

  StageState load_state() {
    return load_legacy_membership(directory.get_path()).value().stages.at(0).state;
  }

  TemporaryDirectory directory;
};

TEST_F(CacheFilesTest, AHoldFromAPeerOutlastsADamagedMembershipFile) {
  write_snapshot("stages.json", "store", 1, "live", 1,
                 R"("peer_states":[{"name":"main","state":"hold","state_change_time":2000000}],)");
  write_snapshot("membership.json", "store", 1, "live", 1, paired_member);
  EXPECT_EQ(load_state(), StageState::Hold);
  std::ofstream(directory / "membership.json") << "damaged";
  EXPECT_EQ(load_state(), StageState::Hold);
}

TEST_F(CacheFilesTest, DetectsDamageToAnyByteOfTheMembershipFile) {
  write_snapshot("membership.json", "store", 1, "live", 1, paired_member);
  const std::string text = *read_text_file(directory / "membership.json");
  for (std::size_t index = 0; index < text.size(); ++index) {
    std::string damaged = text;
    damaged[index] ^= 1;
    ASSERT_FALSE(parse_state_file(damaged)) << index;
    ASSERT_TRUE(has_state_file_member(damaged)) << index;
  }
  std::ofstream(directory / "membership.json") << text << ' ';
  EXPECT_FALSE(load_legacy_membership(directory.get_path()));
}

TEST_F(CacheFilesTest, OnlyALaterStateOverridesTheFileOfAnEarlierRelease) {
  write_snapshot("stages.json", "store", 1, "hold", 2);
  for (const int change_time_s : {1, 2, 3}) {
    write_snapshot("membership.json", "rebuilt", 5, "live", change_time_s);
    EXPECT_EQ(load_state(), change_time_s < 2 ? StageState::Hold : StageState::Live);
  }
}

// Either file can be the older one.
TEST_F(CacheFilesTest, TheLaterOfTheTwoFilesGivesTheState) {
  for (const char* store_id : {"store", "rebuilt", ""}) {
    for (const auto& [held_name, live_name] : {std::pair("stages.json", "membership.json"),
                                               std::pair("membership.json", "stages.json")}) {
      write_snapshot(held_name, store_id, 2, "hold", 2, paired_member);
      write_snapshot(live_name, "store", 1, "live", 1, paired_member);
      EXPECT_EQ(load_state(), StageState::Hold) << store_id << " " << held_name;
    }
  }
}

TEST_F(CacheFilesTest, RemovesBothFilesAndTheirReserves) {
  for (const char* name : {"stages.json", "membership.json", "membership.json.reserve"})
    write_snapshot(name, "store", 1, "live", 1);
  remove_legacy_membership(directory.get_path());
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

}  // namespace
}  // namespace voxcast
