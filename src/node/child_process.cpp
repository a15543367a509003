#include "node/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <utility>

#include <fmt/core.h>

namespace voxcast {
namespace {

constexpr int exec_failure_status = 127;

std::vector<std::string> merge_environment(std::vector<std::string> entries) {
  for (char** inherited = environ; *inherited != nullptr; ++inherited) {
    const std::string_view entry = *inherited;
    const std::string_view prefix = entry.substr(0, entry.find('=') + 1);
    if (std::ranges::none_of(entries,
                             [&](const auto& other) { return other.starts_with(prefix); })) {
      entries.emplace_back(entry);
    }
  }
  return entries;
}

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Runs between vfork and exec, so it makes only async-signal-safe calls.
void prepare_child(const ChildProcessOptions& options, pid_t parent_id) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_id) _exit(exec_failure_status);
  if (options.has_own_process_group) setpgid(0, 0);
  if (!options.log_path.empty()) {
    const int log_descriptor = open(options.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
    dup2(log_descriptor, STDOUT_FILENO);
    dup2(log_descriptor, STDERR_FILENO);
  }
  // The descriptors are first copied above the target numbers, since dup2() could otherwise
  // overwrite one that has not been moved yet.
  std::array<int, 8> copies{};
  const int count = static_cast<int>(std::min(options.descriptors.size(), copies.size()));
  for (int index = 0; index < count; ++index)
    copies[index] = fcntl(options.descriptors[index], F_DUPFD, STDERR_FILENO + 1 + count);
  for (int index = 0; index < count; ++index) dup2(copies[index], STDERR_FILENO + 1 + index);
  close_range(STDERR_FILENO + 1 + count, ~0U, 0);
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) signal(signal_number, SIG_DFL);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
}

}  // namespace

Result<std::unique_ptr<ChildProcess>> ChildProcess::start_process(
    const ChildProcessOptions& options) {
  std::vector<std::string> arguments = options.arguments;
  std::vector<std::string> environment = merge_environment(options.environment);
  const std::vector<char*> argument_pointers = make_pointer_array(arguments);
  const std::vector<char*> environment_pointers = make_pointer_array(environment);
  const std::string exec_failure_message = fmt::format("cannot execute {}\n", arguments.at(0));

  const pid_t parent_id = getpid();
  // fork() would copy the page tables of a large parent and stall its other threads. The child
  // borrows the parent's memory, so it must not run the parent's signal handlers.
  sigset_t all_signals, previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const pid_t child_id = vfork();
  if (child_id != 0) pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (child_id < 0) {
    return make_error(ErrorCode::Io,
                      fmt::format("cannot fork for {}: {}", arguments[0], std::strerror(errno)));
  }
  if (child_id == 0) {
    prepare_child(options, parent_id);
    execvpe(argument_pointers[0], argument_pointers.data(), environment_pointers.data());
    std::ignore = write(STDERR_FILENO, exec_failure_message.data(), exec_failure_message.size());
    _exit(exec_failure_status);
  }
  // Also set here, so that a signal sent at once finds the group.
  if (options.has_own_process_group) setpgid(child_id, child_id);
  return std::make_unique<ChildProcess>(child_id, options.has_own_process_group);
}

ChildProcess::ChildProcess(pid_t process_id, bool has_own_process_group)
    : process_id_(process_id), has_own_process_group_(has_own_process_group) {}

ChildProcess::~ChildProcess() {
  if (has_exited_) return;
  send_signal(SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
}

void ChildProcess::send_signal(int signal_number) {
  if (!has_exited_) kill(has_own_process_group_ ? -process_id_ : process_id_, signal_number);
}

bool ChildProcess::wait_for_success() {
  int status = -1;
  if (!std::exchange(has_exited_, true)) TEMP_FAILURE_RETRY(waitpid(process_id_, &status, 0));
  return status == 0;
}

bool ChildProcess::is_running() {
  has_exited_ = has_exited_ || waitpid(process_id_, nullptr, WNOHANG) != 0;
  return !has_exited_;
}

}  // namespace voxcast
