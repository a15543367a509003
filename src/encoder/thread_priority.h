#pragma once

namespace voxcast {

// Gives the calling thread, and those that it starts, a lower priority than the main thread's.
void lower_thread_priority();

}  // namespace voxcast
