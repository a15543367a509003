#pragma once

#include "core/time.h"

// The HTTPS interface of an archive node. Each comment gives the request and the response body.
namespace voxcast::archive_routes {

inline constexpr const char* prefix = "/archive/";

// For operators.
inline constexpr const char* list_shows = "/archive/shows";        // Nothing -> Shows.
inline constexpr const char* delete_show = "/archive/delete";      // Show -> nothing.
inline constexpr const char* list_segments = "/archive/segments";  // SegmentKey -> SegmentIds.
inline constexpr const char* poll_reports = "/archive/reports";    // ReportCursor -> ReportPage.
inline constexpr const char* find_show_remainder =
    "/archive/remainder";                                  // SegmentKey -> optional IntervalRange.
inline constexpr const char* list_gaps = "/archive/gaps";  // Show -> IntervalRanges.
inline constexpr const char* list_events = "/archive/events";     // StageName -> ShowEvents.
inline constexpr const char* repair_segment = "/archive/repair";  // SegmentKey -> nothing.
inline constexpr const char* is_commit_damaged = "/archive/damaged-commit";  // SegmentId -> bool.

// For operators and archive nodes.
inline constexpr const char* read_segment = "/archive/read";   // SegmentId -> the segment file.
inline constexpr const char* read_record = "/archive/record";  // SegmentId -> SegmentRecord.
inline constexpr const char* list_copies =
    "/archive/peer/copies";  // SegmentKey -> IntervalIndexes of its bucket.

// For archive nodes; see SegmentReplica.
inline constexpr const char* find_candidate =
    "/archive/peer/candidate";  // SegmentKey -> optional SegmentSummary.
inline constexpr const char* store_segment = "/archive/peer/store";    // SegmentId -> nothing.
inline constexpr const char* commit_segment = "/archive/peer/commit";  // SegmentId -> nothing.
inline constexpr const char* list_commits =
    "/archive/peer/commits";  // SegmentKey -> SegmentIds of its bucket.
// Succeeds if the node knows that the manifest is complete; see ManifestMonitor.
inline constexpr const char* check_manifest = "/archive/peer/manifest";  // Nothing -> nothing.

// For a request that may move a segment and wait for a disk.
inline constexpr Duration transfer_timeout = 5s;
// Listing the shows takes several requests to etcd for each.
inline constexpr Duration show_listing_timeout = 10s;

}  // namespace voxcast::archive_routes
