#include "replay/archive_reader.h"

#include <algorithm>
#include <csignal>
#include <utility>

#include <fmt/format.h>

#include "archive/archive_routes.h"
#include "archive/replication/archive_peers.h"
#include "archive/supplement.h"
#include "cluster/topology.h"
#include "control/membership_json.h"
#include "operator/cluster_status.h"
#include "operator/membership_change.h"
#include "protocol/field_serialization.h"
#include "replay/gap_report.h"
#include "replay/migration/legacy_recording.h"
#include "runtime/clock.h"
#include "timeshift/part_messages.h"

namespace voxcast {
namespace {

constexpr Duration retry_duration = 5s;
// One attempt can spend all of retry_duration on a silent node.
constexpr int min_attempt_count = 3;
constexpr Duration poll_interval = 100ms;
constexpr Duration membership_poll_interval = 2s;
constexpr Duration deletion_retry_interval = 500ms;
// Without a fault, an interval is reported within this many intervals of its start.
constexpr int max_commit_interval_count = 4;

template <typename Outcome>
Task<Outcome> await_completion(Completion<Outcome> completion) {
  co_return co_await completion;
}

Error make_cancellation_error() {
  return make_error(ErrorCode::Unavailable, "interrupted by a signal");
}

ReplayRange make_range(const ReplaySelection& selection, const Show& show) {
  const ClusterTime show_start_time = get_interval_start(show.first_interval_index);
  const ClusterTime start_time = selection.at_us
                                     ? ClusterTime(Duration(*selection.at_us))
                                     : show_start_time + from_seconds(selection.from_s.value_or(0));
  ReplayRange range{show.stage, std::max(start_time, show_start_time),
                    get_interval_start(show.last_interval_index + 1)};
  if (selection.duration_s)
    range.end_time = std::min(range.end_time, start_time + from_seconds(*selection.duration_s));
  return range;
}

bool is_selected(const ReplaySelection& selection, const Show& show) {
  const IntervalIndex index = selection.at_us
                                  ? get_interval_index(ClusterTime(Duration(*selection.at_us)))
                                  : show.first_interval_index;
  // Within one stage, a time shortly before a show selects it too.
  const IntervalIndex max_lead_count = selection.stage ? max_intervals_between_segments : 0;
  return selection.stage.value_or(show.stage) == show.stage &&
         selection.show_id.value_or(show.first_interval_index) == show.first_interval_index &&
         index + max_lead_count >= show.first_interval_index && index <= show.last_interval_index;
}

Membership fetch_known_membership(OperatorClient& client) {
  Result<Membership> membership = client.run_task(client.fetch_membership());
  if (membership) return std::move(*membership);
  Membership cached{.nodes = client.run_task(client.fetch_cached_nodes())};
  std::ranges::sort(cached.nodes, {}, &NodeRecord::name);
  return cached;
}

std::vector<Address> list_addresses(const std::vector<NodeRecord>& nodes) {
  std::vector<Address> addresses;
  for (const NodeRecord& node : nodes) {
    if (std::ranges::count(addresses, node.address) == 0) addresses.push_back(node.address);
  }
  return addresses;
}

// Returns 0 if no archive node answers with its cluster time.
IntervalIndex fetch_current_interval(OperatorClient& client, std::vector<NodeRecord> nodes) {
  std::erase_if(nodes, [](const NodeRecord& node) { return node.role != Role::Archive; });
  double time_s = 0;
  for (const nlohmann::json& node : client.run_task(collect_node_statuses(client, nodes)))
    time_s = std::max(time_s, node.value("cluster_time_seconds", 0.0));
  return get_interval_index(ClusterTime(from_seconds(time_s)));
}

}  // namespace

std::vector<int> list_interruption_signals() {
  struct sigaction action{};
  sigaction(SIGHUP, nullptr, &action);
  if (action.sa_handler == SIG_IGN) return {SIGINT, SIGTERM};
  return {SIGINT, SIGTERM, SIGHUP};
}

ArchiveReader::ArchiveReader(OperatorClient& client)
    : client_(client),
      membership_(fetch_known_membership(client)),
      nodes_(rank_archive_nodes()),
      archive_(client.get_network(), list_addresses(nodes_)) {}

// Starts with the nodes that can read the manifest, so that no call waits for a silent one.
std::vector<NodeRecord> ArchiveReader::rank_archive_nodes() {
  std::vector<NodeRecord> nodes = membership_.nodes;
  // The nodes may not have registered yet.
  if (std::ranges::count(nodes, Role::Archive, &NodeRecord::role) == 0)
    nodes = make_initial_membership(client_.get_config()).nodes;
  std::erase_if(nodes, [](const NodeRecord& node) { return node.role != Role::Archive; });
  const auto answers = call_nodes(
      nodes, {archive_routes::list_segments, serialize_fields(SegmentKey())}, first_answer_quorum);
  std::vector<NodeRecord> ranked;
  for (std::size_t index = 0; index < nodes.size(); ++index)
    ranked.insert(answers[index] ? ranked.begin() : ranked.end(), nodes[index]);
  return ranked;
}

std::set<NodeName> ArchiveReader::list_holder_names(const StageName& stage) const {
  std::set<NodeName> names;
  for (const NodeRecord* node : rank_nodes(membership_, Role::Archive, stage)) {
    if (names.size() < archive_copy_count) names.insert(node->name);
  }
  return names;
}

std::vector<Result<std::string>> ArchiveReader::call_nodes(const std::vector<NodeRecord>& nodes,
                                                           const HttpCall& call, Quorum quorum) {
  std::vector<Task<Result<std::string>>> calls;
  calls.reserve(nodes.size());
  for (const NodeRecord& node : nodes)
    calls.push_back(call_node(client_.get_network(), node, call));
  return client_.run_task(gather_results(client_.get_timer(), std::move(calls), quorum));
}

bool ArchiveReader::may_retry(int attempt_count, TimePoint deadline) const {
  return attempt_count < min_attempt_count || get_monotonic_time() < deadline ||
         (should_retry_ && should_retry_());
}

template <typename Value, typename... Arguments>
Result<Value> ArchiveReader::call_with_retries(auto method, const Arguments&... arguments) {
  const TimePoint deadline = get_monotonic_time() + retry_duration;
  for (int attempt_count = 1;; ++attempt_count) {
    Completion<Result<Value>> completion;
    (archive_.*method)(arguments..., completion.make_callback());
    Result<Value> result = client_.run_task(await_completion(completion));
    if (is_canceled_) return make_cancellation_error();
    if (result || result.error().code != ErrorCode::Unavailable || nodes_.empty()) {
      return result;
    }
    if (!may_retry(attempt_count, deadline)) return result;
    client_.get_loop().run_for(poll_interval);
  }
}

Result<std::vector<Show>> ArchiveReader::list_shows() {
  auto shows = call_with_retries<std::vector<Show>>(&ArchiveClient::list_shows);
  if (shows) std::ranges::stable_sort(*shows, {}, &Show::first_interval_index);
  return shows;
}

Result<std::vector<IntervalRange>> ArchiveReader::list_gaps(const IntervalRange& range) {
  return call_with_retries<std::vector<IntervalRange>>(&ArchiveClient::list_gaps, range);
}

Result<std::vector<IntervalRange>> ArchiveReader::list_inner_gaps(const IntervalRange& range) {
  const IntervalIndex last_index = range.last_interval_index;
  const TimePoint deadline = get_monotonic_time() + max_commit_interval_count * segment_duration;
  while (true) {
    auto gaps = list_gaps(range);
    if (!gaps || gaps->empty() || gaps->back().last_interval_index != last_index ||
        gaps->back().count_intervals() > max_commit_interval_count)
      return gaps;
    const Result<StageHistory> history = fetch_history(range.stage);
    VOXCAST_RETURN_IF_ERROR(history);
    if (gaps->back().count_intervals() == 1 && !history->has_finished_live_time(gaps->back())) {
      gaps->pop_back();
      return gaps;
    }
    if (get_monotonic_time() >= deadline ||
        fetch_current_interval(client_, membership_.nodes) > last_index + max_commit_interval_count)
      return gaps;
    client_.get_loop().run_for(poll_interval);
  }
}

Result<ShowDescription> ArchiveReader::describe_show(const Show& show) {
  const auto unrecorded_ranges = list_inner_gaps(show);
  VOXCAST_RETURN_IF_ERROR(unrecorded_ranges);
  if (unrecorded_ranges->empty()) return ShowDescription{show.count_intervals()};
  const Result<StageHistory> history = fetch_history(show.stage);
  VOXCAST_RETURN_IF_ERROR(history);
  const std::vector<IntervalRange> gaps = history->remove_ended_intervals(*unrecorded_ranges);
  return ShowDescription{
      show.count_intervals() - count_intervals(*unrecorded_ranges) + count_intervals(gaps), gaps};
}

Result<StageHistory> ArchiveReader::fetch_history(const StageName& stage,
                                                  const ReplayRange* played_range) {
  const auto events = call_with_retries<std::vector<ShowEvent>>(&ArchiveClient::list_events, stage);
  VOXCAST_RETURN_IF_ERROR(events);
  // The archive node may not have received the latest change yet.
  const Result<Membership> membership = client_.run_task(fetch_membership_with_retries(client_));
  VOXCAST_RETURN_IF_ERROR(membership);
  StageTimeline timeline =
      make_stage_timeline(stage, {events->begin(), events->end()}, find_stage(*membership, stage));
  VOXCAST_RETURN_IF_ERROR(check_legacy_recording(*this, timeline, played_range));
  return StageHistory(std::move(timeline));
}

Result<std::vector<ReplayRange>> ArchiveReader::resolve_selection(
    const ReplaySelection& selection) {
  if (selection.stage && selection.at_us && !selection.show_id) {
    // Unlike a listing of the shows, this takes no longer in a larger archive.
    const auto remainder = call_with_retries<std::optional<IntervalRange>>(
        &ArchiveClient::find_show_remainder,
        SegmentKey{*selection.stage, get_interval_index(ClusterTime(Duration(*selection.at_us)))});
    VOXCAST_RETURN_IF_ERROR(remainder);
    if (*remainder) return std::vector{make_range(selection, **remainder)};
  }
  const Result<std::vector<Show>> shows = list_shows();
  VOXCAST_RETURN_IF_ERROR(shows);
  std::vector<ReplayRange> ranges;
  for (const Show& show : *shows) {
    if (!is_selected(selection, show)) continue;
    ranges.push_back(make_range(selection, show));
    if (selection.stage && selection.at_us) break;
  }
  if (!ranges.empty()) return ranges;
  if (selection.show_id && !selection.at_us) {
    // `voxcast report` identifies a show by the second of its stage command, and the recording
    // can start in a later second.
    const auto next_show = std::ranges::find_if(*shows, [&](const Show& show) {
      return selection.stage.value_or(show.stage) == show.stage &&
             show.first_interval_index > *selection.show_id;
    });
    if (next_show != shows->end()) {
      return make_error(
          ErrorCode::NotFound,
          fmt::format("no recording starts in second {}; the next one of stage {} is --show {}",
                      *selection.show_id, quote_text(next_show->stage),
                      next_show->first_interval_index));
    }
  }
  return make_error(ErrorCode::NotFound,
                    fmt::format("none of the archive's {} shows matches; see `voxcast replay list`",
                                shows->size()));
}

Status ArchiveReader::visit_segments(const ReplayRange& range,
                                     const SegmentVisitor& visit_segment) {
  Status status = make_error(
      ErrorCode::NotFound,
      fmt::format("stage {} has no recording in the range that starts at capture time {} us",
                  quote_text(range.stage), range.start_time.time_since_epoch().count()));
  SegmentKey next_key{range.stage, get_interval_index(range.start_time)};
  while (true) {
    const auto page =
        call_with_retries<std::vector<SegmentId>>(&ArchiveClient::list_segments, next_key);
    VOXCAST_RETURN_IF_ERROR(page);
    if (page->empty()) return status;
    for (const SegmentId& id : *page) {
      const IntervalIndex index = id.key.interval_index;
      if (get_interval_start(index) >= range.end_time) return status;
      status = visit_segment(id);
      VOXCAST_RETURN_IF_ERROR(status);
      next_key.interval_index = index + 1;
    }
  }
}

Result<std::map<IntervalIndex, std::vector<SegmentId>>> ArchiveReader::list_supplements(
    const ReplayRange& range) {
  std::map<IntervalIndex, std::vector<SegmentId>> supplements;
  for (int number = 1; number <= max_supplement_count; ++number) {
    const Status status = visit_segments(
        {get_supplement_stage(range.stage, number), range.start_time, range.end_time},
        [&](const SegmentId& id) {
          supplements[id.key.interval_index].push_back(id);
          return Status();
        });
    if (!status && status.error().code == ErrorCode::NotFound) break;
    VOXCAST_RETURN_IF_ERROR(status);
  }
  return supplements;
}

Result<Segment> ArchiveReader::read_segment(const SegmentId& id) {
  return call_with_retries<Segment>(&ArchiveClient::read_segment, id);
}

ArchiveReader::CopyState ArchiveReader::fetch_copy_state(const SegmentKey& key) {
  std::size_t denial_count = 0;
  for (const Result<std::string>& answer :
       call_nodes(nodes_, {archive_routes::list_copies, serialize_fields(key)})) {
    if (!answer && answer.error().code == ErrorCode::Unavailable) continue;
    const auto indexes = parse_fields<std::vector<IntervalIndex>>(answer);
    if (!indexes || std::ranges::count(*indexes, key.interval_index) > 0)
      return CopyState::MayBeReadable;
    ++denial_count;
  }
  if (denial_count == nodes_.size()) return CopyState::Lost;
  return denial_count >= archive_quorum_size && denial_count + 1 == nodes_.size()
             ? CopyState::Unreachable
             : CopyState::MayBeReadable;
}

bool ArchiveReader::is_segment_lost(const SegmentKey& key) {
  return fetch_copy_state(key) == CopyState::Lost;
}

template <typename Value>
Result<std::optional<Value>> ArchiveReader::find_copy(auto method, const SegmentId& id) {
  const bool has_waited = std::exchange(was_last_segment_unreachable_, false);
  const TimePoint deadline = get_monotonic_time() + retry_duration;
  for (int attempt_count = 1;; ++attempt_count) {
    Completion<Result<Value>> completion;
    (archive_.*method)(id, completion.make_callback());
    Result<Value> value = client_.run_task(await_completion(completion));
    if (is_canceled_) return make_cancellation_error();
    if (value) return std::optional(std::move(*value));
    const CopyState state = fetch_copy_state(id.key);
    const bool is_last_attempt = !may_retry(attempt_count, deadline);
    was_last_segment_unreachable_ =
        state == CopyState::Unreachable && (has_waited || get_monotonic_time() >= deadline);
    if (state == CopyState::Lost || was_last_segment_unreachable_) return std::optional<Value>();
    if (value.error().code != ErrorCode::Unavailable || is_last_attempt) return value.error();
    client_.get_loop().run_for(poll_interval);
  }
}

Result<std::optional<Segment>> ArchiveReader::find_segment(const SegmentId& id) {
  return find_copy<Segment>(&ArchiveClient::read_segment, id);
}

Status ArchiveReader::visit_records(const ReplayRange& range, const RecordVisitor& visit_record) {
  CoverageIndex skipped_intervals;
  VOXCAST_RETURN_IF_ERROR(visit_segments(range, [&](const SegmentId& id) -> Status {
    const auto record = find_copy<SegmentRecord>(&ArchiveClient::read_record, id);
    VOXCAST_RETURN_IF_ERROR(record);
    if (*record) return visit_record(**record);
    skipped_intervals.add_range({range.stage, id.key.interval_index, id.key.interval_index});
    return {};
  }));
  const std::vector<IntervalRange> gaps = skipped_intervals.list_ranges();
  if (gaps.empty()) return {};
  return make_error(
      ErrorCode::Unavailable,
      "no reachable archive node has a copy of some reported seconds: " + describe_gaps(gaps));
}

std::optional<Segment> ArchiveReader::try_read_interval(const SegmentKey& key) {
  std::optional<Segment> segment;
  std::ignore = visit_segments({key.stage, get_interval_start(key.interval_index),
                                get_interval_start(key.interval_index + 1)},
                               [&](const SegmentId& id) {
                                 if (auto found = find_segment(id)) segment = std::move(*found);
                                 return Status();
                               });
  return segment;
}

Result<SegmentRecord> ArchiveReader::read_record(const SegmentId& id) {
  return call_with_retries<SegmentRecord>(&ArchiveClient::read_record, id);
}

// Only the node that backfills an interval has it in its feed.
Task<Status> ArchiveReader::follow_added_nodes() {
  while (true) {
    const Result<Membership> membership = co_await client_.fetch_membership();
    for (const NodeRecord& node : membership ? membership->nodes : nodes_) {
      if (node.role == Role::Archive) archive_.follow_node(node.address);
    }
    co_await client_.get_timer().sleep_for(membership_poll_interval);
  }
}

Status ArchiveReader::follow_reports(Duration duration, const RecordVisitor& visit_record,
                                     const std::function<Status()>& handle_poll) {
  TaskGroup tasks;
  tasks.start_task(follow_added_nodes());
  archive_.track_gaps();
  const TimePoint deadline = get_monotonic_time() + duration;
  Status status;
  for (bool is_first_poll = true; get_monotonic_time() < deadline; is_first_poll = false) {
    const auto records =
        call_with_retries<std::vector<SegmentRecord>>(&ArchiveClient::poll_reports);
    status = records ? Status() : records.error();
    // A follower outlasts an outage of the archive, but does not wait for one that never answered.
    if (!status && !is_first_poll && status.error().code == ErrorCode::Unavailable) continue;
    VOXCAST_RETURN_IF_ERROR(status);
    for (const SegmentRecord& record : *records) VOXCAST_RETURN_IF_ERROR(visit_record(record));
    if (handle_poll) VOXCAST_RETURN_IF_ERROR(handle_poll());
    client_.get_loop().run_for(poll_interval);
  }
  return status;
}

Status ArchiveReader::delete_show(const StageName& stage, IntervalIndex show_id) {
  const auto ranges = resolve_selection({.stage = stage, .show_id = show_id});
  VOXCAST_RETURN_IF_ERROR(ranges);
  auto gaps = list_gaps(ranges->front().get_intervals());
  VOXCAST_RETURN_IF_ERROR(gaps);
  // In this order, the history has every boundary up to current_index.
  const IntervalIndex current_index = fetch_current_interval(client_, membership_.nodes);
  const Result<StageHistory> history = fetch_history(stage);
  VOXCAST_RETURN_IF_ERROR(history);
  // The next show may still start in the current interval.
  Show show = history->extend_to_boundaries(ranges->front().get_intervals(),
                                            current_index - (current_index > 0));
  // What follows such a gap is another show if the gap turns out to be idle, so it is kept.
  for (const IntervalRange& gap : *gaps) {
    if (gap.first_interval_index > show_id &&
        gap.count_intervals() >= max_intervals_between_segments &&
        get_interval_start(gap.last_interval_index + 1) < ranges->front().end_time)
      show.last_interval_index = std::min(show.last_interval_index, gap.last_interval_index);
  }
  VOXCAST_RETURN_IF_ERROR(store_tombstone(show));
  // After this time, no relay serves the show from its cache.
  if (const StageRecord* record = find_stage(membership_, stage); record && record->allows_rewind)
    client_.get_loop().run_for(timeline_lease_duration + max_timeline_age);
  return {};
}

// A node with a full disk can write the tombstone only after it has removed the show's files.
Status ArchiveReader::store_tombstone(const Show& show) {
  const std::size_t required_count = std::clamp<std::size_t>(nodes_.size(), 1, archive_quorum_size);
  const TimePoint deadline = get_monotonic_time() + retry_duration;
  while (true) {
    std::size_t stored_count = 0;
    std::string reason;
    for (const Result<std::string>& answer :
         call_nodes(nodes_, {archive_routes::delete_show, serialize_fields(show),
                             archive_routes::transfer_timeout})) {
      stored_count += answer.has_value();
      if (!answer) reason = answer.error().message;
    }
    if (stored_count >= required_count) return {};
    if (get_monotonic_time() >= deadline) {
      return make_error(ErrorCode::Unavailable,
                        fmt::format("{} of the required {} archive nodes stored the deletion, so "
                                    "the show may remain or return: {}",
                                    stored_count, required_count, reason));
    }
    client_.get_loop().run_for(deletion_retry_interval);
  }
}

void ArchiveReader::cancel_on_termination_signals() {
  for (const int signal_number : list_interruption_signals()) {
    client_.get_loop().add_signal_handler(signal_number,
                                          [this](TimePoint) { is_canceled_ = true; });
  }
}

}  // namespace voxcast
