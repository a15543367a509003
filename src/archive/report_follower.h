#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "archive/coverage_index.h"
#include "archive/report_feed.h"
#include "cluster/http_call.h"

namespace voxcast {

// Merges the ReportFeeds of all archive nodes, so that each report is returned once. A feed loses
// reports when its node restarts or is unreachable, or it overflows; those are then read from the
// manifest.
class ReportFollower {
 public:
  using Callback = std::function<void(Result<std::vector<SegmentRecord>> records)>;

  ReportFollower(HttpClient& client, const std::vector<Address>& addresses);

  // For a node that has joined the cluster. Ignores a known address.
  void add_node(const Address& address);
  // Extends recoveries to the intervals that are unreported at the next poll, however old. A
  // follower needs this unless it started before the recording.
  void track_gaps() { needs_gap_listing_ = true; }
  // Answers as soon as one node has. A slower node's reports are kept for the next poll.
  void poll_reports(Callback callback);

 private:
  struct Feed {
    Address address;
    std::optional<ReportCursor> cursor;
    bool is_polling = false;
    bool is_failing = false;
  };

  Task<Status> poll_feed(Feed& feed);
  void finish_poll(const Status& status);
  void start_recovery();
  Task<Status> recover_reports();
  Task<Status> recover_stage_reports(StageName stage);
  void start_gap_listing();
  // Adds every reported interval to known_intervals_.
  Task<Status> load_known_intervals();
  Task<Status> recover_gap_reports(StageName stage);
  Task<Result<std::vector<SegmentId>>> list_range_segments(IntervalRange range);
  Task<Status> recover_report(SegmentId id);
  void add_report(SegmentRecord record);

  HttpClient& client_;
  NodeGroupClient nodes_;
  std::deque<Feed> feeds_;  // Running polls refer to its elements.
  std::set<std::pair<IntervalIndex, std::uint64_t>> seen_reports_;  // With each segment's hash.
  std::vector<SegmentRecord> new_reports_;
  // Each stage's first unrecorded interval when the follower started, if no feed had a report then.
  std::optional<std::map<StageName, IntervalIndex>> start_indexes_;
  CoverageIndex known_intervals_;  // Returned by this follower, or reported before it started.
  bool needs_gap_listing_ = false;
  bool has_gap_listing_ = false;
  std::uint64_t poll_count_ = 0;
  bool needs_recovery_ = false;
  bool is_recovering_ = false;
  Callback callback_;
  TaskGroup tasks_;
};

}  // namespace voxcast
