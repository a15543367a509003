#include "runtime/standard_output.h"

#include <cstdio>

#include "runtime/file_descriptor.h"

namespace voxcast {

Status flush_standard_output() {
  if (std::fflush(stdout) != 0) return make_errno_error("write to standard output");
  if (std::ferror(stdout) == 0) return {};
  return make_error(ErrorCode::Unavailable, "cannot write to standard output");
}

}  // namespace voxcast
