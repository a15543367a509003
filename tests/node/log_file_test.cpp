#include "node/log_file.h"

#include <algorithm>

#include <fcntl.h>

#include <thread>

#include "control/log/test_log.h"
#include "runtime/file.h"
#include "support/small_disk.h"

namespace voxcast {
namespace {

using Batches = std::vector<CommandBatch>;

void ignore_error(const Error&) {}

CommandBatch make_state_batch(RunId run) { return sign_run(run, {{.key = test_stage_key}})[0]; }

Batches make_revocation_batches(std::size_t count) {
  return sign_run(1000, make_revocation_commands(make_revocations(count, std::string(59, 'x'))));
}

void save_and_wait(const std::filesystem::path& directory, const Batches& batches) {
  LogFiles files(directory, ignore_error);
  for (const CommandBatch& batch : batches) files.append_batch(batch);
}

Batches load_batches(const std::filesystem::path& directory) {
  Batches batches = LogFiles(directory, ignore_error).take_loaded_batches();
  std::ranges::sort(batches, {}, &CommandBatch::first_id);
  return batches;
}

void fill_disk(const std::filesystem::path& directory) {
  std::ofstream(directory / "filler", std::ios::app)
      << std::string(std::filesystem::space(directory).capacity, 'x');
}

TEST(LogFiles, SavesAHoldOnAFullDiskAlthoughTheRevocationsOutgrowTheirReserve) {
  expect_success_in_child_process([](const std::filesystem::path& directory) {
    if (!mount_small_disk(directory)) return no_mount_exit_status;
    save_and_wait(directory, {make_state_batch(1)});
    fill_disk(directory);
    Batches batches = make_revocation_batches(20'000);
    batches.push_back(make_state_batch(2));
    save_and_wait(directory, batches);
    const Batches loaded = load_batches(directory);
    if (loaded.size() > batches.size()) return 2;
    return loaded.at(1) == make_state_batch(2) ? 0 : 1;
  });
}

TEST(LogFiles, Saves20000RevocationsOnAFullDisk) {
  expect_success_in_child_process([](const std::filesystem::path& directory) {
    if (!mount_small_disk(directory, "size=16m")) return no_mount_exit_status;
    save_and_wait(directory, {make_state_batch(1)});
    fill_disk(directory);
    const Batches batches = make_revocation_batches(20'000);
    save_and_wait(directory, batches);
    return load_batches(directory).size() == batches.size() + 1 ? 0 : 1;
  });
}

TEST(LogFiles, SavesEachChangeWhileAnotherProgramKeepsTheDiskFull) {
  expect_success_in_child_process([](const std::filesystem::path& directory) {
    if (!mount_small_disk(directory)) return no_mount_exit_status;
    save_and_wait(directory, {make_state_batch(1)});
    fill_disk(directory);
    const std::jthread other_writer([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) fill_disk(directory);
    });
    for (RunId run = 2; run <= 200; ++run) {
      save_and_wait(directory, {make_state_batch(run)});
      if (load_batches(directory).size() != run) return 1;
    }
    return 0;
  });
}

TEST(LogFiles, DetectsDamageToAnyByteAndKeepsTheOtherRecords) {
  const std::string record = format_log_record(make_state_batch(1));
  const std::string bytes = record + format_log_record(make_state_batch(2));
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::string damaged = bytes;
    damaged[index] ^= 1;
    const LogFileContents contents = parse_log_file(damaged);
    ASSERT_TRUE(contents.is_damaged) << index;
    ASSERT_EQ(contents.batches, Batches{make_state_batch(index < record.size() ? 2 : 1)}) << index;
  }
}

TEST(LogFiles, AnInterruptedRecordIsNoDamageAndIsOverwritten) {
  const std::string record = format_log_record(make_state_batch(1));
  for (std::size_t size = 0; size < record.size(); ++size) {
    for (const std::size_t zero_count : {0, 4096}) {
      const LogFileContents contents =
          parse_log_file(record + record.substr(0, size) + std::string(zero_count, '\0'));
      ASSERT_FALSE(contents.is_damaged) << size;
      ASSERT_EQ(contents.size, record.size()) << size;
    }
  }
  const TemporaryDirectory directory;
  std::ofstream(directory / "commands.bin")
      << record << format_log_record(make_revocation_batches(100)[0]).substr(0, 5000);
  save_and_wait(directory.get_path(), {make_state_batch(2)});
  EXPECT_EQ(load_batches(directory.get_path()).size(), 2U);
  EXPECT_FALSE(std::filesystem::exists(directory / "commands.bin.damaged-1"));
}

TEST(LogFiles, AHoldOutlastsDamageToEachFileInTurn) {
  const TemporaryDirectory directory;
  save_and_wait(directory.get_path(), {make_state_batch(1)});
  for (const std::string name : {"commands.bin", "membership.bin"}) {
    std::ofstream(directory / name) << "damaged";
    EXPECT_EQ(load_batches(directory.get_path()), Batches{make_state_batch(1)});
    EXPECT_EQ(*read_text_file(directory / (name + ".damaged-1")), "damaged");
  }
}

TEST(LogFiles, DropsTheCoveredBatchesButNoLaterOne) {
  const TemporaryDirectory directory;
  const Batches revocations = make_revocation_batches(300);
  {
    LogFiles files(directory.get_path(), ignore_error);
    for (const CommandBatch& batch : {make_state_batch(1), revocations[0], revocations[1]})
      files.append_batch(batch);
    files.drop_covered_batches({revocations[1].first_id});
    for (const CommandBatch& batch : {make_state_batch(2), revocations[2]})
      files.append_batch(batch);
  }
  EXPECT_EQ(load_batches(directory.get_path()),
            (Batches{make_state_batch(2), revocations[1], revocations[2]}));
}

TEST(LogFiles, RepeatsAFailedWriteAndOnlyThenRunsTheWaitingJob) {
  const TemporaryDirectory directory;
  std::atomic<int> error_count = 0;
  std::atomic<bool> has_run = false;
  {
    LogFiles files(directory / "missing", [&](const Error&) { ++error_count; });
    files.append_batch(make_state_batch(1));
    files.run_when_saved([&] { has_run = true; });
    while (error_count < 2) std::this_thread::sleep_for(1ms);
    EXPECT_FALSE(has_run);
    std::filesystem::create_directory(directory / "missing");
    for (; !has_run; std::this_thread::sleep_for(1ms)) files.retry_failed_writes();
  }
  EXPECT_EQ(load_batches(directory / "missing"), Batches{make_state_batch(1)});
}

}  // namespace
}  // namespace voxcast
