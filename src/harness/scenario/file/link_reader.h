#pragma once

#include "harness/scenario/file/table_reader.h"

namespace voxcast::scenario_file {

// Reads the link fields of a cohort's link table or of a link_change event.
LinkSpec read_link(TableReader& reader, const std::string& scenario_path);

}  // namespace voxcast::scenario_file
