#include "encoder/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

namespace voxcast {
namespace {

void set_nice_increment(int increment) {
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + increment);
}

}  // namespace

void lower_thread_priority() {
  constexpr int nice_increment = 5;  // A third of the main thread's weight.
  set_nice_increment(nice_increment);
}

void set_background_priority() {
  constexpr int nice_increment = 12;  // A fifteenth of the main thread's weight.
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  set_nice_increment(nice_increment);
}

}  // namespace voxcast
