#pragma once

#include <map>
#include <string>

namespace voxcast {

// Sets variables in the environment, and replaces this process by a new run of its program with the
// same arguments. Returns only if that fails. Call it before the process has a second thread.
void restart_process(const std::map<std::string, std::string>& variables);

}  // namespace voxcast
