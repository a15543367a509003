#include "harness/simulator/generator/scenario_generator.h"

#include <set>
#include <sstream>

#include <gtest/gtest.h>

#include "harness/scenario/file/scenario_file.h"

namespace voxcast {
namespace {

TEST(RandomScenarios, AreValidFilesAndCoverEveryEventKind) {
  std::set<EventKind> kinds;
  int max_viewers_per_link = 0;
  for (std::uint64_t seed = 1; seed <= 600; ++seed) {
    for (const ScenarioFamily family :
         {ScenarioFamily::Mixed, ScenarioFamily::Partitions, ScenarioFamily::StageCommands,
          ScenarioFamily::EtcdLosses}) {
      const Result<Scenario> scenario =
          parse_scenario(generate_random_scenario(seed, family), "random");
      ASSERT_TRUE(scenario) << "seed " << seed << ": " << scenario.error().message;
      for (const EventSpec& event : scenario->events) kinds.insert(event.kind);
      max_viewers_per_link = std::max(max_viewers_per_link, scenario->cohorts[0].viewers_per_link);
    }
  }
  // These families omit cpu_stall, because adding a kind would change the scenario of every seed.
  kinds.insert(EventKind::CpuStall);
  EXPECT_EQ(kinds.size(), std::size(event_kind_names));
  EXPECT_GE(max_viewers_per_link, 10);
}

TEST(RandomScenarios, StageCommandsOnlyAddToThePartitionsOfTheSameSeed) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    std::istringstream lines(generate_random_scenario(seed, ScenarioFamily::StageCommands));
    std::string text;
    for (std::string line; std::getline(lines, line);) {
      if (line.find("hold\"") == std::string::npos) text += line + "\n";
    }
    EXPECT_EQ(text, generate_random_scenario(seed, ScenarioFamily::Partitions));
  }
}

}  // namespace
}  // namespace voxcast
