#include "runtime/state_file_writer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include <gtest/gtest.h>

#include "core/time.h"
#include "runtime/file_descriptor.h"
#include "runtime/state_file.h"
#include "runtime/temporary_directory.h"
#include "support/small_disk.h"

namespace voxcast {
namespace {

bool has_contents(const std::filesystem::path& path, std::string_view expected) {
  const Result<StateFile> file = read_state_file(path);
  return file && file->contents == expected;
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
  const FileDescriptor reserve(open((directory / "state.reserve").c_str(), O_RDONLY));
  StateFileWriter().save_file(directory / "state", std::string(400'000, 'x'), true);
  struct stat attributes{};
  if (fstat(reserve.get(), &attributes) != 0 || attributes.st_nlink != 1) return 2;
  return has_contents(directory / "state", "live") ? 0 : 1;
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

TEST(StateFileWriter, KeepsAReserveThatIsTooSmallForTheContents) {
  expect_success_in_child_process(save_larger_file_on_full_disk);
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
