#include "harness/loadtest/run_directory.h"

#include <cstdlib>

#include "runtime/file_descriptor.h"

namespace voxcast {

Result<TemporaryRunDirectory> TemporaryRunDirectory::create() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "voxcast-loadtest-XXXXXX";
  if (error) return make_error(ErrorCode::Io, "cannot use $TMPDIR: " + error.message());
  if (path.find('\n') != std::string::npos) {
    return make_error(ErrorCode::InvalidInput, "$TMPDIR contains a line break");
  }
  if (!::mkdtemp(path.data())) return make_errno_error("create " + path);

  // Reads the path, waits for the end of its input, and retries while nodes still write.
  constexpr const char* remover_script =
      "trap '' HUP INT TERM; IFS= read -r directory; read -r _; for _ in 1 2 3 4 5; do "
      "rm -rf -- \"$directory\" 2>/dev/null && break; sleep 0.2; done";
  TemporaryRunDirectory directory;
  directory.path_ = path;
  directory.remover_input_.reset(::popen(remover_script, "we"));
  if (!directory.remover_input_) return make_errno_error("start a shell");
  std::fprintf(directory.remover_input_.get(), "%s\n", path.c_str());
  std::fflush(directory.remover_input_.get());
  return directory;
}

}  // namespace voxcast
