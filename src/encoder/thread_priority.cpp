#include "encoder/thread_priority.h"

#include <sys/resource.h>
#include <unistd.h>

namespace voxcast {

void lower_thread_priority() {
  constexpr int nice_increment = 5;  // A third of the main thread's weight.
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + nice_increment);
}

}  // namespace voxcast
