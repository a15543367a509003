#pragma once

#include <string>

#include "core/result.h"
#include "runtime/resource_meter.h"
#include "timing/frame_timing.h"

namespace voxcast {

// The body of a request is empty, or the end_time of an earlier response, in microseconds.
inline constexpr const char* timings_route = "/timings";

// A node's response. Its JSON form has the same member names, and times in microseconds.
struct TimingDocument {
  // The frames that were captured from the requested time until end_time. It is the epoch on a node
  // that has no frames or no timebase.
  ClusterTime end_time;
  std::vector<FrameTiming> frames;
  ResourceUse resource_totals;
  bool operator==(const TimingDocument&) const = default;
};

std::string format_timing_document(const TimingDocument& document);
Result<TimingDocument> parse_timing_document(std::string_view text);

}  // namespace voxcast
