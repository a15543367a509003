#pragma once

#include <sched.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include <gtest/gtest.h>

#include "runtime/temporary_directory.h"

// For tests that fill a file system.
namespace voxcast {

inline constexpr int no_mount_exit_status = 77;

// Mounts a file system that only this process sees.
inline bool mount_small_disk(const std::filesystem::path& directory,
                             const char* options = "size=1m") {
  const uid_t user_id = getuid();
  const gid_t group_id = getgid();
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return false;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << "0 " << user_id << " 1";
  std::ofstream("/proc/self/gid_map") << "0 " << group_id << " 1";
  return mount("tmpfs", directory.c_str(), "tmpfs", 0, options) == 0;
}

// run_test returns an exit status.
inline int run_in_child_process(int (*run_test)(const std::filesystem::path& directory)) {
  const TemporaryDirectory directory;
  const pid_t process_id = fork();
  if (process_id == 0) _exit(run_test(directory.get_path()));
  int status = 0;
  EXPECT_EQ(waitpid(process_id, &status, 0), process_id);
  return status;
}

inline void expect_success_in_child_process(
    int (*run_test)(const std::filesystem::path& directory)) {
  const int status = run_in_child_process(run_test);
  if (WEXITSTATUS(status) == no_mount_exit_status) GTEST_SKIP() << "no user namespaces";
  EXPECT_EQ(status, 0);
}

}  // namespace voxcast
