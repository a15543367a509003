#include "runtime/file.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

namespace fs = std::filesystem;

struct FileTest : testing::Test {
  FileTest() { EXPECT_TRUE(write_file(path, as_byte_span("old"))); }

  std::ptrdiff_t count_entries() const {
    return std::distance(fs::directory_iterator(directory.get_path()), {});
  }

  TemporaryDirectory directory;
  fs::path path = directory / "file";
};

TEST_F(FileTest, TargetChangesOnlyOnCommit) {
  auto file = OutputFile::create(path);
  ASSERT_TRUE(file->write(as_byte_span("ne")));
  ASSERT_TRUE(file->write(as_byte_span("w")));
  EXPECT_EQ(*read_text_file(path), "old");
  ASSERT_TRUE(file->commit());
  EXPECT_EQ(*read_text_file(path), "new");
  EXPECT_EQ(count_entries(), 1);
}

TEST_F(FileTest, AbandonedFileLeavesNothing) {
  ASSERT_TRUE(OutputFile::create(path)->write(as_byte_span("new")));
  EXPECT_EQ(*read_text_file(path), "old");
  EXPECT_EQ(count_entries(), 1);
}

TEST_F(FileTest, RemovesOnlyTheTemporaryFileOfAnUnfinishedWriter) {
  ASSERT_TRUE(write_file(directory / "notes.tmp", {}));
  const auto unfinished = OutputFile::create(path);
  ASSERT_EQ(count_entries(), 3);
  remove_temporary_files(directory.get_path());
  EXPECT_EQ(count_entries(), 2);
  EXPECT_TRUE(fs::exists(path) && fs::exists(directory / "notes.tmp"));
}

TEST_F(FileTest, CommitFailsAfterAFailedWrite) {
  auto file = OutputFile::create(path);
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit small_limit{10, original_limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small_limit);
  const Status status = file->write(Bytes(100));
  setrlimit(RLIMIT_FSIZE, &original_limit);
  EXPECT_FALSE(status);
  EXPECT_FALSE(file->commit());
  EXPECT_EQ(*read_text_file(path), "old");
}

TEST_F(FileTest, ReplacementFollowsALinkAndKeepsAPrivateMode) {
  ASSERT_TRUE(write_file(path, as_byte_span("key"), {.is_private = true}));
  fs::create_symlink(path, directory / "link");
  ASSERT_TRUE(write_file(directory / "link", as_byte_span("new key")));
  EXPECT_EQ(*read_text_file(path), "new key");
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(FileTest, PipeIsWrittenDirectlyAndReadToItsEnd) {
  const fs::path pipe = directory / "pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  const Bytes expected(200000, 7);
  const std::jthread writer([&] { EXPECT_TRUE(write_file(pipe, expected)); });
  EXPECT_TRUE(*read_file(pipe) == expected);
  EXPECT_TRUE(fs::is_fifo(pipe));
}

TEST_F(FileTest, ErrorsNameThePathAndTheCause) {
  EXPECT_EQ(read_file(directory / "missing").error().code, ErrorCode::NotFound);
  EXPECT_THAT(read_file(directory.get_path()).error().message,
              testing::HasSubstr("Is a directory"));
  EXPECT_THAT(write_file(directory / "missing/out", {}).error().message,
              testing::HasSubstr("missing/out: No such file"));
}

}  // namespace
}  // namespace voxcast
