#include <atomic>
#include <thread>

#include <fmt/core.h>

#include "cli/command.h"
#include "simulator/heap.h"
#include "simulator/scenario_check.h"
#include "simulator/scenario_generator.h"

namespace voxcast {
namespace {

struct RandomOptions {
  std::uint32_t first_seed = 1;
  std::uint32_t scenario_count = 100;
  unsigned thread_count = std::max(1U, std::thread::hardware_concurrency());
  bool prints_scenario = false;
};

int run_random_scenarios(const RandomOptions& options) {
  simulation::restart_with_tuned_allocator();
  ContentSampleCache cache;
  std::atomic<std::uint64_t> next_seed = options.first_seed;
  std::atomic<int> failure_count = 0;
  std::vector<std::jthread> threads;
  for (unsigned index = 0; index < options.thread_count; ++index) {
    threads.emplace_back([&] {
      for (std::uint64_t seed;
           (seed = next_seed++) - options.first_seed < options.scenario_count;) {
        const Status status = check_random_scenario(seed, cache);
        if (status) continue;
        ++failure_count;
        fmt::print("seed {}: {}\n", seed, status.error().message);
        std::fflush(stdout);
      }
    });
  }
  threads.clear();
  fmt::print("{} of {} scenarios failed\n", failure_count.load(), options.scenario_count);
  return failure_count > 0 ? 1 : 0;
}

CommandRunner add_simulate_random_command(CLI::App& command) {
  auto options = std::make_shared<RandomOptions>();
  command.add_option("--seed", options->first_seed, "Seed of the first scenario");
  command.add_option("--count", options->scenario_count,
                     "Scenarios to run, with consecutive seeds");
  command.add_option("--threads", options->thread_count, "Scenarios to run at once")
      ->check(CLI::Range(1, 1024));
  command.add_flag("--print", options->prints_scenario,
                   "Print the scenario file of --seed and exit");
  return [options] {
    if (!options->prints_scenario) return run_random_scenarios(*options);
    fmt::print("{}", generate_random_scenario(options->first_seed));
    return 0;
  };
}

const CommandRegistration registration("simulate-random",
                                       "Check the five promises on generated scenarios",
                                       add_simulate_random_command);

}  // namespace
}  // namespace voxcast
