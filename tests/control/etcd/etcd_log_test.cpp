#include "control/etcd/etcd_log.h"

#include <unistd.h>

#include <sstream>

#include <gtest/gtest.h>

#include "runtime/file.h"

namespace voxcast {
namespace {

// Written by etcd 3.4, which reported this raftTerm and raftIndex. It includes two snapshots.
const std::filesystem::path fixture_directory = "tests/control/etcd/fixtures";
constexpr LogPosition fixture_position{.term = 2, .index = 13};

TEST(EtcdLog, ReadsThePositionThatEtcdReports) {
  EXPECT_EQ(read_log_position(fixture_directory), fixture_position);
  EXPECT_EQ(read_log_position(fixture_directory / "missing"), LogPosition());
}

TEST(EtcdLog, ATruncatedLogEndsAtItsLastWholeEntry) {
  const std::string contents =
      *read_text_file(fixture_directory / "0000000000000000-0000000000000000.wal");
  LogPosition previous_position;
  for (std::size_t size = 0; size <= contents.size(); ++size) {
    std::istringstream file(contents.substr(0, size));
    const LogPosition position = read_log_file(file, {});
    ASSERT_LE(position.index - previous_position.index, 1U) << "size " << size;
    previous_position = position;
  }
  EXPECT_EQ(previous_position, fixture_position);
}

TEST(EtcdLog, ChecksumsRejectAChangedPositionAndAcceptATornWrite) {
  const std::string contents =
      *read_text_file(fixture_directory / "0000000000000000-0000000000000000.wal");
  EXPECT_TRUE(verify_log(fixture_directory));
  for (std::size_t index = 0; index < contents.size(); ++index) {
    std::string damaged = contents;
    damaged[index] ^= 0x10;
    std::istringstream file(damaged);
    std::istringstream copy(damaged);
    EXPECT_TRUE(!has_valid_checksums(file) || read_log_file(copy, {}) <= fixture_position) << index;
  }
  std::istringstream torn_file(contents.substr(0, 512) + std::string(contents.size(), '\0'));
  EXPECT_TRUE(has_valid_checksums(torn_file));
}

TEST(EtcdLog, ReadsTheCurrentTermFromTheLastStateRecord) {
  EXPECT_EQ(read_current_term(fixture_directory), fixture_position.term);
  EXPECT_EQ(read_current_term(fixture_directory / "missing"), 0U);
}

TEST(EtcdLog, CommitsTheLastEntryWithTheRecordThatEtcdWrites) {
  const std::string name = "0000000000000000-0000000000000000.wal";
  const std::string contents = *read_text_file(fixture_directory / name);
  const auto read_position = [&contents](std::size_t size) {
    std::istringstream file(contents.substr(0, size));
    return read_log_file(file, {});
  };
  // The shortest log with the last entry lacks the record that commits it.
  std::size_t size = 0;
  while (read_position(size) < fixture_position) ++size;
  const std::filesystem::path directory = testing::TempDir() + "commit-" + std::to_string(getpid());
  std::filesystem::create_directories(directory);
  const auto commit_log = [&](const std::string& log) {
    EXPECT_TRUE(write_file(directory / name, as_byte_span(log)));
    EXPECT_TRUE(commit_last_entry(directory));
    return *read_text_file(directory / name);
  };
  const std::string committed = commit_log(contents.substr(0, size));
  ASSERT_GT(committed.size(), size);
  EXPECT_EQ(committed, contents.substr(0, committed.size()));
  EXPECT_EQ(commit_log(committed), committed);
  const std::string torn = contents.substr(0, size + 12);
  EXPECT_EQ(commit_log(torn), torn);
  std::filesystem::remove_all(directory);
}

TEST(EtcdLog, ReadsTheClusterId) {
  EXPECT_EQ(read_cluster_id(fixture_directory), 0xcdf818194e3a8c32U);
  EXPECT_EQ(read_cluster_id(fixture_directory / "missing"), 0U);
}

}  // namespace
}  // namespace voxcast
