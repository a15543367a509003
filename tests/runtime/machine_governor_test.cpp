#include "runtime/machine_governor.h"

#include <unistd.h>

#include <fstream>

#include <gtest/gtest.h>

#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

class MachineGovernorTest : public testing::Test {
 protected:
  struct Fractions {
    double idle = 0.05;
    double cpu = 0.3;
    double wait = 0.3;
  };

  MachineGovernorTest() { governor_.add_sample(now_, load_); }

  // Returns the cap after duration.
  double run_for(Duration duration, Fractions fractions) {
    constexpr Duration interval = MachineGovernor::update_interval;
    constexpr int cpu_count = 32;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += interval;
      load_.machine_time += cpu_count * interval;
      load_.machine_idle_time += from_seconds(fractions.idle * cpu_count * to_seconds(interval));
      load_.thread_cpu_time += from_seconds(fractions.cpu * to_seconds(interval));
      load_.thread_wait_time += from_seconds(fractions.wait * to_seconds(interval));
      governor_.add_sample(now_, load_);
    }
    return governor_.get_rate_cap_mbps();
  }

 private:
  MachineGovernor governor_;
  MachineLoad load_;
  TimePoint now_;
};

TEST_F(MachineGovernorTest, ASaturatedMachineLowersTheCapToItsMinimumWithinASecond) {
  EXPECT_EQ(run_for(1s, {}), 6);
  EXPECT_EQ(run_for(60s, {}), 6);
}

TEST_F(MachineGovernorTest, SetsNoCapUnlessABusyRelayWaitsOnASaturatedMachine) {
  EXPECT_EQ(run_for(5s, {.idle = 0.22}), 0);
  EXPECT_EQ(run_for(5s, {.cpu = 1, .wait = 0.01}), 0);
  EXPECT_EQ(run_for(5s, {.cpu = 0.05}), 0);
}

TEST_F(MachineGovernorTest, TheCapHoldsRisesSlowlyOrEndsAsTheIdleFractionGrows) {
  run_for(1s, {});
  EXPECT_EQ(run_for(5s, {.idle = 0.25}), 6);
  EXPECT_NEAR(run_for(2s, {.idle = 0.35}), 7.6, 0.1);
  EXPECT_EQ(run_for(2s, {.idle = 0.5}), 0);
}

TEST_F(MachineGovernorTest, TheCapOfABriefPeakEndsSoonUnlessThePeakRecurs) {
  EXPECT_EQ(run_for(500ms, {}), 9);
  EXPECT_EQ(run_for(1500ms, {.idle = 0.35}), 0);
  run_for(250ms, {});
  EXPECT_NEAR(run_for(1500ms, {.idle = 0.35}), 14.3, 0.1);
  ASSERT_EQ(run_for(15s, {.idle = 0.35}), 0);
  run_for(250ms, {});
  EXPECT_EQ(run_for(1500ms, {.idle = 0.35}), 0);
}

TEST_F(MachineGovernorTest, TheCapEndsOnceTheRelayNoLongerWaits) {
  run_for(1s, {});
  EXPECT_EQ(run_for(20s, {.wait = 0}), 0);
}

TEST(ReadMachineLoad, ParsesTheKernelsFilesAndToleratesTheirAbsence) {
  const TemporaryDirectory directory;
  EXPECT_EQ(read_machine_load(directory.get_path()).machine_time, 0us);

  std::filesystem::create_directory(directory / "thread-self");
  std::ofstream(directory / "stat") << "cpu  1 2 4 8 16 32 64 128 256 512\ncpu0 1 2 3\n";
  std::ofstream(directory / "thread-self/schedstat") << "7000000 3000000 12\n";
  const MachineLoad load = read_machine_load(directory.get_path());
  const Duration tick = Duration(1s) / ::sysconf(_SC_CLK_TCK);
  EXPECT_EQ(load.machine_time, 255 * tick);
  EXPECT_EQ(load.machine_idle_time, 24 * tick);
  EXPECT_EQ(load.thread_cpu_time, 7ms);
  EXPECT_EQ(load.thread_wait_time, 3ms);
}

}  // namespace
}  // namespace voxcast
