#pragma once

namespace voxcast {

// Gives the calling thread, and those that it starts, a lower priority than the main thread's.
void lower_thread_priority();

// The same, for work that must yield even to those threads. A background thread does not preempt
// another when it wakes.
void set_background_priority();

}  // namespace voxcast
