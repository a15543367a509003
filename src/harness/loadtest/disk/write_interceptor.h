#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "runtime/file_descriptor.h"

namespace voxcast {

// A suspended system call that writes to a descriptor of any kind.
struct WriteCall {
  enum class Kind : std::uint8_t { Write, Truncate, Sync };

  std::uint64_t id = 0;
  pid_t thread_id = 0;
  int descriptor = 0;
  Kind kind = Kind::Write;
  std::optional<off_t> offset;  // Absent: the descriptor's position.
  std::optional<off_t> size;    // Absent: everything from offset on may change.

  // Returns a symbolic link that opens the descriptor's file, even after a rename or removal.
  std::filesystem::path get_descriptor_path() const;
};

// Suspends the writes of other processes with seccomp user notification. That needs no privileges
// and, unlike LD_PRELOAD, also reaches etcd, whose Go runtime makes its own system calls.
class WriteInterceptor {
 public:
  // Intercepts the calling thread, irrevocably, and every process that it starts. Another thread
  // must use the result.
  static Result<WriteInterceptor> intercept_current_thread();

  // Readable while a call is waiting.
  int get_descriptor() const { return listener_.get(); }
  // Does not block.
  std::optional<WriteCall> receive_call();
  // Returns false once a signal has killed or interrupted the caller.
  bool is_pending(const WriteCall& call) const;
  // The kernel executes the call if error_number is 0. Otherwise the call fails with that errno.
  void resume_call(const WriteCall& call, int error_number = 0);

 private:
  FileDescriptor listener_;
};

}  // namespace voxcast
