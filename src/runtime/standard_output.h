#pragma once

#include "core/result.h"

namespace voxcast {

// Fails if this or any earlier write to the standard output has failed.
Status flush_standard_output();

}  // namespace voxcast
