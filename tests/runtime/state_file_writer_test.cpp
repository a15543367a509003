#include "runtime/state_file_writer.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include <gtest/gtest.h>

#include "core/time.h"
#include "runtime/file_descriptor.h"
#include "runtime/state_file.h"
#include "runtime/temporary_directory.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

constexpr int no_mount_exit_status = 77;

bool has_contents(const std::filesystem::path& path, std::string_view expected) {
  const Result<StateFile> file = read_state_file(path);
  return file && file->contents == expected;
}

// Mounts a file system of 1 MiB that only this process sees.
bool mount_small_disk(const std::filesystem::path& directory) {
  const uid_t user_id = getuid();
  const gid_t group_id = getgid();
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return false;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << "0 " << user_id << " 1";
  std::ofstream("/proc/self/gid_map") << "0 " << group_id << " 1";
  return mount("tmpfs", directory.c_str(), "tmpfs", 0, "size=1m") == 0;
}

// Returns an exit status.
int save_on_full_disk(const std::filesystem::path& directory) {
  if (!mount_small_disk(directory)) return no_mount_exit_status;
  StateFileWriter().save_file(directory / "state", "live", true);
  for (const char* state : {"hold", "live", "ended"}) {
    std::ofstream(directory / "filler", std::ios::app) << std::string(1 << 20, 'x');
    if (write_state_file(directory / "other", state)) return 2;
    StateFileWriter().save_file(directory / "state", state, true);
    if (!has_contents(directory / "state", state)) return 1;
  }
  return 0;
}

int save_larger_file_on_full_disk(const std::filesystem::path& directory) {
  if (!mount_small_disk(directory)) return no_mount_exit_status;
  StateFileWriter().save_file(directory / "state", "live", true);
  std::ofstream(directory / "filler") << std::string(1 << 20, 'x');
  const std::string state = "hold" + std::string(400'000, 'x');
  StateFileWriter().save_file(directory / "state", state, true);
  return has_contents(directory / "state", state) ? 0 : 1;
}

int save_beside_another_writer(const std::filesystem::path& directory) {
  if (!mount_small_disk(directory)) return no_mount_exit_status;
  StateFileWriter().save_file(directory / "state", "live", true);
  const FileDescriptor filler(open((directory / "filler").c_str(), O_WRONLY | O_CREAT, 0600));
  const std::string block(1 << 20, 'x');
  const auto fill_disk = [&] { std::ignore = write(filler.get(), block.data(), block.size()); };
  fill_disk();
  const std::jthread other_writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) fill_disk();
  });
  for (std::size_t index = 0; index < 200; ++index) {
    const std::string state = std::string(index % 3 * 20'000, '-') + std::to_string(index);
    StateFileWriter().save_file(directory / "state", state, true);
    const Result<StateFile> file = read_state_file(directory / "state");
    if (!file || file->contents.substr(0, file->contents.find_last_not_of(' ') + 1) != state)
      return 1;
  }
  return 0;
}

// run_test returns an exit status.
int run_in_child_process(int (*run_test)(const std::filesystem::path& directory)) {
  const TemporaryDirectory directory;
  const pid_t process_id = fork();
  if (process_id == 0) _exit(run_test(directory.get_path()));
  int status = 0;
  EXPECT_EQ(waitpid(process_id, &status, 0), process_id);
  return status;
}

void expect_success_in_child_process(int (*run_test)(const std::filesystem::path& directory)) {
  const int status = run_in_child_process(run_test);
  if (WEXITSTATUS(status) == no_mount_exit_status) GTEST_SKIP() << "no user namespaces";
  EXPECT_EQ(status, 0);
}

TEST(StateFileWriter, SavesAFileThatOutgrowsItsReserve) {
  const int status = run_in_child_process(save_larger_file_on_full_disk);
  if (WEXITSTATUS(status) == no_mount_exit_status) GTEST_SKIP() << "no user namespaces";
  VOXCAST_EXPECT_FAILURE("T11-4", [&] { EXPECT_EQ(status, 0); });
}

TEST(StateFileWriter, RepeatsAFailedWriteWithTheLatestContents) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "a/state";
  // Files are written in the order of their paths, so this one follows a failure.
  const std::filesystem::path marker_path = directory.get_path() / "b";
  StateFileWriter writer;
  writer.save_file(path, "live");
  writer.save_file(path, "hold");
  writer.save_file(marker_path, "marker");
  while (!std::filesystem::exists(marker_path)) std::this_thread::sleep_for(1ms);

  std::filesystem::create_directory(path.parent_path());
  writer.retry_failed_writes();
  for (int attempt = 0; attempt < 1000 && !std::filesystem::exists(path); ++attempt)
    std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(has_contents(path, "hold"));
}

TEST(StateFileWriter, SavesEachChangeOnAFullDisk) {
  expect_success_in_child_process(save_on_full_disk);
}

TEST(StateFileWriter, SavesEachChangeWhileAnotherProgramKeepsTheDiskFull) {
  expect_success_in_child_process(save_beside_another_writer);
}

}  // namespace
}  // namespace voxcast
