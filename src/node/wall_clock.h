#pragma once

#include <sys/timex.h>

#include "cluster/time_service.h"
#include "config/cluster_config.h"

// The machine's wall clock and its time service. Nothing here sets the clock.
namespace voxcast {

// Returns the wall clock minus the monotonic clock, which are read one after the other.
OffsetRange read_wall_clock_offset();

// Takes the result of adjtimex() and its return value. Returns nullopt unless a time service keeps
// the clock synchronized and states its error.
std::optional<Duration> interpret_kernel_clock_state(const timex& state, int clock_status);

TimeServiceOptions make_time_service_options(const NodeConfig& node);

}  // namespace voxcast
