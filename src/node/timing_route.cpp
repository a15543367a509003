#include "node/timing_route.h"

#include "cluster/http_call.h"
#include "control/json_types.h"
#include "timing/timing_document.h"

namespace voxcast {

void TimingRoute::handle_request(TimePoint now, const HttpRequest& request,
                                 const HttpResponder& respond) {
  const Result<ClusterTime> begin_time =
      request.body.empty() ? ClusterTime() : parse_json_value<ClusterTime>(request.body);
  if (!begin_time) return respond(make_http_response(begin_time.error()));
  TimingDocument document{.resource_totals = meter_.read_totals()};
  if (log_ != nullptr && timebase_->is_synchronized()) {
    document.end_time = timebase_->get_cluster_time(now) - FrameTimingLog::settled_age;
    document.frames = log_->list_frames(*begin_time, document.end_time);
  }
  respond({.body = format_timing_document(document)});
}

}  // namespace voxcast
