#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "core/result.h"

namespace voxcast {

struct ChildProcessOptions {
  std::vector<std::string> arguments;    // The first is the program, looked up in PATH.
  std::vector<std::string> environment;  // NAME=VALUE entries that override this process's.
  std::filesystem::path log_path;        // Output is appended here; empty to inherit it.
  bool has_own_process_group = false;    // If so, signals also reach the child's children.
  std::vector<int> descriptors;          // At most 8, which the child gets as 3, 4 and so on.
};

// A child that is killed when this object is destroyed or when the thread that started it ends,
// even by SIGKILL.
class ChildProcess {
 public:
  static Result<std::unique_ptr<ChildProcess>> start_process(const ChildProcessOptions& options);

  ChildProcess(pid_t process_id, bool has_own_process_group);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_process_id() const { return process_id_; }
  void send_signal(int signal_number);
  bool is_running();
  // Blocks until the child exits. Returns false for any status but 0, and if it had exited before.
  bool wait_for_success();

 private:
  pid_t process_id_;
  bool has_own_process_group_;
  bool has_exited_ = false;
};

}  // namespace voxcast
