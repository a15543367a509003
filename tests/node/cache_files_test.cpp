#include "node/cache_files.h"

#include "control/stage_cache.h"
#include "control/stage_record.h"
#include "runtime/file.h"
#include "support/small_disk.h"

namespace voxcast {
namespace {

MembershipSnapshot make_live_cache() {
  MembershipSnapshot cache{"store", 1, {.stages = {{.name = "main"}}}};
  record_state_change(cache.membership.stages[0], StageState::Live, ClusterTime(1s));
  return cache;
}

MembershipSnapshot make_held_cache(int revoked_count = 0) {
  MembershipSnapshot cache = make_live_cache();
  ++cache.revision;
  record_state_change(cache.membership.stages[0], StageState::Hold, ClusterTime(2s));
  for (int index = 0; index < revoked_count; ++index)
    cache.membership.revoked_tickets.push_back(fmt::format("{:064}", index));
  cache.signed_copies = {format_membership_json(cache)};
  return cache;
}

void save_and_wait(const std::filesystem::path& directory, const MembershipSnapshot& cache) {
  StateFileWriter writer;
  save_membership(writer, directory, cache);
}

// Returns what a restarted node loads.
MembershipSnapshot save_on_full_disk(const std::filesystem::path& directory,
                                     const MembershipSnapshot& cache) {
  save_and_wait(directory, make_live_cache());
  std::ofstream(directory / "filler")
      << std::string(std::filesystem::space(directory).capacity, 'x');
  save_and_wait(directory, cache);
  return load_membership(directory, {}).snapshot;
}

TEST(CacheFiles, SavesAHoldOnAFullDiskAlthoughTheRevocationsOutgrowTheirReserve) {
  expect_success_in_child_process([](const std::filesystem::path& directory) {
    if (!mount_small_disk(directory)) return no_mount_exit_status;
    const MembershipSnapshot cache = make_held_cache(4000);
    const MembershipSnapshot loaded = save_on_full_disk(directory, cache);
    if (!loaded.membership.revoked_tickets.empty()) return 2;
    return extract_stage_cache(loaded) == extract_stage_cache(cache) ? 0 : 1;
  });
}

TEST(CacheFiles, AHoldFromAPeerOutlastsADamagedMembershipFile) {
  const TemporaryDirectory directory;
  MembershipSnapshot cache = make_live_cache();
  cache.peer_states = {{"main", StageState::Hold, ClusterTime(2s)}};
  save_and_wait(directory.get_path(), cache);
  std::ofstream(directory.get_path() / "membership.json") << "damaged";
  const MembershipView view(load_membership(directory.get_path(), {}));
  EXPECT_EQ(view.get_membership().stages.at(0).state, StageState::Hold);
}

TEST(CacheFiles, SavesTheLongestRevocationListOnAFullDisk) {
  expect_success_in_child_process([](const std::filesystem::path& directory) {
    if (!mount_small_disk(directory, "size=16m")) return no_mount_exit_status;
    const MembershipSnapshot cache = make_held_cache(20'000);
    return save_on_full_disk(directory, cache) == cache ? 0 : 1;
  });
}

TEST(CacheFiles, DetectsDamageToAnyByteOfTheMembershipFile) {
  const TemporaryDirectory directory;
  save_and_wait(directory.get_path(), make_live_cache());
  const std::string text = *read_text_file(directory / "membership.json");
  for (std::size_t index = 0; index < text.size(); ++index) {
    std::string damaged = text;
    damaged[index] ^= 1;
    ASSERT_FALSE(parse_state_file(damaged)) << index;
    ASSERT_TRUE(has_state_file_member(damaged)) << index;
  }
  std::ofstream(directory / "membership.json") << text << ' ';
  EXPECT_EQ(load_membership(directory.get_path(), {}).snapshot.revision, 0);
}

TEST(CacheFiles, AHoldOutlastsADamagedMembershipFile) {
  const TemporaryDirectory directory;
  save_and_wait(directory.get_path(), make_held_cache());
  std::ofstream(directory.get_path() / "membership.json") << "damaged";
  const CachedMembership loaded = load_membership(
      directory.get_path(), {.stages = {{.name = "main", .state = StageState::Live}}});
  EXPECT_EQ(loaded.snapshot.membership.stages, make_held_cache().membership.stages);
  EXPECT_FALSE(MembershipView(loaded).is_cacheable());
}

TEST(CacheFiles, OnlyALaterStateOverridesTheFileOfAnEarlierRelease) {
  const TemporaryDirectory directory;
  MembershipSnapshot cache = make_live_cache();
  record_estimated_change(cache.membership.stages[0], StageState::Hold, ClusterTime(2s), 1);
  cache.membership.stages[0].settings_change_time = ClusterTime(2s);
  save_and_wait(directory.get_path(), cache);
  for (const Duration change_time : {1s, 2s, 3s}) {
    const MembershipSnapshot earlier_release_cache{
        "rebuilt",
        5,
        {.stages = {{.name = "main",
                     .state = StageState::Live,
                     .state_change_time = ClusterTime(change_time),
                     .frame_rate_hz = 15}}}};
    ASSERT_TRUE(write_state_file(directory / "membership.json",
                                 format_membership_json(earlier_release_cache)));
    EXPECT_EQ(load_membership(directory.get_path(), {}).snapshot,
              change_time < 2s ? cache : earlier_release_cache);
  }
}

// 0.1.0 updates only membership.json, so either file can be the older one.
TEST(CacheFiles, TheLaterOfTheTwoFilesGivesTheState) {
  for (const char* store_id : {"store", "rebuilt", ""}) {
    MembershipSnapshot held = make_held_cache();
    held.store_id = store_id;
    for (auto [stage_cache, cache] :
         {std::pair(held, make_live_cache()), std::pair(make_live_cache(), held)}) {
      merge_stage_cache(stage_cache, cache);
      EXPECT_EQ(extract_stage_cache(cache), extract_stage_cache(held)) << store_id;
    }
  }
}

}  // namespace
}  // namespace voxcast
