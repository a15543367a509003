#include "archive/storage/file_disk.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <gtest/gtest.h>

#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace {

std::atomic<int> fsync_count = 0;
std::atomic<int> failing_fsync_number = 0;

}  // namespace

// Replaces the C library's function in this test program.
extern "C" int fsync(int descriptor) {
  if (++fsync_count != failing_fsync_number)
    return static_cast<int>(syscall(SYS_fsync, descriptor));
  errno = EIO;
  return -1;
}

namespace voxcast {
namespace {

Status write_through_disk(const std::filesystem::path& root, std::uint64_t reserved_size,
                          std::string path = "stage/bucket/segment") {
  EventLoop loop;
  FileDisk disk(loop, root, reserved_size);
  std::optional<Status> outcome;
  disk.write_file(std::move(path), std::make_shared<std::string>("frames"),
                  [&](TimePoint, Status status) { outcome = std::move(status); });
  loop.run_until([&] { return outcome.has_value(); }, 60s);
  return outcome.value();
}

TEST(FileDisk, FailsIfAnyFsyncFails) {
  // Two for each of the two new directories, then the file and the file's directory.
  constexpr int expected_fsync_count = 6;
  for (int number = 1; number <= expected_fsync_count + 1; ++number) {
    const TemporaryDirectory root;
    fsync_count = 0;
    failing_fsync_number = number;
    EXPECT_EQ(static_cast<bool>(write_through_disk(root.get_path(), 0)),
              number > expected_fsync_count);
    EXPECT_EQ(fsync_count, std::min(number, expected_fsync_count));
    EXPECT_EQ(std::filesystem::exists(root / "stage/bucket/segment"),
              number >= expected_fsync_count);
  }
  failing_fsync_number = 0;
}

TEST(FileDisk, RemovesOnlyTheTemporaryFilesOfEarlierRuns) {
  const TemporaryDirectory root;
  std::filesystem::create_directory(root / "bucket");
  for (const auto& [name, age] : {std::pair("old.tmp", 1h), {"new.tmp", -1h}, {"old.vxs", 1h}}) {
    ASSERT_TRUE(write_file(root / "bucket" / name, {}, {.is_durable = false}));
    std::filesystem::last_write_time(root / "bucket" / name, std::chrono::file_clock::now() - age);
  }
  EventLoop loop;
  FileDisk disk(loop, root.get_path(), 0);
  std::vector<std::string> names;
  disk.list_directory("bucket", [&](TimePoint, const auto& result) { names = *result; });
  ASSERT_TRUE(loop.run_until([&] { return !names.empty(); }, 60s));
  EXPECT_EQ(names, (std::vector<std::string>{"new.tmp", "old.vxs"}));
  EXPECT_FALSE(std::filesystem::exists(root / "bucket/old.tmp"));
}

TEST(FileDisk, LeavesTheReservedSpaceFree) {
  const TemporaryDirectory root;
  const Status status =
      write_through_disk(root.get_path(), std::filesystem::space(root.get_path()).capacity);
  ASSERT_FALSE(status);
  EXPECT_TRUE(status.error().message.starts_with("disk full"));
}

TEST(FileDisk, AFileInTheRootMayUseTheReservedSpace) {
  const TemporaryDirectory root;
  EXPECT_TRUE(write_through_disk(root.get_path(), std::filesystem::space(root.get_path()).capacity,
                                 "state"));
}

}  // namespace
}  // namespace voxcast
