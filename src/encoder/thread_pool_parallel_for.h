#pragma once

#include "codec/frame_encoder.h"

namespace voxcast {

// Returns a ParallelFor that starts tasks in the order of their indices, on the calling thread and
// on thread_count - 1 others. Several threads may call it at once. Unlike oneTBB's, idle threads
// do not spin, which matters under a CPU limit.
ParallelFor make_thread_pool_parallel_for(int thread_count);

}  // namespace voxcast
