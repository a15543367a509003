#pragma once

#include <cstdint>
#include <string>

namespace voxcast {

// Selects the faults: any kinds, or a partition across all roles and a slow node link. The last
// family adds a hold of the first stage to the same partitions. The fourth adds more holds, and
// losses of etcd around the commands.
enum class ScenarioFamily : std::uint8_t { Mixed, Partitions, StageCommands, EtcdLosses };

// Returns a scenario file with a random cluster, audience and faults, at scale cores_8. Its
// criteria are the five promises, and its faults stay within what the promises cover.
std::string generate_random_scenario(std::uint64_t seed,
                                     ScenarioFamily family = ScenarioFamily::Mixed);

}  // namespace voxcast
