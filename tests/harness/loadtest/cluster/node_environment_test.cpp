#include "harness/loadtest/cluster/node_environment.h"

#include <dlfcn.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <gtest/gtest.h>

#include "runtime/file_descriptor.h"

namespace voxcast {
namespace {

TEST(NodeEnvironment, TimersBypassPreloadedLibraries) {
  // The linker takes timerfd_settime() from the same object file as this function.
  const volatile auto create_environment = &NodeEnvironment::create;
  Dl_info timer_object{}, program{};
  ASSERT_NE(::dladdr(reinterpret_cast<void*>(&::timerfd_settime), &timer_object), 0);
  ASSERT_NE(::dladdr(reinterpret_cast<void*>(create_environment), &program), 0);
  EXPECT_EQ(timer_object.dli_fbase, program.dli_fbase);

  const FileDescriptor timer(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  const itimerspec expired{.it_value = {.tv_nsec = 1}};
  ASSERT_EQ(::timerfd_settime(timer.get(), TFD_TIMER_ABSTIME, &expired, nullptr), 0);
  std::uint64_t expiration_count = 0;
  ASSERT_EQ(::read(timer.get(), &expiration_count, sizeof(expiration_count)), 8);
  EXPECT_EQ(expiration_count, 1U);
}

}  // namespace
}  // namespace voxcast
