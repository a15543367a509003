#pragma once

#include "archive/segment_record.h"

// The HTTPS interface of an encoder node's spool, for archive nodes. Each comment gives the request
// and the response body.
namespace voxcast {

// Intervals that the caller should commit, or release if they are already reported.
struct SpoolClaim {
  std::vector<SegmentKey> keys;
  std::vector<StageName> stages;  // Every stage of which the spool holds or records anything.
  static auto get_fields(auto& self) { return std::tie(self.keys, self.stages); }
};

namespace spool_routes {

inline constexpr const char* prefix = "/spool/";
inline constexpr const char* claim_segments = "/spool/claim";  // Nothing -> SpoolClaim.
inline constexpr const char* find_segment =
    "/spool/find";  // SegmentKey -> optional SegmentSummary.
inline constexpr const char* read_segment = "/spool/read";        // SegmentKey -> the segment file.
inline constexpr const char* release_segment = "/spool/release";  // SegmentKey -> nothing.
// IntervalRange -> whether the spool holds, or may have dropped, any of its intervals.
inline constexpr const char* check_capture = "/spool/captured";
// IntervalRange -> its IntervalRanges in which this process did not run the stage.
inline constexpr const char* list_downtime = "/spool/downtime";
// Nothing -> the IntervalRanges that the spool has dropped, in this run or an earlier one.
inline constexpr const char* list_dropped_ranges = "/spool/dropped";

}  // namespace spool_routes
}  // namespace voxcast
