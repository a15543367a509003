// The DisplayGate, for the instance on the page's rendering thread.
#include "client/display_gate.h"
#include "host_interface.h"

namespace voxcast {
namespace {

DisplayGate gate;

}  // namespace

WASM_EXPORT("addFrame") void add_frame(double now_ms, const ScheduledFrame* frame) {
  gate.add_frame(to_time_point(now_ms), *frame);
}

// Returns the capture time of the frame to show, or NaN to keep the current one.
WASM_EXPORT("selectFrame") double select_frame(double now_ms, double display_lead_ms) {
  const std::optional<ScheduledFrame> frame =
      gate.select_frame(to_time_point(now_ms), from_milliseconds(display_lead_ms));
  return frame ? to_milliseconds(frame->frame_id.capture_time.time_since_epoch())
               : std::numeric_limits<double>::quiet_NaN();
}

WASM_EXPORT("isFramePending") bool is_frame_pending(double capture_time_ms) {
  return gate.is_pending(to_cluster_time(capture_time_ms));
}

}  // namespace voxcast
