#pragma once

#include "cluster/timebase_clock.h"
#include "delivery/frame_store.h"

namespace voxcast {

// True if a node may forward media: it is neither from the future nor too old to be of use.
inline bool is_forwardable(ClusterTime cluster_now, ClusterTime capture_time) {
  return capture_time <= cluster_now + max_future_capture_time &&
         capture_time >= cluster_now - max_backbone_age;
}

}  // namespace voxcast
