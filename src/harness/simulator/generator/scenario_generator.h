#pragma once

#include <cstdint>
#include <string>

namespace voxcast {

// Selects the faults. Mixed: any kinds. Partitions: a partition across all roles, and a slow node
// link. StageCommands: those, and a hold of the first stage. EtcdLosses: those, a second hold, and
// losses of etcd around the commands.
enum class ScenarioFamily : std::uint8_t { Mixed, Partitions, StageCommands, EtcdLosses };

// Returns a scenario file with a random cluster, audience and faults, at scale cores_8. Its
// criteria are the five promises, and its faults stay within what the promises cover.
std::string generate_random_scenario(std::uint64_t seed,
                                     ScenarioFamily family = ScenarioFamily::Mixed);

}  // namespace voxcast
