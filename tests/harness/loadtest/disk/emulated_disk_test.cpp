#include "harness/loadtest/disk/emulated_disk.h"

#include <future>

#include <gtest/gtest.h>

#include "core/time.h"
#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

class EmulatedDiskTest : public testing::Test {
 protected:
  void SetUp() override {
    auto disk = EmulatedDisk::create(root_);
    ASSERT_TRUE(disk) << disk.error().message;
    disk_ = std::move(*disk);
    std::filesystem::create_directory(root_);
  }

  // Runs a shell command in the disk's directory. Returns whether it succeeded.
  bool run_command(const std::string& command) {
    return static_cast<bool>(disk_->attach_process([&]() -> Status {
      if (std::system(("cd " + root_.string() + " && " + command).c_str()) == 0) return {};
      return make_error(ErrorCode::Io, command);
    }));
  }

  void run_until_power_loss(const std::string& command) {
    ASSERT_TRUE(run_command(command));
    ASSERT_TRUE(disk_->discard_unsynced_writes());
  }

  std::optional<std::string> read_text(const char* path) {
    const Result<std::string> text = read_text_file(root_ / path);
    return text ? std::optional(*text) : std::nullopt;
  }

  TemporaryDirectory directory_;
  std::filesystem::path root_ = directory_.get_path() / "disk";
  std::unique_ptr<EmulatedDisk> disk_;
};

TEST_F(EmulatedDiskTest, PowerLossUndoesUnsyncedOverwritesTruncationsAndAppends) {
  ASSERT_TRUE(run_command(
      "printf durable > log && sync log && printf XX | dd of=log bs=1 seek=1 conv=notrunc "
      "status=none && truncate -s 2 log && printf 0123456789 >> log"));
  EXPECT_EQ(read_text("log"), "dX0123456789");
  ASSERT_TRUE(disk_->discard_unsynced_writes());
  EXPECT_EQ(read_text("log"), "durable");
}

TEST_F(EmulatedDiskTest, DirectorySyncKeepsTheNameButNotTheData) {
  run_until_power_loss("printf data > named && sync . && mkdir new && printf data > new/unnamed");
  EXPECT_EQ(read_text("named"), "");
  EXPECT_FALSE(std::filesystem::exists(root_ / "new"));
}

TEST_F(EmulatedDiskTest, RenameSurvivesOnlyAfterASync) {
  run_until_power_loss(
      "printf old > target && printf new > temporary && sync target temporary && "
      "mv temporary target");
  EXPECT_EQ(read_text("target"), "old");

  run_until_power_loss("mv temporary target && sync .");
  EXPECT_EQ(read_text("target"), "new");
  EXPECT_EQ(read_text("temporary"), std::nullopt);
}

TEST_F(EmulatedDiskTest, PowerLossRestoresADirectoryWhoseRemovalWasNotSynced) {
  run_until_power_loss("mkdir wal && printf data > wal/0 && sync wal/0 && rm -r wal");
  EXPECT_EQ(read_text("wal/0"), "data");
}

TEST_F(EmulatedDiskTest, PowerLossDoesNotRestoreAReplacedDisk) {
  ASSERT_TRUE(run_command("printf data > file && sync file"));
  std::filesystem::remove_all(root_);
  ASSERT_TRUE(disk_->commit_entries());
  ASSERT_TRUE(disk_->discard_unsynced_writes());
  EXPECT_EQ(read_text("file"), std::nullopt);
}

TEST_F(EmulatedDiskTest, FullDiskRefusesOnlyItsOwnWrites) {
  ASSERT_TRUE(run_command("printf data > file"));
  disk_->set_conditions(false, true);
  EXPECT_TRUE(run_command("cat file | LC_ALL=C tee -a file 2>&1 | grep -q 'No space left'"));
  EXPECT_TRUE(run_command("printf text > ../disk.log"));
  EXPECT_EQ(read_text("file"), "data");
}

TEST_F(EmulatedDiskTest, StallBlocksWritesUntilReverted) {
  disk_->set_conditions(true, false);
  std::future<bool> write =
      std::async(std::launch::async, [&] { return run_command("printf data > file"); });
  EXPECT_EQ(write.wait_for(100ms), std::future_status::timeout);
  disk_->set_conditions(false, false);
  EXPECT_TRUE(write.get());
  EXPECT_EQ(read_text("file"), "data");
}

TEST_F(EmulatedDiskTest, StalledSyncOfAKilledProcessMakesNothingDurable) {
  ASSERT_TRUE(run_command("printf data > file"));
  disk_->set_conditions(true, false);
  EXPECT_FALSE(run_command("timeout --foreground -s KILL 0.1 sync file"));
  disk_->set_conditions(false, false);
  ASSERT_TRUE(disk_->discard_unsynced_writes());
  EXPECT_EQ(read_text("file"), std::nullopt);
}

}  // namespace
}  // namespace voxcast
