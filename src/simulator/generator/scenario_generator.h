#pragma once

#include <cstdint>
#include <string>

namespace voxcast {

// Returns a scenario file with a random cluster, audience and faults, at scale cores_8. Its
// criteria are the five promises, and its faults stay within what the promises cover.
std::string generate_random_scenario(std::uint64_t seed);

}  // namespace voxcast
