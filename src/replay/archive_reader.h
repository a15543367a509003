#pragma once

#include "archive/archive_client.h"
#include "archive/stage_history.h"
#include "operator/operator_client.h"

namespace voxcast {

// What the user asks of the archive. An absent member selects everything.
struct ReplaySelection {
  std::optional<StageName> stage;
  std::optional<IntervalIndex> show_id;
  std::optional<double> from_s;       // From the start of the show.
  std::optional<std::int64_t> at_us;  // A capture time; replaces from_s.
  std::optional<double> duration_s;
};

// The captures of one show in [start_time, end_time).
struct ReplayRange {
  StageName stage;
  ClusterTime start_time;
  ClusterTime end_time = ClusterTime::max();

  bool contains_time(ClusterTime time) const { return start_time <= time && time < end_time; }
  // Requires start_time < end_time.
  IntervalRange get_intervals() const {
    return {stage, get_interval_index(start_time), get_interval_index(end_time - 1us)};
  }
};

struct ShowDescription {
  std::uint64_t interval_count = 0;
  std::vector<IntervalRange> gaps;
};

// Returns SIGINT and SIGTERM, and SIGHUP unless it is ignored, as under nohup.
std::vector<int> list_interruption_signals();

// Blocking access to the archive. Each call retries for a few seconds, which outlasts an election.
class ArchiveReader {
 public:
  using SegmentVisitor = std::function<Status(const SegmentId& id)>;
  using RecordVisitor = std::function<Status(const SegmentRecord& record)>;

  // Uses the archive nodes of the membership, or of the nodes' caches while etcd is down.
  explicit ArchiveReader(OperatorClient& client);

  // Oldest first.
  Result<std::vector<Show>> list_shows();
  Result<std::vector<IntervalRange>> list_gaps(const IntervalRange& range);
  // The same without a gap of only the last interval, which a show in progress is committing.
  // It first waits for the last intervals of a show that has just ended.
  Result<std::vector<IntervalRange>> list_inner_gaps(const IntervalRange& range);
  // Unrecorded time in which the stage was ended is neither a gap nor part of the duration.
  Result<ShowDescription> describe_show(const Show& show);
  // A caller that omits off-air captures must pass the range that it plays.
  Result<StageHistory> fetch_history(const StageName& stage,
                                     const ReplayRange* played_range = nullptr);
  // Returns a range for each selected show, oldest first; at least one.
  Result<std::vector<ReplayRange>> resolve_selection(const ReplaySelection& selection);
  // Holds one page of the manifest at a time. Fails with NotFound if the range has no segment.
  Status visit_segments(const ReplayRange& range, const SegmentVisitor& visit_segment);
  // Returns the supplements of each interval of range that has any.
  Result<std::map<IntervalIndex, std::vector<SegmentId>>> list_supplements(
      const ReplayRange& range);
  Result<Segment> read_segment(const SegmentId& id);
  // Whether every node answers that it has no copy, as after the restore of an incomplete backup.
  bool is_segment_lost(const SegmentKey& key);
  // Like read_segment(), but returns nothing for a lost segment. So it does if only one node may
  // have a copy, and that node stays unreachable during the retries.
  Result<std::optional<Segment>> find_segment(const SegmentId& id);
  // Returns nothing if the interval is not reported or cannot be read.
  std::optional<Segment> try_read_interval(const SegmentKey& key);
  Result<SegmentRecord> read_record(const SegmentId& id);
  // Skips the seconds that find_segment() would, unless they have a record, and fails at the end.
  Status visit_records(const ReplayRange& range, const RecordVisitor& visit_record);
  // Calls visit_record for each new report until duration is over, and handle_poll after each
  // successful poll.
  Status follow_reports(Duration duration, const RecordVisitor& visit_record,
                        const std::function<Status()>& handle_poll = {});
  // Also deletes the show's intervals that are not reported yet. Succeeds once two nodes, or the
  // only one, have the tombstone on their disks.
  Status delete_show(const StageName& stage, IntervalIndex show_id);
  // Makes every call fail once the process has received SIGINT, SIGTERM or SIGHUP.
  void cancel_on_termination_signals();
  // Makes every call retry beyond its usual timeout, for as long as should_retry returns true.
  void set_retry_condition(std::function<bool()> should_retry) {
    should_retry_ = std::move(should_retry);
  }

  OperatorClient& get_client() { return client_; }
  const std::vector<NodeRecord>& get_nodes() const { return nodes_; }
  std::set<NodeName> list_holder_names(const StageName& stage) const;
  // Returns the answers in the order of nodes. Only the node itself can answer for its name.
  std::vector<Result<std::string>> call_nodes(const std::vector<NodeRecord>& nodes,
                                              const HttpCall& call, Quorum quorum = {});

 private:
  enum class CopyState {
    MayBeReadable,
    Unreachable,  // One node does not answer. All others, at least two, have no copy.
    Lost,
  };

  CopyState fetch_copy_state(const SegmentKey& key);
  template <typename Value>
  Result<std::optional<Value>> find_copy(auto method, const SegmentId& id);
  bool may_retry(int attempt_count, TimePoint deadline) const;
  template <typename Value, typename... Arguments>
  Result<Value> call_with_retries(auto method, const Arguments&... arguments);

  std::vector<NodeRecord> rank_archive_nodes();
  Task<Status> follow_added_nodes();
  Status store_tombstone(const Show& show);

  OperatorClient& client_;
  Membership membership_;
  std::vector<NodeRecord> nodes_;  // The archive nodes.
  ArchiveClient archive_;
  std::function<bool()> should_retry_;
  bool is_canceled_ = false;
  // Consecutive segments in CopyState::Unreachable share one retry period.
  bool was_last_segment_unreachable_ = false;
};

}  // namespace voxcast
