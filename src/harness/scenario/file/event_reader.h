#pragma once

#include "harness/scenario/file/table_reader.h"

namespace voxcast::scenario_file {

// scenario already holds the cohorts and regions that the event may name.
EventSpec read_event(TableReader& reader, const Scenario& scenario,
                     const std::string& scenario_path);

}  // namespace voxcast::scenario_file
