#pragma once

#include "cluster/timebase.h"
#include "runtime/resource_meter.h"
#include "timing/frame_timing_log.h"
#include "transport/http.h"

namespace voxcast {

// Answers timings_route.
class TimingRoute {
 public:
  // Both must outlive the last request. Without this call, responses have no frames.
  void set_frame_source(const FrameTimingLog& log, const Timebase& timebase) {
    log_ = &log;
    timebase_ = &timebase;
  }
  void handle_request(TimePoint now, const HttpRequest& request, const HttpResponder& respond);

 private:
  const FrameTimingLog* log_ = nullptr;
  const Timebase* timebase_ = nullptr;
  ResourceMeter meter_{/*includes_children=*/true};  // A control node's child is etcd.
};

}  // namespace voxcast
