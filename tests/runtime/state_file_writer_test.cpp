#include "runtime/state_file_writer.h"

#include <thread>

#include <gtest/gtest.h>

#include "core/time.h"
#include "runtime/state_file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

bool has_contents(const std::filesystem::path& path, std::string_view expected) {
  const Result<StateFile> file = read_state_file(path);
  return file && file->contents == expected;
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

}  // namespace
}  // namespace voxcast
