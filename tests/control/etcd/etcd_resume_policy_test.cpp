#include "control/etcd/etcd_resume_policy.h"

#include <algorithm>
#include <sstream>
#include <vector>

#include <gtest/gtest.h>

#include "runtime/file.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

using Members = std::vector<EtcdMemberState>;

// Lets each stopped member decide in turn, and returns the names of those that then run.
std::string start_members(Members& members) {
  std::string names;
  for (std::size_t index = 0; index < members.size(); ++index) {
    EtcdMemberState& member = members[index];
    Members peers = members;
    peers.erase(peers.begin() + static_cast<std::ptrdiff_t>(index));
    EtcdMemberState own = member;
    exclude_other_clusters(own, peers);
    member.is_running |= own.has_data && may_resume(own, peers);
    if (member.is_running) names += member.name;
  }
  return names;
}

Members make_members(LogPosition first, LogPosition second, LogPosition third) {
  return {{.name = "a", .has_data = true, .log_position = first},
          {.name = "b", .has_data = true, .log_position = second},
          {.name = "c", .has_data = true, .log_position = third}};
}

TEST(EtcdResumePolicy, AQuorumFormsAndEveryQuorumHasTheNewestLog) {
  for (std::uint64_t digits = 0; digits < 27; ++digits) {
    for (std::size_t running_index = 0; running_index <= 3; ++running_index) {
      Members members = make_members({1, digits % 3}, {1, digits / 3 % 3}, {1, digits / 9});
      if (running_index < members.size()) members[running_index].is_running = true;
      EXPECT_GE(start_members(members).size(), 2U);
      const EtcdMemberState newest = std::ranges::max(members, {}, &EtcdMemberState::log_position);
      const auto is_stale_voter = [&](const EtcdMemberState& member) {
        return member.is_running && member.log_position < newest.log_position;
      };
      EXPECT_LE(std::ranges::count_if(members, is_stale_voter), 1)
          << "digits " << digits << ", running_index " << running_index;
    }
  }
}

TEST(EtcdResumePolicy, ExactlyTheNewestQuorumResumesInAClusterOfAnySize) {
  Members members;
  for (const std::string expected_names : {"a", "ab", "bc", "bcd", "cde"}) {
    members.push_back(
        {.name = {expected_names.back()}, .has_data = true, .log_position = {1, members.size()}});
    Members started_members = members;
    EXPECT_EQ(start_members(started_members), expected_names);
  }
}

TEST(EtcdResumePolicy, TheTermPrecedesTheIndex) {
  Members members = make_members({1, 90}, {2, 10}, {2, 20});
  EXPECT_EQ(start_members(members), "bc");
}

TEST(EtcdResumePolicy, TwoMembersResumeWithoutAnEmptyOrDamagedThird) {
  Members with_empty_disk = make_members({1, 10}, {1, 20}, {});
  with_empty_disk[2].has_data = false;
  EXPECT_EQ(start_members(with_empty_disk), "ab");
  Members with_damaged_disk = make_members({1, 10}, {1, 20}, {1, 30});
  with_damaged_disk[2].is_damaged = true;
  EXPECT_EQ(start_members(with_damaged_disk), "ab");
}

TEST(EtcdResumePolicy, AMemberThatCannotStartKeepsItsDataUnlessAnIntactOneRuns) {
  const EtcdMemberState damaged{.has_data = true, .is_damaged = true, .is_running = true};
  const EtcdMemberState intact{.has_data = true, .is_running = true};
  EXPECT_TRUE(may_quarantine(damaged, Members{damaged, intact}));
  EXPECT_FALSE(may_quarantine(damaged, Members{damaged, {}}));
  EXPECT_FALSE(may_quarantine(intact, Members{intact, intact}));
}

// Every disk is full. Two members have failed to start three times, and the third only twice.
TEST(EtcdResumePolicy, TheNewestLogOutlastsFullDisks) {
  Members members = make_members({1, 20}, {1, 20}, {1, 10});
  members[0].is_damaged = members[1].is_damaged = members[2].is_running = true;
  for (EtcdMemberState& member : members) member.is_disk_unwritable = true;
  EXPECT_FALSE(may_quarantine(members[0], std::span(members).subspan(1)));
  members[2].log_position = {1, 20};
  EXPECT_FALSE(may_quarantine(members[0], std::span(members).subspan(1)));
}

TEST(EtcdResumePolicy, TwoFullDisksGiveUpTheirDataOnlyForAMemberWithEveryEntry) {
  for (std::uint64_t digits = 0; digits < 27; ++digits) {
    Members members = make_members({1, digits % 3}, {1, digits / 3 % 3}, {1, digits / 9});
    for (EtcdMemberState& member : std::span(members).first(2))
      member.is_damaged = member.is_disk_unwritable = true;
    members[2].is_running = true;
    const EtcdMemberState newest = std::ranges::max(members, {}, &EtcdMemberState::log_position);
    EXPECT_EQ(may_quarantine(members[0], std::span(members).subspan(1)),
              members[2].log_position == newest.log_position)
        << "digits " << digits;
  }
}

// --force-new-cluster drops the entries beyond the commit index that a log has recorded.
TEST(EtcdResumePolicy, TwoFullDisksKeepAnEntryThatARecoveryWouldDrop) {
  const std::string contents =
      *read_text_file("tests/control/etcd/fixtures/0000000000000000-0000000000000000.wal");
  const auto read_position = [&contents](std::size_t size) {
    std::istringstream file(contents.substr(0, size));
    return read_log_file(file, {});
  };
  const LogPosition position = read_position(contents.size());
  ASSERT_GT(position.index, 0U);
  // The shortest log with the last entry lacks the record that commits it.
  std::size_t size = 0;
  while (read_position(size) < position) ++size;
  Members members = make_members(position, position, read_position(size));
  for (EtcdMemberState& member : std::span(members).first(2))
    member.is_damaged = member.is_disk_unwritable = true;
  members[2].is_running = true;
  VOXCAST_EXPECT_FAILURE(
      "T33-2", [&] { EXPECT_FALSE(may_quarantine(members[0], std::span(members).subspan(1))); });
}

// --recover is refused if would_lose_peer_data() holds for a peer.
TEST(EtcdResumePolicy, ANewerLogOnAFullDiskCountsAsNewerData) {
  Members members = make_members({1, 20}, {1, 20}, {1, 10});
  ASSERT_TRUE(has_newer_data(members[0], members[2]));
  members[0].is_damaged = members[0].is_disk_unwritable = true;
  EXPECT_TRUE(would_lose_peer_data(members[2], members[0]));
  EXPECT_TRUE(would_lose_peer_data(members[2], members[1]));
  EXPECT_FALSE(would_lose_peer_data(members[1], members[0]));
  members[0].is_disk_unwritable = false;
  EXPECT_FALSE(would_lose_peer_data(members[2], members[0]));
}

TEST(EtcdResumePolicy, AMemberThatFailsOnAWritableDiskGivesUpEvenTheNewestLog) {
  Members members = make_members({1, 30}, {1, 20}, {1, 10});
  members[0].is_damaged = members[1].is_damaged = members[2].is_running = true;
  members[1].is_disk_unwritable = members[2].is_disk_unwritable = true;
  EXPECT_TRUE(may_quarantine(members[0], std::span(members).subspan(1)));
}

TEST(EtcdResumePolicy, OnlyTheNewestLogRecoversAndOnlyIfNoOtherClusterCanForm) {
  const EtcdMemberState member{.run_id = 1, .has_data = true, .log_position = {1, 20}};
  const EtcdMemberState empty;
  const EtcdMemberState older{.has_data = true, .log_position = {1, 10}};
  const EtcdMemberState newer{.has_data = true, .log_position = {1, 30}};
  const EtcdMemberState running{.has_data = true, .is_running = true};
  EXPECT_TRUE(may_recover(member, Members{empty, older}));
  EXPECT_TRUE(may_recover(member, Members{empty, empty}));
  EXPECT_FALSE(may_recover(member, Members{empty, newer}));
  EXPECT_FALSE(may_recover(member, Members{empty, running}));
  EXPECT_FALSE(may_recover(member, Members{older, older}));
  EXPECT_FALSE(may_recover(member, Members{empty, older, older, older}));
  EXPECT_FALSE(may_recover(member, {}));
  const EtcdMemberState founder{.run_id = 1, .cluster_token = 1, .has_data = true};
  EXPECT_FALSE(may_recover(founder, Members{empty, empty}));
}

TEST(EtcdResumePolicy, ALongerLogOfAnotherClusterDoesNotBlockTheQuorum) {
  for (const bool is_running : {false, true}) {
    Members members = make_members({2, 10}, {2, 20}, {9, 90});
    members[0].cluster_id = members[1].cluster_id = 1;
    members[2].cluster_id = 2;
    members[2].is_running = is_running;
    EXPECT_EQ(start_members(members), is_running ? "abc" : "ab");
  }
}

TEST(EtcdResumePolicy, OfTwoClustersWithOneDiskEachOnlyOneResumesAndRecovers) {
  Members members = make_members({9, 90}, {2, 20}, {});
  members[0].cluster_id = members[0].run_id = 1;
  members[1].cluster_id = 2;
  members[2].has_data = false;
  EXPECT_EQ(start_members(members), "a");
  exclude_other_clusters(members[0], std::span(members).subspan(1));
  EXPECT_TRUE(may_recover(members[0], std::span(members).subspan(1)));
}

}  // namespace
}  // namespace voxcast
